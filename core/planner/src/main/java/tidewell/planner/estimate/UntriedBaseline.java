package tidewell.planner.estimate;

import tidewell.protocol.unit.Report;

/**
 * The time for which a unit with no energy counter has been steered from a rest, and its reading has not moved. Its
 * register may have frozen at that rest. The setpoint is then added to a false baseline, and the unit may give anything.
 */
public final class UntriedBaseline {
    /** A setpoint that has ended has faded by then. */
    private static final double FADING_SECONDS = 5;

    /** No proof reaches further back, so an earlier such time can be forgotten. */
    private static final double PROVABLE_SECONDS = 16;

    private boolean untried = true;
    private boolean takesSetpoints;
    private double fromSeconds = Double.POSITIVE_INFINITY;
    private double untilSeconds = Double.NEGATIVE_INFINITY;

    /** @param moved its reading has changed since the last report */
    void reported(Report report, boolean moved, double atSeconds) {
        boolean showsNothing = report.hasDeliveredW() && report.getDeliveredW() == 0;
        if (moved || (report.hasDeliveredW() && !showsNothing)) {
            untried = false;
            fromSeconds = Double.POSITIVE_INFINITY;
            untilSeconds = Double.NEGATIVE_INFINITY;
        }
        untried |= showsNothing && (report.getSetpointW() == 0 || report.getWithdrawn());
        takesSetpoints = showsNothing && !report.getWithdrawn();
        told(report.getSetpointW(), Integer.toUnsignedLong(report.getHoldLeftMs()) * 1e-3, atSeconds);
    }

    void told(int setpointWatts, double holdSeconds, double atSeconds) {
        if (untried && takesSetpoints && setpointWatts != 0) {
            fromSeconds = atSeconds > untilSeconds + PROVABLE_SECONDS ? atSeconds : Math.min(fromSeconds, atSeconds);
            double heldSeconds = Math.min(holdSeconds, SentCommands.LONGEST_HOLD_SECONDS);
            untilSeconds = Math.max(untilSeconds, atSeconds + heldSeconds + FADING_SECONDS);
        }
    }

    /** After {@link #untilSeconds} if there is no such time. */
    public double fromSeconds() {
        return fromSeconds;
    }

    public double untilSeconds() {
        return untilSeconds;
    }
}
