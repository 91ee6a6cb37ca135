package tidewell.planner.estimate;

import static tidewell.protocol.Commanding.LONGEST_HOLD_MILLIS;

import java.util.Arrays;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;

/**
 * The recent commands of one unit, oldest first. Those that a report has confirmed carry the times that the unit gave,
 * and the rest carry the times that are expected.
 */
public final class SentCommands {
    static final int MAX_ORDERS = 24;
    private static final int USUAL_ORDERS = 5;

    /** No hold is longer than this and a fence window. */
    public static final double LONGEST_RENEWAL_SECONDS = 7;

    /** The longest hold, with the longest fence window that a pool may have. */
    public static final double LONGEST_HOLD_SECONDS = LONGEST_RENEWAL_SECONDS + CommandDelays.WIDEST_FENCE_MILLIS / 1e3;

    private static final int SENT = 0;
    private static final int START = 1;
    private static final int END = 2;
    private static final int WATTS = 3;

    private static final int STAMP = 4;
    private static final int FIELDS = 5;

    /** A change leaves this long after a gap has ended, since it may travel quicker than the last did. */
    private static final double GAP_MARGIN_SECONDS = 0.05;

    /** A command that is this many fence windows old can surely no longer be applied. */
    private static final double VOID_AFTER_FENCES = 2;

    private static final int LONGEST_GAP_MILLIS = 900_000;

    private float dischargeWatts;
    private float chargeWatts;

    /** Room for as many commands as a unit seldom exceeds. It lies next to the unit's other parts, and a larger one would not. */
    private final long[] nearRows = new long[USUAL_ORDERS * FIELDS];

    /** The bits of doubles, but for the stamps: a double cannot tell neighbouring revisions of a high epoch apart. */
    private long[] rows = nearRows;

    /** A bit for each command that comes too soon after the last change for the unit's maker, and so is not counted on. */
    private int tooSoonOrders;

    private int count;
    private int confirmed;
    private long confirmedStamp = Stamp.NONE;

    /** Unconfirmed commands up to this one are overdue, and are not counted on. */
    private long lostStamp = Stamp.NONE;

    private double forgottenUntilSeconds = Double.NEGATIVE_INFINITY;

    /** When the last load that was really sent has surely ended. No report can move this. */
    private double loadedUntilSeconds = Double.NEGATIVE_INFINITY;

    /** A setpoint may take this much longer to reach the inverter than its agent. */
    private float delaySeconds;

    private float gapSeconds;
    private double gapEndsSeconds = Double.NEGATIVE_INFINITY;

    /** Commands up to this one may follow one that is not in the list. What looks like a change may be its renewal. */
    private long unsureStamp = Stamp.NONE;

    /** Up to this time the agent may have had a setpoint that the list does not show. */
    private double unlistedUntilSeconds = Double.NEGATIVE_INFINITY;

    /** The end of the gap, if one of those was a change. No other is made before, but none is thought to be refused. */
    private double gapMayEndSeconds = Double.NEGATIVE_INFINITY;

    SentCommands(double dischargeWatts, double chargeWatts, double gapSeconds) {
        rate(dischargeWatts, chargeWatts);
        gap(gapSeconds);
    }

    void rate(double dischargeWatts, double chargeWatts) {
        this.dischargeWatts = (float) dischargeWatts;
        this.chargeWatts = (float) chargeWatts;
    }

    /** What is enrolled. Reports may show a longer one. */
    void gap(double seconds) {
        gapSeconds = (float) seconds;
    }

    void delay(double seconds) {
        delaySeconds = (float) seconds;
    }

    /** The list is full, and may have lost a command that has yet to reach the inverter. */
    boolean mayLackLateOrders() {
        return delaySeconds > 0 && count >= MAX_ORDERS - 1;
    }

    /** Whether a delayed setpoint may have changed between two readings, at a time that nothing shows. */
    boolean mayChangeUndated(double fromSeconds, double toSeconds) {
        return delaySeconds > 0 && Double.isNaN(steadyWatts(fromSeconds - delaySeconds, toSeconds));
    }

    /** The unit may have been sent a command that will never come through {@link #sent}. */
    public void missed() {
        unsureStamp = Long.MAX_VALUE;
    }

    /** Says whether the command is expected to be applied. */
    boolean sent(long stamp, int watts, double holdSeconds, double atSeconds, double latencySeconds) {
        if (watts != 0) {
            loadedUntilSeconds = atSeconds + LONGEST_HOLD_SECONDS;
        }
        unsureStamp = Math.min(unsureStamp, stamp);
        // A replica can hear a report of a command before it learns that the command was committed.
        if (stamp <= confirmedStamp || (count > 0 && stamp <= stamp(count - 1))) {
            return true;
        }
        double startSeconds = atSeconds + latencySeconds;
        boolean limited = gapSeconds > 0 && isChange(watts, lastAppliedBefore(Double.POSITIVE_INFINITY), startSeconds);
        boolean tooSoon = limited && startSeconds < gapEndsSeconds;
        int order = insert(count);
        put(order, stamp, atSeconds, startSeconds, startSeconds + holdSeconds, watts);
        if (tooSoon) {
            refuse(order);
        } else if (limited) {
            beginGap(order);
        }
        return !isTooSoon(order);
    }

    private void refuse(int order) {
        if (stamp(order) > unsureStamp) {
            tooSoonOrders |= 1 << order;
        }
    }

    private void beginGap(int order) {
        double endsSeconds = get(order, START) + gapSeconds;
        if (stamp(order) > unsureStamp) {
            gapEndsSeconds = Math.max(gapEndsSeconds, endsSeconds);
        } else {
            gapMayEndSeconds = Math.max(gapMayEndSeconds, endsSeconds);
        }
    }

    /** Whether a setpoint that follows an order at this time counts against the maker's limit. */
    private boolean isChange(double watts, int afterOrder, double atSeconds) {
        return watts != 0 && (watts != watts(afterOrder) || endSeconds(afterOrder) < atSeconds);
    }

    /** The least time that the maker allows between two changes to a setpoint other than zero. */
    public double gapSeconds() {
        return gapSeconds;
    }

    /** When the next such change may leave. */
    public double changeFromSeconds() {
        return Math.max(gapEndsSeconds, gapMayEndSeconds) + GAP_MARGIN_SECONDS;
    }

    /** A reboot ends the setpoint, and voids every command on its way. */
    void rebooted(double fenceSeconds) {
        forgotten(allEndedSeconds(fenceSeconds));
        count = 0;
        confirmed = 0;
        confirmedStamp = Stamp.NONE;
    }

    /** Commands that are not in this list may be in force up to a time. */
    private void forgotten(double untilSeconds) {
        forgottenUntilSeconds = Math.max(forgottenUntilSeconds, untilSeconds);
    }

    /** This list takes the place of one that false reports have spoiled. */
    void replaces(SentCommands spoiled) {
        loadedUntilSeconds = spoiled.loadedUntilSeconds;
        forgotten(loadedUntilSeconds);
    }

    /** From a time until the newest report, the setpoint may have been so far above and below the one that is expected. */
    record Unrecorded(double aboveWatts, double belowWatts, double fromSeconds) {
        static final Unrecorded NONE = new Unrecorded(0, 0, Double.POSITIVE_INFINITY);
    }

    /**
     * A report confirms its newest command, and those that it has records of. The estimate has the unit follow all between, so the
     * proof needs what it may have had instead. Comes before {@link #reported}.
     */
    Unrecorded unrecorded(ReportRow report, LinkEstimate link) {
        double expectedWatts = watts(confirmed - 1);
        double leastWatts = expectedWatts;
        double mostWatts = expectedWatts;
        double heldUntilSeconds = endSeconds(confirmed - 1);
        double aboveWatts = 0;
        double belowWatts = 0;
        double fromSeconds = Double.POSITIVE_INFINITY;
        for (int i = confirmed; i < count && stamp(i) < report.stamp(); i++) {
            double watts = get(i, WATTS);
            expectedWatts = isExpected(i) ? watts : expectedWatts;
            if (report.hasRecordOf(stamp(i))) {
                leastWatts = mostWatts = watts;
                heldUntilSeconds = get(i, END);
            } else if (report.getTakesKeepAlives() && leastWatts == watts && mostWatts == watts) {
                // A keep-alive leaves no record.
                heldUntilSeconds = get(i, END);
            } else if (!isTooSoon(i)) {
                double nextSeconds = i + 1 < count ? get(i + 1, START) : link.appliedSeconds(report);
                double lapsedWatts = heldUntilSeconds < nextSeconds ? 0 : watts;
                leastWatts = Math.min(leastWatts, Math.min(watts, lapsedWatts));
                mostWatts = Math.max(mostWatts, Math.max(watts, lapsedWatts));
            }
            aboveWatts = Math.max(aboveWatts, mostWatts - expectedWatts);
            belowWatts = Math.max(belowWatts, expectedWatts - leastWatts);
            fromSeconds = aboveWatts + belowWatts > 0 ? Math.min(fromSeconds, get(i, START)) : fromSeconds;
        }
        return aboveWatts + belowWatts > 0 ? new Unrecorded(aboveWatts, belowWatts, fromSeconds) : Unrecorded.NONE;
    }

    /** Takes in what a report says of its last command, and tells the link how commands are getting through. */
    void reported(ReportRow report, LinkEstimate link) {
        long stamp = Stamp.of(report.getEpoch(), report.getRevision());
        if (stamp > confirmedStamp) {
            confirm(stamp, report, link);
        }
        double atSeconds = link.reportSeconds();
        if (report.getGapLeftMs() > 0) {
            double leftSeconds = Math.min(report.getGapLeftMs(), LONGEST_GAP_MILLIS) * 1e-3;
            gapSeconds = (float) Math.max(
                    gapSeconds, leftSeconds + Math.min(link.periodSeconds(), atSeconds - link.appliedSeconds(report)));
            refuseUntil(atSeconds + leftSeconds, link);
        }
        for (int i = confirmed; i < count; i++) {
            if (isTooSoon(i)) {
                continue;
            }
            if (atSeconds > get(i, SENT) + link.overdueSeconds() && stamp(i) > lostStamp) {
                if (link.presumeSlowBothWays(atSeconds - get(i, SENT))) {
                    expectAnew(confirmed, link.latencySeconds());
                } else {
                    lostStamp = stamp(i);
                    link.commandLost(get(i, SENT));
                }
            }
            double lateSeconds = atSeconds + link.latencySeconds() / 4 - get(i, START);
            if (lateSeconds > 0 && stamp(i) > lostStamp) {
                postpone(i, lateSeconds);
            }
        }
        while (confirmed < count && atSeconds > get(confirmed, SENT) + VOID_AFTER_FENCES * link.fenceSeconds()) {
            remove(confirmed);
        }
    }

    /**
     * A unit's first report names only its newest command, and a late meter shows a time before that. With nothing known of
     * that time, the unit would seem to have been asked for zero, and to be on its way back from there.
     */
    void presumeEarlier(double watts) {
        if (confirmed > 0) {
            double untilSeconds = get(0, START);
            double fromSeconds = untilSeconds - LONGEST_HOLD_SECONDS;
            put(insert(0), Stamp.NONE, fromSeconds, fromSeconds, untilSeconds, watts);
            confirmed++;
        }
    }

    /** The unit says that it refuses changes up to a time, which may be later than was thought. */
    private void refuseUntil(double seconds, LinkEstimate link) {
        gapEndsSeconds = Math.max(gapEndsSeconds, seconds);
        for (int i = confirmed; i < count && get(i, SENT) + link.latencySeconds() < seconds; i++) {
            if (isChange(get(i, WATTS), lastAppliedBefore(get(i, START)), get(i, START))) {
                refuse(i);
            }
        }
    }

    private void confirm(long stamp, ReportRow report, LinkEstimate link) {
        double startSeconds = link.appliedSeconds(report);
        int first = confirmed;
        boolean unlisted = confirmedStamp < unsureStamp;
        while (confirmed < count && stamp(confirmed) < stamp) {
            if (!isExpected(confirmed)) {
                // It may have been applied after all, between two reports.
                unlisted = true;
                remove(confirmed);
            } else {
                // If it was lost, the last hold that a report named has run out.
                unlisted |= endSeconds(first - 1) < startSeconds;
                set(confirmed, START, Math.min(get(confirmed, START), startSeconds));
                confirmed++;
            }
        }
        double endSeconds = link.reportSeconds() + Math.clamp(report.getHoldLeftMs(), 0, LONGEST_HOLD_MILLIS) / 1e3;
        if (confirmed < count && stamp(confirmed) == stamp) {
            if (link.commandApplied(startSeconds - get(confirmed, SENT))) {
                expectAnew(confirmed + 1, link.latencySeconds());
            }
            if (report.getHoldLeftMs() == 0) {
                endSeconds = Math.min(endSeconds, startSeconds + get(confirmed, END) - get(confirmed, START));
            }
            put(confirmed, stamp, get(confirmed, SENT), startSeconds, endSeconds, get(confirmed, WATTS));
        } else {
            link.unknownCommandApplied();
            unlisted = true;
            // This is the only setpoint that rests on the unit's word, and it may be sent back to it.
            double baselineWatts = Math.clamp((double) report.getBaselineW(), -chargeWatts, dischargeWatts);
            double watts = Math.clamp(
                    (double) report.getSetpointW(), -chargeWatts - baselineWatts, dischargeWatts - baselineWatts);
            put(insert(confirmed), stamp, startSeconds, startSeconds, endSeconds, watts);
        }
        if (gapSeconds > 0 && isChange(get(confirmed, WATTS), confirmed - 1, startSeconds)) {
            beginGap(confirmed);
        }
        if (unlisted) {
            unlistedUntilSeconds = Math.max(unlistedUntilSeconds, startSeconds);
        }
        confirmed++;
        confirmedStamp = stamp;
        joinRenewals(first);
    }

    /**
     * A setpoint that was renewed in time is kept as one command, so that it is seen to be steady. A unit that reports
     * seldom confirms several renewals at once.
     */
    private void joinRenewals(int first) {
        for (int renewal = confirmed - 1; renewal >= Math.max(1, first); renewal--) {
            if (renewsInTime(renewal)) {
                set(renewal, START, Math.min(get(renewal - 1, START), get(renewal, START)));
                remove(renewal - 1);
            }
        }
    }

    /** A zero is never late, since a hold that runs out leaves zero too. */
    private boolean renewsInTime(int order) {
        double watts = get(order, WATTS);
        return watts == get(order - 1, WATTS) && (watts == 0 || get(order - 1, END) >= get(order, START));
    }

    /** The commands from this one on are as late or early as the one just confirmed, and are not lost after all. */
    private void expectAnew(int first, double latencySeconds) {
        lostStamp = Stamp.NONE;
        for (int i = first; i < count; i++) {
            postpone(i, get(i, SENT) + latencySeconds - get(i, START));
        }
    }

    private void postpone(int order, double seconds) {
        set(order, START, get(order, START) + seconds);
        set(order, END, get(order, END) + seconds);
    }

    /** Forgets the commands that were replaced before this time. */
    void forgetBefore(double seconds) {
        while (confirmed > 1 && get(1, START) + delaySeconds < seconds) {
            remove(0);
        }
        if (rows.length > nearRows.length && count <= USUAL_ORDERS / 2) {
            System.arraycopy(rows, 0, nearRows, 0, count * FIELDS);
            rows = nearRows;
        }
    }

    /**
     * Writes the setpoint that follows from the confirmed commands and those expected to be applied before a time.
     *
     * @param renewedAfterSeconds a last hold that ends after this is taken to be renewed for ever
     * @return when the last of those commands runs out
     */
    public double write(Schedule schedule, double appliedBeforeSeconds, double renewedAfterSeconds) {
        schedule.clear();
        double endSeconds = Double.NEGATIVE_INFINITY;
        for (int i = 0; i < count; i++) {
            if (isAppliedBefore(i, appliedBeforeSeconds)) {
                if (endSeconds < get(i, START)) {
                    schedule.step(endSeconds, 0);
                }
                schedule.step(get(i, START), get(i, WATTS));
                endSeconds = get(i, END);
            }
        }
        if (endSeconds <= renewedAfterSeconds) {
            schedule.step(endSeconds, 0);
        }
        return endSeconds;
    }

    /**
     * Writes the furthest setpoint in the direction of the sign that may be in force at each time. A command that can still be applied
     * counts, even if it is taken for lost, and ends the one before it only as late as it may come.
     *
     * @param renewedAfterSeconds a last hold that ends after this is taken to be renewed for ever
     */
    public void writeFurthest(Schedule schedule, int sign, LinkEstimate link, double renewedAfterSeconds) {
        double[] fromSeconds = new double[count];
        double[] untilSeconds = new double[count];
        double slowestSeconds = link.slowestSeconds();
        double replacedSeconds = Double.POSITIVE_INFINITY;
        for (int i = count - 1; i >= 0; i--) {
            if (i < confirmed || mayStillApply(i, link)) {
                double startSeconds = get(i, START);
                fromSeconds[i] = i < confirmed ? startSeconds : Math.max(startSeconds, link.reportSeconds());
                double lateSeconds =
                        i < confirmed ? startSeconds : Math.max(fromSeconds[i], get(i, SENT) + slowestSeconds);
                double endSeconds = get(i, END) + lateSeconds - startSeconds;
                boolean renewed = replacedSeconds == Double.POSITIVE_INFINITY && endSeconds > renewedAfterSeconds;
                untilSeconds[i] = renewed ? replacedSeconds : Math.min(endSeconds, replacedSeconds);
                replacedSeconds = Math.min(replacedSeconds, lateSeconds);
            } else {
                fromSeconds[i] = Double.POSITIVE_INFINITY;
            }
        }
        schedule.clear();
        for (double atSeconds = Double.NEGATIVE_INFINITY; atSeconds < Double.POSITIVE_INFINITY; ) {
            double watts = Double.NaN;
            double nextSeconds = Double.POSITIVE_INFINITY;
            for (int i = count - 1; i >= 0; i--) {
                double edgeSeconds = atSeconds < fromSeconds[i] ? fromSeconds[i] : untilSeconds[i];
                if (atSeconds < edgeSeconds && edgeSeconds < nextSeconds) {
                    nextSeconds = edgeSeconds;
                }
                if (atSeconds >= fromSeconds[i] && atSeconds < untilSeconds[i]) {
                    watts = sign * watts > sign * get(i, WATTS) ? watts : get(i, WATTS);
                }
            }
            schedule.step(atSeconds, Double.isNaN(watts) ? 0 : watts);
            atSeconds = nextSeconds;
        }
    }

    private boolean mayStillApply(int order, LinkEstimate link) {
        return !isTooSoon(order) && link.reportSeconds() <= get(order, SENT) + link.voidSeconds();
    }

    private boolean isAppliedBefore(int order, double seconds) {
        return order < confirmed || (isExpected(order) && get(order, START) < seconds);
    }

    private boolean isExpected(int order) {
        return stamp(order) > lostStamp && !isTooSoon(order);
    }

    /** The place of the newest command that is confirmed or expected to be applied before a time, or -1. */
    public int lastAppliedBefore(double seconds) {
        int order = count - 1;
        while (order >= 0 && !isAppliedBefore(order, seconds)) {
            order--;
        }
        return order;
    }

    /** The setpoint that was in force all through a span of time, or NaN if it may have changed. */
    double steadyWatts(double fromSeconds, double toSeconds) {
        int order = lastAppliedBefore(toSeconds);
        if (order < 0) {
            return 0;
        }
        if (get(order, START) > fromSeconds) {
            return Double.NaN;
        }
        if (get(order, END) > toSeconds || get(order, WATTS) == 0) {
            return get(order, WATTS);
        }
        return get(order, END) < fromSeconds ? 0 : Double.NaN;
    }

    /** Whether this setpoint was in force all through a span of time, and each command on its way renews it in time. */
    boolean holdsOnly(double watts, double fromSeconds, double toSeconds) {
        int held = confirmed - 1;
        boolean holds = held >= 0
                && get(held, WATTS) == watts
                && get(held, START) < fromSeconds
                && (watts == 0 || get(held, END) > toSeconds);
        for (int i = confirmed; holds && i < count; i++) {
            holds = isExpected(i) && renewsInTime(i);
        }
        return holds;
    }

    public double watts(int order) {
        return order < 0 ? 0 : get(order, WATTS);
    }

    public double endSeconds(int order) {
        return order < 0 ? Double.NEGATIVE_INFINITY : get(order, END);
    }

    /** The furthest setpoint, in the direction of the sign, that may have been in force since a time. */
    public double furthestWatts(int sign, double sinceSeconds) {
        double furthest = 0;
        for (int i = 0; i < count; i++) {
            boolean replaced = i + 1 < confirmed && get(i + 1, START) + delaySeconds < sinceSeconds;
            if (!replaced && get(i, END) + delaySeconds > sinceSeconds) {
                furthest = Math.max(furthest, sign * get(i, WATTS));
            }
        }
        return furthest;
    }

    /** The same up to a time, but with zero only if that may have been in force too. So it is negative if all were the other way. */
    public double furthestInForceWatts(int sign, double sinceSeconds, double untilSeconds) {
        int first = confirmed - 1;
        while (first >= 0 && get(first, START) + delaySeconds > sinceSeconds) {
            first--;
        }
        boolean mayBeIncomplete = mayLackLateOrders()
                || confirmedStamp < unsureStamp
                || unlistedUntilSeconds + delaySeconds > sinceSeconds;
        if (first < 0 || mayBeIncomplete) {
            return furthestWatts(sign, sinceSeconds);
        }
        double furthest = Double.NEGATIVE_INFINITY;
        for (int i = first; i < count; i++) {
            boolean mayRunOut = get(i, END) < (i + 1 < confirmed ? get(i + 1, START) : untilSeconds);
            furthest = Math.max(furthest, Math.max(sign * get(i, WATTS), mayRunOut ? 0 : furthest));
        }
        return furthest;
    }

    /** When the first unconfirmed command against this power would start, or infinity. */
    double opposedSeconds(double watts) {
        for (int i = confirmed; i < count; i++) {
            if (get(i, WATTS) * watts < 0) {
                return get(i, START);
            }
        }
        return Double.POSITIVE_INFINITY;
    }

    /** When every setpoint other than zero has run out, whichever commands were applied and however late. */
    public double allEndedSeconds(double fenceSeconds) {
        double latest = Double.NEGATIVE_INFINITY;
        for (int i = 0; i < count; i++) {
            if (get(i, WATTS) != 0) {
                double endSeconds = i + 1 < confirmed ? Math.min(get(i, END), get(i + 1, START)) : get(i, END);
                double lateSeconds = i < confirmed ? 0 : get(i, SENT) + fenceSeconds - get(i, START);
                latest = Math.max(latest, endSeconds + Math.max(0, lateSeconds));
            }
        }
        return latest;
    }

    /**
     * When the commands that a reboot wiped from this list would have run out. Boot ids have no order, so what looked
     * like a reboot may have been a stray report of an earlier boot, and those commands may still be in force.
     */
    public double forgottenUntilSeconds() {
        return Math.min(forgottenUntilSeconds, loadedUntilSeconds);
    }

    /** The setpoint at a time, if the newest command was applied. */
    public double newestWatts(double atSeconds) {
        return newestEndSeconds() > atSeconds ? get(count - 1, WATTS) : 0;
    }

    /** The same for the newest that is confirmed or expected. */
    public double expectedWatts(double atSeconds) {
        int order = lastAppliedBefore(Double.POSITIVE_INFINITY);
        return endSeconds(order) > atSeconds ? watts(order) : 0;
    }

    public double newestEndSeconds() {
        return endSeconds(count - 1);
    }

    public double touch() {
        return (double) (confirmedStamp + unsureStamp + confirmed);
    }

    /** As far as the place of the next command. */
    double touchRows() {
        int last = Math.min((count + 1) * FIELDS, rows.length) - 1;
        return (double) (rows[last / 3] + rows[2 * last / 3] + rows[last]);
    }

    private double get(int order, int field) {
        return Double.longBitsToDouble(rows[order * FIELDS + field]);
    }

    private void set(int order, int field, double value) {
        rows[order * FIELDS + field] = Double.doubleToRawLongBits(value);
    }

    private long stamp(int order) {
        return rows[order * FIELDS + STAMP];
    }

    private boolean isTooSoon(int order) {
        return (tooSoonOrders >>> order & 1) != 0;
    }

    private void put(int order, long stamp, double sentSeconds, double startSeconds, double endSeconds, double watts) {
        rows[order * FIELDS + STAMP] = stamp;
        set(order, SENT, sentSeconds);
        set(order, START, startSeconds);
        set(order, END, endSeconds);
        set(order, WATTS, watts);
        tooSoonOrders &= ~(1 << order);
    }

    /** Makes room at a place, and returns where that place now is. A full list loses the oldest order it can spare. */
    private int insert(int order) {
        int at = order;
        if (count == MAX_ORDERS) {
            int spare = confirmed == 1 ? 1 : 0;
            remove(spare);
            at -= spare < order ? 1 : 0;
        } else if (count * FIELDS == rows.length) {
            rows = Arrays.copyOf(rows, 2 * rows.length);
        }
        if (at < count) {
            System.arraycopy(rows, at * FIELDS, rows, (at + 1) * FIELDS, (count - at) * FIELDS);
            tooSoonOrders = (tooSoonOrders & ((1 << at) - 1)) | (tooSoonOrders >>> at << (at + 1));
        }
        count++;
        return at;
    }

    private void remove(int order) {
        System.arraycopy(rows, (order + 1) * FIELDS, rows, order * FIELDS, (--count - order) * FIELDS);
        tooSoonOrders = (tooSoonOrders & ((1 << order) - 1)) | (tooSoonOrders >>> (order + 1) << order);
        confirmed -= order < confirmed ? 1 : 0;
    }

    void recall(Lesson lesson) {
        gapSeconds = Math.max(gapSeconds, lesson.real(gapSeconds));
    }
}
