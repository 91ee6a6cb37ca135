package tidewell.dispatch.overload;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import tidewell.protocol.ReportRow;

/**
 * Merges a unit's reports for a strained planner, which then hears it as if it had been asked for a slower pace. That
 * works at once, and for a unit that takes no pace or gets no command. Dropping them by batch would make units seem silent.
 */
public final class ReportThinning {
    /** A report that is this much later than the planner expects is still in time. */
    private static final int SLACK_MILLIS = 100;

    private static final int QUICKEST_PERIOD_MILLIS = 500;
    /** Any odd number that scatters slots over a gap, so that units do not all come due together. */
    private static final long SCATTER = 619;

    // Of the last report that passed.
    private static final int CLOCK_MILLIS = 0;
    private static final int BOOT = 1;
    private static final int GAP_MILLIS = 2;
    private static final int COLUMNS = 3;

    private int[] rows = {};

    public void grow(int units) {
        rows = Arrays.copyOf(rows, units * COLUMNS);
    }

    /** @param prefetch is given the rows, and how many columns they have */
    public void fetch(ObjIntConsumer<int[]> prefetch) {
        prefetch.accept(rows, COLUMNS);
    }

    /** A report that passes then has the period that the planner should expect. */
    public boolean passes(ReportRow report, int gapMillis) {
        long periodMillis = Math.max(QUICKEST_PERIOD_MILLIS, Integer.toUnsignedLong(report.getPeriodMs()));
        boolean stated = report.getPeriodMs() != 0 || report.getLeastPeriodMs() != 0;
        if (gapMillis == 0 || !stated) {
            return true;
        }
        int at = report.getSlot() * COLUMNS;
        int sinceMillis = (int) report.getClockMs() - rows[at + CLOCK_MILLIS];
        long intoTurnMillis = Math.floorMod(report.getClockMs() + SCATTER * report.getSlot(), gapMillis);
        if (sinceMillis > 0
                && sinceMillis <= intoTurnMillis
                && sinceMillis + periodMillis <= rows[at + GAP_MILLIS] + SLACK_MILLIS
                && Long.hashCode(report.getBootId()) == rows[at + BOOT]) {
            return false;
        }
        rows[at + CLOCK_MILLIS] = (int) report.getClockMs();
        rows[at + BOOT] = Long.hashCode(report.getBootId());
        rows[at + GAP_MILLIS] = gapMillis;
        if (periodMillis < gapMillis) {
            report.setPeriodMs(gapMillis);
        }
        return true;
    }
}
