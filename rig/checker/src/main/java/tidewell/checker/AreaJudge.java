package tidewell.checker;

import java.util.List;
import tidewell.scenario.GridLimit;

/** Follows one area's true power, and tells how long it has passed its limits. */
public final class AreaJudge {
    /** A limit of zero has no band of its own, and a power that fades never quite ends. */
    private static final double LEAST_BAND_KW = 0.01;

    private final List<GridLimit> limits;
    private int ticksOver;
    private int mostTicksOver;
    private double longestEndSeconds;
    private double peakShare;

    /** @param limits all of one area */
    public AreaJudge(List<GridLimit> limits) {
        this.limits = limits;
    }

    /** Takes every tick, in order, by its scenario time. */
    public void sample(double seconds, double deliveredKw) {
        double limitKw = limits.stream()
                .filter(limit -> limit.fromSeconds() <= seconds && seconds < limit.untilSeconds())
                .mapToDouble(limit -> deliveredKw > 0 ? limit.upKw() : limit.downKw())
                .reduce(Double.POSITIVE_INFINITY, Math::min);
        double kw = Math.abs(deliveredKw);
        ticksOver = kw > limitKw + Math.max(LEAST_BAND_KW, Rules.BAND_PCT / 100 * limitKw) ? ticksOver + 1 : 0;
        if (ticksOver > mostTicksOver) {
            mostTicksOver = ticksOver;
            longestEndSeconds = seconds;
        }
        if (limitKw > 0) {
            peakShare = Math.max(peakShare, kw / limitKw);
        }
    }

    /** The longest that it has been over 3% past a limit without a break. */
    public double longestOverSeconds() {
        return (double) mostTicksOver * Rules.TICK_MICROS / Rules.SECOND_MICROS;
    }

    /** When that ended. */
    public double longestEndSeconds() {
        return longestEndSeconds;
    }

    /** The most that it has delivered, as a share of the limit then. Limits of zero are left out. */
    public double peakShare() {
        return peakShare;
    }
}
