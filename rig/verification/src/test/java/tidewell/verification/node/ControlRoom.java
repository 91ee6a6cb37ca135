package tidewell.verification.node;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import tidewell.verification.machine.Network;
import tidewell.verification.node.Rows.Row;
import tidewell.verification.world.Check;
import tidewell.verification.world.Timeline;

/** Takes one pool from its operator and gives it back, and holds that against true power and the record of changes. */
final class ControlRoom {
    /** The longest window and hold, and the slowest battery's way to zero. */
    private static final long AT_REST_MICROS = 20_000_000;

    private static final long REST_WATTS = 500;
    private static final long PATIENCE_MILLIS = 120_000;

    private final Town town;
    private final Timeline timeline;
    private Spell labelling = new Spell(0, 0);
    private final Person person;
    private final Books books;
    private final List<String> reasons = new ArrayList<>();
    private final long begunMicros;
    private long confirmedMicros;
    private long restFromMicros;
    private long manualWatts;
    private boolean testing;

    ControlRoom(Town town, Person person) {
        this.town = town;
        this.person = person;
        timeline = town.timeline;
        books = town.books(town.anyPool());
        begunMicros = timeline.nowMicros();
    }

    /** Its load would begin under the stop. */
    void beginATest() {
        var tester = new Person(town, "another tester");
        String profile = tester.save("long.yaml", Tester.PROFILE.replace("seconds: 25", "seconds: 600"));
        homes().forEach(home ->
                person.insist("units change " + home.name + " group=" + (home.number % 2 == 0 ? "even" : "odd")));
        tester.program.thread(() -> tester.ask("prequalify --pool %s --group odd --kw 3 --profile %s --out %s"
                .formatted(books.name, profile, town.folder.resolve("stopped"))));
        person.sleep(5_000);
        tester.program.die();
        testing = person.getJson(town.nodes.any(), "/v1/pools/" + books.name + "/test")
                .filter(test -> test.path("group").asString("").equals("odd"))
                .isPresent();
        town.count(testing ? "stops under a test" : "tests that did not begin");
    }

    void takeOver() {
        if (testing || timeline.chance(0.4)) {
            manualWatts = 0;
            give("stop", "");
        } else {
            manualWatts = timeline.anyOf(List.of(-6_000L, 6_000L));

            give("manual", " --kw=" + manualWatts / 1_000 + " --until " + time(12));
        }
    }

    /** An attempt that was given up may still come, and must then undo nothing. */
    private void give(String action, String options) {
        String reason = "reason-" + reasons.size();
        String command = "pools " + action + " " + books.name + options + " --reason " + reason;
        boolean taken = person.waitUntil(
                () -> person.ask(command).done()
                        || person.ask("pools order " + books.name).text().endsWith(reason),
                PATIENCE_MILLIS);
        require(taken, Check.RECOVERS, command + " was never taken");
        town.did("orders to " + action, books.name + " has the order " + reason);
        reasons.add(reason);
        confirmedMicros = timeline.nowMicros();
        restFromMicros = confirmedMicros + AT_REST_MICROS;
    }

    /** A manual target must come back as a stop, which is judged as if it had been given at the loss. */
    void expectARestore() {
        if (manualWatts != 0) {
            town.count("restores under a manual target");
            manualWatts = 0;
            reasons.add("a restore does not take up a manual target");
            restFromMicros = timeline.nowMicros() + AT_REST_MICROS;
        }
    }

    /** Once all faults are over. Whatever they were, the last order has stood all along. */
    void giveBack() {
        long fromMicros = timeline.nowMicros();
        if (manualWatts == 0) {
            person.waitUntil(() -> timeline.nowMicros() > restFromMicros + 2 * AT_REST_MICROS, PATIENCE_MILLIS);
            LongSummaryStatistics power = books.power(restFromMicros, timeline.nowMicros());
            require(
                    Math.max(power.getMax(), -power.getMin()) < REST_WATTS,
                    Check.STAYS_OUT,
                    "it was stopped, and gave " + power);
        } else if (books.scheduledMicros == Books.NEVER
                && books.limitedMicros == Books.NEVER
                && books.tester == null
                && homes().size() >= 4) {
            var manual = new Books.Asked(0, manualWatts, fromMicros);
            town.count("manual targets that were looked for");
            require(
                    person.waitUntil(() -> books.touches(manual, 0, fromMicros, timeline.nowMicros()), PATIENCE_MILLIS),
                    Check.RECOVERS,
                    "its manual target is not followed");
        }
        require(
                acceptedSinceTheOrder().isEmpty(),
                Check.DURABLE,
                "under an order it accepted " + acceptedSinceTheOrder());
        give("resume", "");
        require(
                person.waitUntil(() -> !acceptedSinceTheOrder().isEmpty(), PATIENCE_MILLIS),
                Check.RECOVERS,
                "it was resumed, and takes no target");
    }

    private List<Books.Asked> acceptedSinceTheOrder() {
        return books.targets.stream()
                .filter(target -> target.dueMicros > confirmedMicros && target.epoch > 0)
                .toList();
    }

    private List<Home> homes() {
        return town.homes.stream()
                .filter(home -> home.pool().equals(books.name))
                .toList();
    }

    /** Each may have to be asked for several times. */
    void makeChanges() {
        person.insist("pools set " + books.name + " ramp_down_ms=4321");
        long askedMicros = timeline.nowMicros();
        homes().stream().limit(1).forEach(home -> person.insist("units change " + home.name + " group=chosen"));
        labelling =
                new Spell(askedMicros - Books.CLOCKS_APART_MICROS, timeline.nowMicros() + Books.CLOCKS_APART_MICROS);
    }

    void checkChanges() {
        List<Row> rows = read("/v1/pools/" + books.name + "/changes.csv?seal=true");
        List<String> after = rows.stream()
                .map(row -> row.text("after"))
                .filter(List.of("4321", "chosen")::contains)
                .toList();
        require(
                after.equals(homes().isEmpty() ? List.of("4321") : List.of("4321", "chosen")),
                Check.RECORDED,
                "its changes are " + rows);
        require(
                rows.stream()
                        .map(row -> row.text("reason"))
                        .filter(reason -> !reason.isEmpty())
                        .distinct()
                        .toList()
                        .equals(reasons),
                Check.RECORDED,
                "its orders are not " + reasons + " in " + rows);
        String chosen =
                person.insist("units list " + books.name + " --group chosen").text();
        require(
                homes().stream()
                        .filter(home -> chosen.contains(home.name + ","))
                        .toList()
                        .equals(homes().stream().limit(1).toList()),
                Check.FLEET,
                "its group has " + chosen);
        String pool = "/v1/pools/" + books.name;
        List<Books.Key> surely = commandsOfTheChosenUnit(labelling.untilMicros());
        List<Books.Key> commands = read(pool + "/settlement.csv?group=chosen").stream()
                .map(Row::key)
                .toList();
        List<Row> energy = read(pool + "/energy.csv?day=2027-03-01&by=group&step=5m&group=chosen");
        require(
                commands.containsAll(surely)
                        && commandsOfTheChosenUnit(labelling.fromMicros()).containsAll(commands),
                Check.RECORDED,
                "its group has not just those commands of its unit that followed the change");
        require(
                energy.stream().allMatch(row -> row.text("group").equals("chosen"))
                        && (commands.isEmpty() || !energy.isEmpty()),
                Check.RECORDED,
                "its group's energy is " + energy);
    }

    private List<Books.Key> commandsOfTheChosenUnit(long fromMicros) {
        return homes().stream()
                .limit(1)
                .flatMap(home -> read("/v1/pools/" + books.name + "/settlement.csv?unit=" + home.name).stream())
                .filter(row -> row.whole("proposed_us") - Network.START_MICROS >= fromMicros)
                .map(Row::key)
                .toList();
    }

    private List<Row> read(String path) {
        return Rows.of(person.insist(() -> person.get(town.nodes.any(), path)));
    }

    /** So many hours after a minute before this shift began. */
    private Instant time(int hours) {
        return Instant.EPOCH
                .plus(Network.START_MICROS + begunMicros, ChronoUnit.MICROS)
                .plusSeconds(hours * 3_600L - 60)
                .truncatedTo(ChronoUnit.SECONDS);
    }

    private void require(boolean holds, Check check, String what) {
        timeline.require(holds, check, "%s: %s", books.name, what);
    }
}
