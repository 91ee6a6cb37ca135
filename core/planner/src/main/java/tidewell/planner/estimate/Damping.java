package tidewell.planner.estimate;

/**
 * The damping ratio of a kind's inverters. A unit's response is learned as a dead time and a settling time. Where the kind
 * rings, those stand for the second-order response that is half way at the same moment and rises as fast, so neither
 * changes when the damping does.
 */
public final class Damping {
    /** From this ratio up a step overshoots by under 3%, and the response is taken to be of first order. */
    static final double NONE = 0.75;

    /** An overshoot of 53%. */
    static final double LEAST = 0.2;

    /** The ratio at which a step overshoots by this share. */
    public static double ratioFor(double overshootShare) {
        double decrement = -Math.log(Math.max(1e-9, overshootShare));
        return decrement / Math.hypot(Math.PI, decrement);
    }

    public static boolean rings(double ratio) {
        return ratio < NONE;
    }

    /** The inverse of the natural frequency. The fit for the rise from 10 to 90% is the textbook's. */
    public static double naturalSeconds(double ratio, double tauSeconds) {
        return 2.2 * tauSeconds / (1 - 0.417 * ratio + 2.917 * ratio * ratio);
    }

    /** How much sooner than its first-order stand-in it starts to move. */
    public static double earlySeconds(double ratio, double tauSeconds) {
        return (1.1 + 0.125 * ratio + 0.469 * ratio * ratio) * naturalSeconds(ratio, tauSeconds) - 0.693 * tauSeconds;
    }

    /** The share of a step by which it swings past a new setpoint. */
    static double overshootShare(double ratio) {
        return rings(ratio) ? Math.exp(-Math.PI * ratio / Math.sqrt(1 - ratio * ratio)) : 0;
    }

    private Damping() {}
}
