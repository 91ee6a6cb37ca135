package tidewell.verification.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.verification.machine.Network;
import tidewell.verification.node.Books.Asked;
import tidewell.verification.node.Books.Sent;
import tidewell.verification.node.Rows.Row;
import tidewell.verification.world.Check;
import tidewell.verification.world.Timeline;

/** Promises 1 and 4. Whenever a node gives a pool's record, it holds all that was confirmed before it was asked, and nothing false. */
final class RecordChecker {
    private static final long LONGEST_WAIT_MICROS = 60_000_000;

    private final Town town;
    private final Timeline timeline;
    private final Books books;
    private final int node;
    private final long askedMicros;

    private RecordChecker(Town town, Books books, int node) {
        this.town = town;
        this.books = books;
        this.node = node;
        timeline = town.timeline;
        askedMicros = timeline.nowMicros();
    }

    /** @param firstByEpoch the first revision of each epoch, in the pool's own log */
    record Reading(Map<Long, Row> firstByEpoch, String commands) {}

    /** Empty if the node did not give it all. */
    static Optional<Reading> read(Town town, Person person, Books books, int node, boolean seal) {
        var checker = new RecordChecker(town, books, node);
        String pool = "/v1/pools/" + books.name;
        return person.get(node, pool + "/revisions.csv" + (seal ? "?seal=true" : ""))
                .map(checker::checkTargets)
                .flatMap(firsts -> person.get(node, pool + "/settlement.csv")
                        .flatMap(commands -> person.get(node, pool + "/unmatched.csv")
                                .map(unmatched -> {
                                    town.count("readings of a record");
                                    checker.checkCommands(Rows.of(commands), Rows.of(unmatched));
                                    return new Reading(firsts, commands);
                                })));
    }

    private Map<Long, Row> checkTargets(String revisions) {
        var firstByEpoch = new TreeMap<Long, Row>();
        long lastSeq = -1;
        for (Row row : Rows.of(revisions)) {
            if (!row.text("shard").isEmpty() || row.whole("revision") > 0) {
                continue;
            }
            require(firstByEpoch.put(row.whole("epoch"), row) == null, Check.DURABLE, row + " is there twice");
            if (row.text("carried_on").equals("false")) {
                Asked target = books.targets.get((int) row.whole("seq"));
                require(
                        target.watts == row.watts("target_kw") && target.seq > lastSeq,
                        Check.DURABLE,
                        target + " is out of order or changed: " + row);
                require(
                        target.attemptsNotRefused > 0,
                        Check.DURABLE,
                        target + " is there, but every attempt at it was refused");
                lastSeq = target.seq;
            }
        }
        for (Asked target : books.targets) {
            if (target.acceptedMicros < askedMicros && !books.mayBeLost(target.acceptedMicros)) {
                Row row = firstByEpoch.get(target.epoch);
                require(
                        row != null && row.whole("seq") == target.seq,
                        Check.DURABLE,
                        target + " was accepted, and that epoch is " + row);
            }
        }
        return firstByEpoch;
    }

    private void checkCommands(List<Row> commands, List<Row> unmatched) {
        var rows = new HashMap<Books.Key, Row>();
        for (Row row : commands) {
            require(rows.put(row.key(), row) == null, Check.RECORDED, row.key() + " is there twice");
            Sent sent = books.commands.get(row.key());
            boolean applied = sent != null && sent.applied;
            if (sent != null) {
                checkTimeAndOwner(row, sent);
            }
            String outcome = row.text("outcome");
            require(
                    !outcome.equals(applied ? "refused" : "applied"),
                    Check.RECORDED,
                    row.key() + " is falsely said to be " + outcome);
            require(row.text("impossible").isEmpty(), Check.RECORDED, row.key() + " is said to be impossible: " + row);
        }
        var strays = new HashMap<Books.Key, Row>();
        for (Row row : unmatched) {
            strays.put(row.key(), row);
            Sent sent = books.commands.get(row.key());
            require(
                    sent != null && books.mayBeLost(sent.sentMicros),
                    Check.RECORDED,
                    row.key() + " stands beside no command");
        }
        books.commands.forEach((key, sent) -> {
            Row row = rows.get(key);
            if (row != null || (sent.sentMicros < askedMicros && !books.mayBeLost(sent.sentMicros))) {
                require(
                        row != null && row.whole("setpoint_w") == sent.watts && row.whole("token") == sent.token,
                        Check.RECORDED,
                        key + " was sent with " + sent.watts + " W and token " + sent.token + ", and its row is "
                                + row);
            }
            if (sent.record != null && sent.receiptMicros < askedMicros && !books.mayBeLost(sent.receiptMicros)) {
                Row stored = row == null ? strays.get(key) : row;
                require(
                        stored != null && holds(stored, sent.record),
                        Check.RECORDED,
                        key + " got a receipt at " + sent.receiptMicros / 1_000 + " ms for "
                                + sent.record.getDeliveredW() + " W and " + sent.record.getInForceMs()
                                + " ms, and its row is " + stored);
            }
        });
    }

    private static boolean fits(long proposedMicros, Sent sent) {
        return proposedMicros < sent.sentMicros + Books.CLOCKS_APART_MICROS
                && proposedMicros > sent.sentMicros - LONGEST_WAIT_MICROS;
    }

    /** A row that says that its time is in doubt may be off by just what a clock had been set wrong by. */
    private void checkTimeAndOwner(Row row, Sent sent) {
        long proposedMicros = row.whole("proposed_us") - Network.START_MICROS;
        boolean byAWrongClock = row.text("time_in_doubt").equals("true")
                && town.clockSteps.entrySet().stream()
                        .anyMatch(step ->
                                step.getKey() <= sent.sentMicros && fits(proposedMicros - step.getValue(), sent));
        require(
                fits(proposedMicros, sent) || byAWrongClock,
                Check.RECORDED,
                "it was sent at " + sent.sentMicros / 1_000 + " ms, and is dated " + proposedMicros / 1_000 + " ms: "
                        + row);
        Home home = town.home(row.text("unit"));
        require(
                home.owner
                        .between(proposedMicros - Books.CLOCKS_APART_MICROS, proposedMicros + Books.CLOCKS_APART_MICROS)
                        .anyMatch(row.text("owner")::equals),
                Check.FLEET,
                "at " + proposedMicros / 1_000 + " ms it had another owner: " + row);
    }

    private static boolean holds(Row row, DeliveryRecord record) {
        return row.text("delivered_w").equals(String.valueOf(record.getDeliveredW()))
                && row.text("in_force_ms").equals(String.valueOf(record.getInForceMs()));
    }

    private void require(boolean holds, Check check, String what) {
        timeline.require(holds, check, "%s, as node %d gave it: %s", books.name, node, what);
    }
}
