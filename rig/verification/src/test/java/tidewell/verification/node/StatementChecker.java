package tidewell.verification.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tidewell.verification.node.Rows.Row;
import tidewell.verification.world.Check;

/** Has a pool's statement issued once a run is over, and holds its energy, and each owner's, against the batteries' own. */
record StatementChecker(Town town, Books books) {
    private static final String POOL = "the pool";
    private static final double ROUNDING_KWH = 0.000_01;

    /** From a command to the last of its power: its way, its longest hold, and clocks that differ. */
    private static final long COMMAND_MICROS = 20_000_000;

    /** In kWh. */
    private record Range(double low, double high) {
        static Range of(List<Row> rows, String column) {
            return new Range(sum(rows, column + "_low"), sum(rows, column + "_high"));
        }

        Range less(Range other) {
            return new Range(low - other.high, high - other.low);
        }

        Range plus(double kwh) {
            return new Range(low + kwh, high + kwh);
        }

        boolean meets(Range other) {
            return low <= other.high + ROUNDING_KWH && high >= other.low - ROUNDING_KWH;
        }

        @Override
        public String toString() {
            return "%.6f to %.6f".formatted(low, high);
        }
    }

    void check(Person person) {
        Path folder = town.folder.resolve("statements-of-" + town.days.size());
        for (LocalDate day : town.days) {
            Person.Result issued = person.ask("statement --pool " + books.name + " --day " + day + " --out " + folder);
            town.timeline.require(issued.done(), Check.RECORDED, "no statement is issued: %s", issued.text());
            if (!issued.done()) {
                return;
            }
        }
        town.count(books.losses.isEmpty() ? "statements" : "statements after a restore");
        List<Row> quarters = read(folder, "statement.csv");
        Range off = Range.of(quarters, "off_schedule_kwh");
        compare(POOL, quarters, books.curve, _ -> true, _ -> true);
        if (off.low != 0 || off.high != 0) {
            // No statement gives an owner's part of that.
            return;
        }
        List<Row> owners = read(folder, "owners.csv");
        books.curveByUnit.forEach((unit, curve) -> checkOwners(town.home(unit).owner, curve, owners));
    }

    /** No owner has two units. Energy around a sale may be the seller's or the buyer's, but is one of theirs. */
    private void checkOwners(Setting<String> owner, Curve curve, List<Row> rows) {
        List<String> names = owner.between(0, Books.NEVER).distinct().toList();
        Function<Spell, Stream<String>> then = spell ->
                owner.between(spell.fromMicros() - COMMAND_MICROS, spell.untilMicros() + Books.CLOCKS_APART_MICROS);
        compare("the owners " + names, rowsOf(names, rows), curve, _ -> true, _ -> true);
        for (String name : names.size() > 1 ? names : List.<String>of()) {
            town.count("statements of a seller or buyer");
            compare(
                    "the owner " + name,
                    rowsOf(List.of(name), rows),
                    curve,
                    spell -> then.apply(spell).allMatch(name::equals),
                    spell -> then.apply(spell).anyMatch(name::equals));
        }
    }

    private static List<Row> rowsOf(List<String> owners, List<Row> rows) {
        return rows.stream().filter(row -> owners.contains(row.text("owner"))).toList();
    }

    /** A schedule is taken off the power before that has a direction, so beside one only up less down can be compared. */
    private void compare(String whose, List<Row> rows, Curve curve, Predicate<Spell> surely, Predicate<Spell> maybe) {
        Predicate<Spell> kept = surely.and(Predicate.not(mayBeLost()));
        var trulyUp = new Range(curve.kilowattHours(1, kept), curve.kilowattHours(1, maybe));
        var trulyDown = new Range(curve.kilowattHours(-1, kept), curve.kilowattHours(-1, maybe));
        Range up = Range.of(rows, "delivered_up_kwh");
        Range down = Range.of(rows, "delivered_down_kwh");
        Range off = Range.of(whose.equals(POOL) ? rows : List.of(), "off_schedule_kwh");
        double scheduledKwh = sum(rows, "scheduled_up_kwh") - sum(rows, "scheduled_down_kwh");
        boolean traded = books.scheduledMicros != Books.NEVER;
        Range net = up.less(down).plus(scheduledKwh);
        Range trulyNet = trulyUp.less(trulyDown).less(off);
        boolean holds = net.meets(trulyNet) && (traded || (up.meets(trulyUp) && down.meets(trulyDown)));
        town.count(traded ? "energies beside a schedule" : "energies");
        town.timeline.require(
                holds,
                Check.PAID,
                "%s: %s gave %s up and %s down, and is stated %s up, %s down, %.6f scheduled and %s off that",
                books.name,
                whose,
                trulyUp,
                trulyDown,
                up,
                down,
                scheduledKwh,
                off);
    }

    /** A restore takes what was sent or receipted after its backup. */
    private Predicate<Spell> mayBeLost() {
        var sentMicros = new TreeSet<Long>();
        books.commands.values().stream()
                .filter(sent -> books.mayBeLost(sent.sentMicros) || books.mayBeLost(sent.receiptMicros))
                .forEach(sent -> sentMicros.add(sent.sentMicros));
        return spell -> !sentMicros
                .subSet(spell.fromMicros() - COMMAND_MICROS, spell.untilMicros())
                .isEmpty();
    }

    private static double sum(List<Row> quarters, String column) {
        return quarters.stream()
                .mapToDouble(row -> Double.parseDouble(row.text(column)))
                .sum();
    }

    /** Of all days. */
    private List<Row> read(Path folder, String table) {
        try (var files = Files.walk(folder.resolve(books.name))) {
            var rows = new ArrayList<Row>();
            for (Path file : files.filter(each -> each.endsWith(table)).sorted().toList()) {
                rows.addAll(Rows.of(Files.readString(file)));
            }
            return rows;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
