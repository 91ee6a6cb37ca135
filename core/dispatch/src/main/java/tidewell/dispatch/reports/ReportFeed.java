package tidewell.dispatch.reports;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import tidewell.dispatch.fence.ClockPairs;
import tidewell.dispatch.links.Leases;
import tidewell.dispatch.links.LinkedClients;
import tidewell.dispatch.links.RecentBatches;
import tidewell.dispatch.links.ScannedReports;
import tidewell.dispatch.overload.ReportThinning;
import tidewell.dispatch.records.BootChanges;
import tidewell.dispatch.records.KeptRecords;
import tidewell.dispatch.records.OpenRecords;
import tidewell.dispatch.state.FormerMakers;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.state.RowPrefetch;
import tidewell.dispatch.wire.FormerRecords;
import tidewell.planner.Planner;
import tidewell.protocol.Commanding;
import tidewell.protocol.Ledger;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;

/** Merges the copies of reports that come through a bucket's holders, and passes each on once, in order. */
public final class ReportFeed {
    // A unit's row is kept in one piece, since each piece costs a wait for memory.
    private static final int BOOT_ID = 0;
    private static final int FORMER_BOOT_ID = 1;
    private static final int CLOCK_MILLIS = 2;
    private static final int NEWEST_RECORD = 3;
    /** How many holders have lost their link to the unit since it was last heard. */
    private static final int LINKS_CLOSED = 4;

    /** Our clock less the unit's, by the quickest report of its boot. A successor's few reports may all be late. */
    private static final int LEAST_OFFSET_MILLIS = 5;

    private static final int COLUMNS = 6;

    /** A new planner takes less for a slow way down, and steers as well by that. */
    private static final int LEAST_HELD_UP_MILLIS = 3_000;

    /** Far too late to steer by, and within the time whose commands a successor knows. */
    private static final int MOST_HELD_UP_MILLIS = 20_000;

    /** The planner's work on many more would push their rows out of the cache again. */
    private static final int PASSED_AT_ONCE = 64;

    private final PoolState state;
    private final Planner planner;
    private final Ledger ledger;
    private final Leases leases;
    private final BiConsumer<ReportRow, String> withRecords;
    private final RecentBatches recent = new RecentBatches();
    private final KeptRecords keptRecords = new KeptRecords();
    private final RowPrefetch ahead = new RowPrefetch();
    private final RowPrefetch withRecordsAhead = new RowPrefetch();
    private final OpenRecords openRecords;
    private final BootChanges boots = new BootChanges();
    private final ReportThinning thinning = new ReportThinning();
    private final SuccessorSigns signs = new SuccessorSigns();
    private int reportGapMillis;
    private boolean leading;
    private long[] rows = {};

    public ReportFeed(
            PoolState state, Planner planner, Ledger ledger, Leases leases, BiConsumer<ReportRow, String> withRecords) {
        this.ledger = ledger;
        this.leases = leases;
        this.state = state;
        this.planner = planner;
        this.withRecords = withRecords;
        openRecords = new OpenRecords((slot, stamp) -> stamp <= state.storedThrough(slot)
                || state.formerMakers().at(slot, stamp).isPresent());
    }

    public SuccessorSigns signs() {
        return signs;
    }

    /** Only a leader logs records and renews setpoints. */
    public void lead(boolean leads) {
        leading = leads;
    }

    /** None reaches it while its pool is set aside. */
    public void setAside(boolean isSetAside) {
        ledger.leavesReportsUnread(isSetAside);
    }

    /** See {@link ReportThinning}. With 0 the planner hears every report. */
    public void thin(int gapMillis) {
        reportGapMillis = gapMillis;
    }

    boolean thins() {
        return reportGapMillis > 0;
    }

    public void grow(int units) {
        rows = Arrays.copyOf(rows, units * COLUMNS);
        recent.grow(units);
        openRecords.grow(units);
        boots.grow(units);
        thinning.grow(units);
    }

    public BootChanges boots() {
        return boots;
    }

    boolean has(long fingerprint) {
        return recent.has(fingerprint);
    }

    /** Says whether any of its reports was the newest of its unit. */
    boolean take(ScannedReports batch, long heardMillis) {
        boolean news = false;
        // A cloud's heartbeats are all alike, and each of them is news.
        if (batch.count() > 0) {
            recent.add(batch.fingerprint());
        }
        if (!batch.cloud().isEmpty() && state.roster().defined()) {
            planner.cloudHeard(batch.cloud(), heardMillis);
        }
        for (int from = 0; from < batch.count(); from += PASSED_AT_ONCE) {
            int to = Math.min(from + PASSED_AT_ONCE, batch.count());
            if (RowPrefetch.suitsEachBatch(state.roster())) {
                fetch(batch, from, to);
            }
            for (int index = from; index < to; index++) {
                news |= take(batch.row(index), heardMillis);
            }
        }
        return news;
    }

    private boolean take(ReportRow report, long heardMillis) {
        if (!state.roster().has(report.getSlot()) || !advance(report, heardMillis) || isOfLaterSlot(report)) {
            return false;
        }
        if (report.getRecordsCount() > 0) {
            watchRecords(report, heardMillis);
        }
        pass(report, heardMillis);
        return true;
    }

    private void fetch(ScannedReports batch, int from, int to) {
        ahead.clear();
        withRecordsAhead.clear();
        for (int index = from; index < to; index++) {
            ReportRow report = batch.row(index);
            if (state.roster().has(report.getSlot())) {
                ahead.add(report.getSlot());
                if (leading && report.getRecordsCount() > 0) {
                    withRecordsAhead.add(report.getSlot());
                }
            }
        }
        fetchRows(withRecordsAhead);
    }

    void fetchAll() {
        ahead.takeAll(state.roster());
        fetchRows(ahead);
    }

    private void fetchRows(RowPrefetch mayHaveRecords) {
        ahead.fetch(rows, COLUMNS);
        openRecords.fetch(ahead);
        if (thins()) {
            thinning.fetch(ahead::fetch);
        }
        if (leading) {
            leases.fetch(ahead);
            state.fetch(mayHaveRecords);
            boots.fetch(mayHaveRecords);
            mayHaveRecords.fetch(state.roster());
        }
    }

    private boolean isOfLaterSlot(ReportRow report) {
        return state.retirements().any()
                && (state.isOfLaterSlot(report.getSlot(), report.newestStamp(), ledger.epochBase())
                        || state.hasRecordsForLaterSlot(report, ledger.epochBase()));
    }

    private void watchRecords(ReportRow report, long heardMillis) {
        int slot = report.getSlot();
        // A later slot's records would never be stored under this one, and so would count as unstored for good.
        if (!state.isNotKnownToRetiredSlot(slot, Stamp.epoch(report.newestRecordStamp()))) {
            rows[slot * COLUMNS + NEWEST_RECORD] = report.newestRecordStamp();
        }
        long oldest = report.oldestRecordStamp();
        boolean storedBacklog = report.getRecordsCount() >= LinkedClients.BACKLOG_RECORDS
                && state.records().has(slot, report.getRecords(0));
        if (keptRecords.isOverdue(slot, oldest, storedBacklog, heardMillis)) {
            planner.keepsStoredRecords(slot, heardMillis);
        }
    }

    private void pass(ReportRow report, long heardMillis) {
        signs.applied(
                report.getSlot(), report.getEpoch(), heardMillis - Integer.toUnsignedLong(report.getAppliedAgeMs()));
        if (!state.heirs().maySteer(report.getSlot())
                && !state.isLeavingFormerSlot(report)
                && !state.showsBygoneLoad(report)) {
            if (thinning.passes(report, reportGapMillis)) {
                planner.heard(report, heardMillis);
            }
            if (leading) {
                leases.heard(report, heardMillis);
            }
        }
        ledger.heard(report);
        ReportRow whole = openRecords.withLost(asUnitsOwn(report), heardMillis);
        if (whole.getRecordsCount() > 0) {
            withRecords.accept(whole, FormerMakers.BY_STAMP);
        }
    }

    /** Only a node may say that a record is as last heard, since such a one can be replaced. */
    private static ReportRow asUnitsOwn(ReportRow report) {
        for (int i = 0; i < report.getRecordsCount(); i++) {
            if (report.getRecords(i).getAsLastHeard()) {
                report.getRecords(i).clearAsLastHeard();
            }
        }
        return report;
    }

    /** Records that come without a word on how their unit is now. */
    void takeRecords(FormerRecords records) {
        int slot = records.getReport().getSlot();
        if (state.roster().has(slot)
                && records.getReport().getRecordsList().stream()
                        .noneMatch(record -> state.isOfLaterSlot(
                                slot, Stamp.of(record.getEpoch(), record.getRevision()), ledger.epochBase()))) {
            withRecords.accept(asUnitsOwn(ReportRow.of(records.getReport())), records.getMaker());
        }
    }

    private boolean advance(ReportRow report, long heardMillis) {
        int at = report.getSlot() * COLUMNS;
        long bootId = report.getBootId();
        long clockMillis = report.getClockMs();
        boolean heardBefore = bootId == rows[at + BOOT_ID] && rows[at + CLOCK_MILLIS] != 0;
        if (bootId == rows[at + BOOT_ID]) {
            if (clockMillis <= rows[at + CLOCK_MILLIS]) {
                // No copy is this late. The clock may have wrapped, and the planner is to name the unit.
                return clockMillis < rows[at + CLOCK_MILLIS] - ClockPairs.WENT_BACK_MILLIS;
            }
        } else if (bootId == rows[at + FORMER_BOOT_ID]) {
            // A straggler from before a reboot. It is excused once: if more follow, that boot is the living one.
            rows[at + FORMER_BOOT_ID] = 0;
            boots.changed(report.getSlot(), state.lastStamp(), false);
            return false;
        } else {
            boots.changed(report.getSlot(), state.lastStamp(), rows[at + BOOT_ID] == 0);
            rows[at + FORMER_BOOT_ID] = rows[at + BOOT_ID];
            rows[at + BOOT_ID] = bootId;
        }
        rows[at + CLOCK_MILLIS] = clockMillis;
        rows[at + LINKS_CLOSED] = 0;
        // Our clock is slowed to the slowest that a unit's may be, so that drift does not pass for delay.
        long offsetMillis = (long) ((double) heardMillis * (1 - Commanding.CLOCK_DRIFT)) - clockMillis;
        long leastMillis = heardBefore ? Math.min(offsetMillis, rows[at + LEAST_OFFSET_MILLIS]) : offsetMillis;
        rows[at + LEAST_OFFSET_MILLIS] = leastMillis;
        if (offsetMillis - leastMillis > LEAST_HELD_UP_MILLIS) {
            report.setHeldUpMillis((int) Math.min(offsetMillis - leastMillis, MOST_HELD_UP_MILLIS));
        }
        return true;
    }

    /** One holder lost its link to the unit. The planner is told when the last one has. */
    void linkClosed(int slot, int holdersInReach, long nowMillis) {
        if (state.roster().has(slot) && ++rows[slot * COLUMNS + LINKS_CLOSED] >= holdersInReach) {
            planner.linkClosed(slot, nowMillis);
        }
    }

    public int unitsWithUnstoredRecords() {
        return (int) IntStream.range(0, rows.length / COLUMNS)
                .filter(slot -> rows[slot * COLUMNS + NEWEST_RECORD] > state.storedThrough(slot))
                .count();
    }
}
