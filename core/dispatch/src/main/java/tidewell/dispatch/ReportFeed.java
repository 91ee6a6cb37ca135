package tidewell.dispatch;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tidewell.planner.Planner;
import tidewell.protocol.Ledger;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/** Merges the copies of reports that come through a bucket's holders, and passes each on once, in order. */
final class ReportFeed {
    // A unit's row is kept in one piece, since each piece costs a wait for memory.
    private static final int BOOT_ID = 0;
    private static final int FORMER_BOOT_ID = 1;
    private static final int CLOCK_MILLIS = 2;
    private static final int NEWEST_RECORD = 3;
    private static final int COLUMNS = 4;

    private final PoolState state;
    private final Planner planner;
    private final Ledger ledger;
    private final Consumer<Report> withRecords;
    private final RecentBatches recent = new RecentBatches();
    private long[] rows = {};

    /** How many holders have lost their link to the unit since it was last heard. */
    private byte[] linksClosed = {};

    private final ReadAhead readAhead = new ReadAhead(
            slot -> slot < linksClosed.length ? rows[slot * COLUMNS] + rows[slot * COLUMNS + NEWEST_RECORD] : 0);

    private long replacedEpoch = -1;

    ReportFeed(PoolState state, Planner planner, Ledger ledger, Consumer<Report> withRecords) {
        this.ledger = ledger;
        this.state = state;
        this.planner = planner;
        this.withRecords = withRecords;
    }

    void grow(int units) {
        rows = Arrays.copyOf(rows, units * COLUMNS);
        linksClosed = Arrays.copyOf(linksClosed, units);
        recent.grow(units);
    }

    boolean has(long fingerprint) {
        return recent.has(fingerprint);
    }

    void takeRelayed(ByteString payload, long heardMillis) {
        long fingerprint = RecentBatches.fingerprint(payload);
        if (!recent.has(fingerprint)) {
            Messages.parse(Reports.parser(), payload).ifPresent(batch -> take(fingerprint, batch, heardMillis));
        }
    }

    void take(long fingerprint, Reports batch, long heardMillis) {
        // A cloud's heartbeats are all alike, and each of them is news.
        if (batch.getReportsCount() > 0) {
            recent.add(fingerprint);
        }
        if (!batch.getCloud().isEmpty() && state.roster().defined()) {
            planner.cloudHeard(batch.getCloud(), heardMillis);
        }
        long epoch = state.last().getEpoch();
        for (int i = 0; i < batch.getReportsCount(); i++) {
            readAhead.before(batch, i);
            Report report = batch.getReports(i);
            if (state.roster().has(report.getSlot()) && advance(report)) {
                if (!state.heirs().maySteer(report.getSlot())) {
                    planner.heard(report, heardMillis);
                    ledger.heard(report);
                    if (report.getEpoch() == epoch + 1) {
                        replacedEpoch = epoch;
                    }
                }
                if (report.getRecordsCount() > 0) {
                    DeliveryRecord newest = report.getRecords(report.getRecordsCount() - 1);
                    rows[report.getSlot() * COLUMNS + NEWEST_RECORD] =
                            Stamp.of(newest.getEpoch(), newest.getRevision());
                    withRecords.accept(report);
                }
            }
        }
    }

    /** A unit has applied a command of the next epoch, which this replica's log does not have yet. */
    boolean targetIsReplaced() {
        return replacedEpoch == state.last().getEpoch();
    }

    private boolean advance(Report report) {
        int at = report.getSlot() * COLUMNS;
        if (report.getBootId() == rows[at + BOOT_ID]) {
            if (report.getClockMs() <= rows[at + CLOCK_MILLIS]) {
                // No copy is this late. The clock may have wrapped, and the planner is to name the unit.
                return report.getClockMs() < rows[at + CLOCK_MILLIS] - ClockPairs.WENT_BACK_MILLIS;
            }
        } else if (report.getBootId() == rows[at + FORMER_BOOT_ID]) {
            // A straggler from before a reboot. It is excused once: if more follow, that boot is the living one.
            rows[at + FORMER_BOOT_ID] = 0;
            return false;
        } else {
            rows[at + FORMER_BOOT_ID] = rows[at + BOOT_ID];
            rows[at + BOOT_ID] = report.getBootId();
        }
        rows[at + CLOCK_MILLIS] = report.getClockMs();
        linksClosed[report.getSlot()] = 0;
        return true;
    }

    /** One holder lost its link to the unit. The planner is told when the last one has. */
    void linkClosed(int slot, int holdersInReach, long nowMillis) {
        if (state.roster().has(slot) && ++linksClosed[slot] >= holdersInReach) {
            planner.linkClosed(slot, nowMillis);
        }
    }

    int unitsWithUnstoredRecords() {
        return (int) IntStream.range(0, rows.length / COLUMNS)
                .filter(slot -> rows[slot * COLUMNS + NEWEST_RECORD] > state.storedThrough(slot))
                .count();
    }
}
