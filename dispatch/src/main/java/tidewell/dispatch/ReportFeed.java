package tidewell.dispatch;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tidewell.planner.Planner;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/** Merges the copies of reports that come through a shard's holders, and passes each on once, in order. */
final class ReportFeed {
    private final PoolState state;
    private final Planner planner;
    private final Consumer<Report> withRecords;
    private final RecentBatches recent = new RecentBatches();
    private long[] bootIds = new long[0];
    private long[] formerBootIds = new long[0];
    private long[] clockMillis = new long[0];
    private long[] newestRecords = new long[0];
    private int[] linksClosed = new int[0];

    ReportFeed(PoolState state, Planner planner, Consumer<Report> withRecords) {
        this.state = state;
        this.planner = planner;
        this.withRecords = withRecords;
    }

    void grow(int units) {
        bootIds = Arrays.copyOf(bootIds, units);
        formerBootIds = Arrays.copyOf(formerBootIds, units);
        clockMillis = Arrays.copyOf(clockMillis, units);
        newestRecords = Arrays.copyOf(newestRecords, units);
        linksClosed = Arrays.copyOf(linksClosed, units);
    }

    /** A batch from a link of this replica, which has had to parse it already. */
    void take(ByteString payload, Reports batch, long heardMillis) {
        take(RecentBatches.fingerprint(payload), batch, heardMillis);
    }

    void takeRelayed(ByteString payload, long heardMillis) {
        long fingerprint = RecentBatches.fingerprint(payload);
        if (!recent.has(fingerprint)) {
            Messages.parse(Reports.parser(), payload).ifPresent(batch -> take(fingerprint, batch, heardMillis));
        }
    }

    private void take(long fingerprint, Reports batch, long heardMillis) {
        // A cloud's heartbeats are all alike, and each of them is news.
        if (batch.getReportsCount() > 0) {
            recent.add(fingerprint);
        }
        if (!batch.getCloud().isEmpty() && state.roster().defined()) {
            planner.cloudHeard(batch.getCloud(), heardMillis);
        }
        for (Report report : batch.getReportsList()) {
            if (state.roster().has(report.getSlot()) && advance(report)) {
                planner.heard(report, heardMillis);
                if (report.getRecordsCount() > 0) {
                    DeliveryRecord newest = report.getRecords(report.getRecordsCount() - 1);
                    newestRecords[report.getSlot()] = Stamp.of(newest.getEpoch(), newest.getRevision());
                    withRecords.accept(report);
                }
            }
        }
    }

    private boolean advance(Report report) {
        int slot = report.getSlot();
        if (report.getBootId() == bootIds[slot]) {
            if (report.getClockMs() <= clockMillis[slot]) {
                return false;
            }
        } else if (report.getBootId() == formerBootIds[slot]) {
            // A straggler from before a reboot. It is excused once: if more follow, that boot is the living one.
            formerBootIds[slot] = 0;
            return false;
        } else {
            formerBootIds[slot] = bootIds[slot];
            bootIds[slot] = report.getBootId();
        }
        clockMillis[slot] = report.getClockMs();
        linksClosed[slot] = 0;
        return true;
    }

    /** One holder lost its link to the unit. The planner is told when the last one has. */
    void linkClosed(int slot, int holdersInReach, long nowMillis) {
        if (state.roster().has(slot) && ++linksClosed[slot] >= holdersInReach) {
            planner.linkClosed(slot, nowMillis);
        }
    }

    int unitsWithUnstoredRecords() {
        return (int) IntStream.range(0, newestRecords.length)
                .filter(slot -> newestRecords[slot] > state.storedThrough(slot))
                .count();
    }
}
