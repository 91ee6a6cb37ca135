package tidewell.dispatch.status;

import tidewell.planner.model.Figures;

/** Sums have only the units that answer. This knows for how long others may be giving power too. */
final class SumWholeness {
    /** A unit that has left the sums may keep its load for a fence window and a hold. */
    private static final int LEAVING_MILLIS = 13_000;
    /** A slow unit gives power for some seconds after its hold. */
    private static final int FALLING_MILLIS = 7_000;

    private int lastUnits;
    private long wholeFromMillis = Long.MIN_VALUE;

    /** Units are on their way from one log to another, and in no sum. */
    void unitsAreLeaving(long nowMillis) {
        wholeFromMillis = Math.max(wholeFromMillis, nowMillis + LEAVING_MILLIS);
    }

    /**
     * Ask it of all figures as they come, since it remembers them.
     *
     * @param units how many the sums should have
     * @param unseenWatts the most that silent or unread units may be expected to give, for the sums to count as whole
     */
    MeterSumQuality of(Figures figures, int units, double unseenWatts, long nowMillis) {
        if (figures.units() < lastUnits) {
            unitsAreLeaving(nowMillis);
        } else if (Math.abs(figures.heldWatts()) > unseenWatts) {
            wholeFromMillis = Math.max(wholeFromMillis, nowMillis + FALLING_MILLIS);
        }
        lastUnits = figures.units();
        if (figures.answering() == 0) {
            return MeterSumQuality.SILENT;
        }
        if (figures.mayLack(unseenWatts) || nowMillis < wholeFromMillis) {
            return MeterSumQuality.LACKS_POWER;
        }
        return figures.lacksManyOf(units) ? MeterSumQuality.LACKS_UNITS : MeterSumQuality.GOOD;
    }
}
