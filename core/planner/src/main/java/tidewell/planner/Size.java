package tidewell.planner;

/**
 * The power that is missing, signed like a target.
 *
 * @param watts by the estimate
 * @param leastWatts with {@code mostWatts}, what the readings and the units' ratings leave possible
 * @param asOfMillis the time of the knowledge that all three rest on, on the caller's clock
 */
public record Size(long watts, long leastWatts, long mostWatts, long asOfMillis) {
    public Size {
        assert leastWatts <= watts && watts <= mostWatts;
    }

    /** Of which no bounds are known. */
    static Size unbounded(long watts) {
        return exactly(watts, 0);
    }

    /** For a target that is so much higher. */
    public Size plus(long more) {
        return new Size(watts + more, leastWatts + more, mostWatts + more, asOfMillis);
    }

    /** Of what the pool itself gives up, which no meter has to show. */
    public static Size exactly(long watts, long nowMillis) {
        return new Size(watts, watts, watts, nowMillis);
    }

    /** With another figure, which its bounds are widened to hold. */
    public Size statedAs(long otherWatts) {
        return new Size(otherWatts, Math.min(leastWatts, otherWatts), Math.max(mostWatts, otherWatts), asOfMillis);
    }
}
