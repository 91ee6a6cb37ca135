package tidewell.verification.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.Stream;
import tidewell.verification.machine.Network;
import tidewell.verification.node.Books.Asked;
import tidewell.verification.node.Rows.Row;
import tidewell.verification.world.Check;

/** Holds a pool's series against what was truly asked and delivered. A fault may make a second unknown, but never false. */
record SeriesChecker(Town town, Books books) {
    private static final long SECOND = 1_000_000;

    /** Reports, a shard's sums and the pool's figures each take their time. */
    private static final long OLDEST_FIGURE_MICROS = 6 * SECOND;

    /** A fault shows in the figures and the records for so long around it. */
    private static final long TROUBLE_MICROS = 15 * SECOND;

    /** Power counts as steady, and a figure as true, within this much. */
    private static final long CLOSE_WATTS = Books.SOLD_WATTS * Books.MOST_BAND_PCT / 100;

    /** Empty if the node did not give it. */
    Optional<String> read(Person person, String query) {
        Optional<String> series = person.get(town.nodes.any(), "/v1/pools/" + books.name + "/series.csv" + query);
        series.map(Rows::of).ifPresent(rows -> check(person, rows));
        if (query.isEmpty()
                && series.map(Rows::of).orElse(List.of()).stream()
                        .anyMatch(row -> !row.text("settled_kw").isEmpty())) {
            town.count("series with sealed pages");
        }
        return series;
    }

    void checkExport(Person person) {
        Path export = town.folder.resolve("export-" + books.name);
        Person.Result made = person.insist("export --pool " + books.name + " --out " + export);
        Person.Result verified = made.done() ? person.run("verify " + export) : made;
        boolean sound = verified.done() && verified.text().contains("ok series.csv");
        town.timeline.require(sound, Check.RECORDED, "%s has no sound export: %s", books.name, verified.text());
        if (sound) {
            town.count("exported series");
            try {
                check(person, Rows.of(Files.readString(export.resolve("series.csv"))));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    static long micros(Row row) {
        return Instant.parse(row.text("time")).toEpochMilli() * 1_000 - Network.START_MICROS;
    }

    private void check(Person person, List<Row> rows) {
        for (int i = 0; i < rows.size(); i++) {
            check(person, rows.get(i), rows.get(Math.max(0, i - 1)));
        }
    }

    private static long scheduledWatts(Row row) {
        return row.text("schedule_kw").isEmpty() ? 0 : row.watts("schedule_kw");
    }

    private void check(Person person, Row row, Row before) {
        long fromMicros = micros(row) - Books.CLOCKS_APART_MICROS;
        long toMicros = micros(row) + SECOND + Books.CLOCKS_APART_MICROS;
        boolean kept = books.losses.stream()
                .noneMatch(loss -> loss.meets(fromMicros - TROUBLE_MICROS, toMicros + TROUBLE_MICROS));
        checkTarget(
                person, row, fromMicros, toMicros, kept && town.wasCalm(fromMicros, toMicros + OLDEST_FIGURE_MICROS));
        LongSummaryStatistics power = books.power(fromMicros - OLDEST_FIGURE_MICROS, toMicros);
        if (!kept || power.getMax() - power.getMin() > CLOSE_WATTS) {
            return;
        }
        checkPower(row, row, "settled_kw_low", "settled_kw_high", power, "settled seconds of steady power");
        if (row.text("quality").equals("good")
                && town.troubles.stream().noneMatch(spell -> spell.meets(fromMicros - TROUBLE_MICROS, toMicros))) {
            // It is noted early in its second, and so may be beside the schedule from before a step within it.
            checkPower(row, before, "delivered_kw", "delivered_kw", power, "live seconds of steady power");
        }
    }

    private Optional<Asked> standingAt(long micros) {
        return books.targets.reversed().stream()
                .filter(target -> target.acceptedMicros < micros && !books.mayBeLost(target.acceptedMicros))
                .findFirst();
    }

    private boolean stood(Row row, long fromMicros, long toMicros) {
        return books.targets.stream()
                .skip(standingAt(fromMicros).map(target -> target.seq).orElse(0L))
                .anyMatch(target -> target.dueMicros <= toMicros && target.watts == row.watts("target_kw"));
    }

    /** Of two clocks that disagree from their start, the record may go by the wrong one. It must then say so. */
    private boolean stoodByAWrongClock(Row row, long fromMicros, long toMicros) {
        return row.text("quality").equals("time_in_doubt")
                && town.clockSteps.entrySet().stream()
                        .anyMatch(step -> step.getKey() <= toMicros - step.getValue()
                                && stood(row, fromMicros - step.getValue(), toMicros - step.getValue()));
    }

    private void checkTarget(Person person, Row row, long fromMicros, long toMicros, boolean calm) {
        Optional<Asked> standing = standingAt(fromMicros);
        if (!row.text("target_kw").isEmpty()) {
            town.count("seconds with a target");
            require(
                    stood(row, fromMicros, toMicros) || stoodByAWrongClock(row, fromMicros, toMicros),
                    "no such target stood",
                    row);
        }
        if (calm
                && standing.filter(target -> toMicros < target.dueMicros + OLDEST_FIGURE_MICROS)
                        .isPresent()) {
            require(
                    !row.text("target_kw").isEmpty()
                            && (row.text("quality").equals("unknown")
                                    ? liesBetweenCoordinators(person, fromMicros, toMicros)
                                    : !row.text("available_up_kw").isEmpty()),
                    "a target stood in a calm",
                    row);
        }
    }

    /** Figures ride on the next revision. So those between one coordinator's last and the next one's first are unknown, also in a planned move. */
    private boolean liesBetweenCoordinators(Person person, long fromMicros, long toMicros) {
        String path = "/v1/pools/" + books.name + "/revisions.csv";
        List<Row> own = Rows.of(person.insist(() -> person.get(town.nodes.any(), path))).stream()
                .filter(revision -> revision.text("shard").isEmpty())
                .toList();
        for (int i = 1; i < own.size(); i++) {
            long lastMicros = own.get(i - 1).whole("proposed_us") - Network.START_MICROS;
            long firstMicros = own.get(i).whole("proposed_us") - Network.START_MICROS;
            if (own.get(i - 1).whole("node") != own.get(i).whole("node")
                    && new Spell(lastMicros, firstMicros).meets(fromMicros, toMicros)
                    && firstMicros < toMicros + OLDEST_FIGURE_MICROS) {
                town.count("seconds between two coordinators in a calm");
                return true;
            }
        }
        return false;
    }

    private void checkPower(Row row, Row earliest, String low, String high, LongSummaryStatistics power, String kind) {
        if (!row.text(low).isEmpty()) {
            town.count(kind);
            require(
                    Stream.of(row, earliest)
                            .mapToLong(each -> scheduledWatts(each))
                            .anyMatch(scheduledWatts -> row.watts(low) + scheduledWatts <= power.getMax() + CLOSE_WATTS
                                    && row.watts(high) + scheduledWatts >= power.getMin() - CLOSE_WATTS),
                    "true power was " + power,
                    row);
        }
    }

    private void require(boolean holds, String what, Row row) {
        town.timeline.require(holds, Check.RECORDED, "%s: %s, and the series has %s", books.name, what, row);
    }
}
