package tidewell.checker;

/** The terms by which a drill is scored. */
public final class Rules {
    public static final long SECOND_MICROS = 1_000_000;
    /** Simulators sample true power at every multiple of this. */
    public static final long TICK_MICROS = 100_000;

    public static final double BAND_PCT = 3;
    public static final int DEADLINE_SECONDS = 4;
    public static final int WARM_UP_SECONDS = 10;
    /** A target counts as under a fault until this long after the fault's end. */
    public static final int AFTER_FAULT_SECONDS = 10;
    /** How long the last target is judged for. */
    public static final int LAST_HOLD_SECONDS = 2;
    /** Power that a target asked for within a deadline and this time is only late, and not unasked. */
    public static final int LATE_SECONDS = 8;

    /** Power that stays this many bands from a target calls for an alarm. */
    public static final double PLAIN_MISS_BANDS = 1.5;

    private Rules() {}

    /** 3% of the target, or of a tenth of the sold power if that is more. The edge itself is inside. */
    public static double bandKw(double soldKw, double targetKw) {
        return BAND_PCT / 100 * Math.max(Math.abs(targetKw), soldKw / 10) + 1e-9;
    }

    /** By nearest rank, so that infinite values need no special care. There must be at least one value. */
    public static double percentile(double[] sorted, int percent) {
        return sorted[(int) Math.ceilDiv((long) sorted.length * percent, 100) - 1];
    }

    public static long micros(double seconds) {
        return (long) Math.rint(seconds * SECOND_MICROS);
    }
}
