package tidewell.planner.model;

/**
 * The power that is missing, signed like a target.
 *
 * @param watts by the estimate
 * @param leastWatts with {@code mostWatts}, what the readings and the units' ratings leave possible
 * @param asOfMillis the time of the knowledge that all three rest on, on the caller's clock
 */
public record ShortfallSize(long watts, long leastWatts, long mostWatts, long asOfMillis) {
    public ShortfallSize {
        assert leastWatts <= watts && watts <= mostWatts;
    }

    /** Of which no bounds are known. */
    public static ShortfallSize unbounded(long watts) {
        return exactly(watts, 0);
    }

    /** For a target that is so much higher. */
    public ShortfallSize plus(long more) {
        return new ShortfallSize(watts + more, leastWatts + more, mostWatts + more, asOfMillis);
    }

    /** Of what the pool itself gives up, which no meter has to show. */
    public static ShortfallSize exactly(long watts, long nowMillis) {
        return new ShortfallSize(watts, watts, watts, nowMillis);
    }

    /** With another figure, which its bounds are widened to hold. */
    public ShortfallSize statedAs(long otherWatts) {
        return new ShortfallSize(
                otherWatts, Math.min(leastWatts, otherWatts), Math.max(mostWatts, otherWatts), asOfMillis);
    }

    /** The one that is further from zero, with its sign. */
    public static double larger(double watts, double otherWatts) {
        return Math.abs(otherWatts) > Math.abs(watts) ? otherWatts : watts;
    }
}
