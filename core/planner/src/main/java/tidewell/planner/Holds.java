package tidewell.planner;

/**
 * How long setpoints last, and when they are renewed. Each unit is renewed at its own phase of a fixed cycle, so that
 * the holds of any group that falls silent run out evenly, as a ramp that substitutes can follow.
 *
 * <p>A whole fence window is left of a hold at its renewal. That rides out a failover, and delays the cover for a trip.
 */
final class Holds {
    /** Renewals go out in rounds this far apart. */
    static final double ROUND_SECONDS = 0.5;

    private static final double CYCLE_SECONDS = 1.75;

    /** The longest hold, with the longest fence window that a pool may have. */
    static final double LONGEST_SECONDS = longestSeconds(Lateness.WIDEST_FENCE_MILLIS / 1e3);

    /** A renewal that is this late does not wait for a round. */
    static final double OVERDUE_SECONDS = 0.35;

    private static final double GOLDEN_RATIO = 0.618_033_988_749_895;

    /** A turn this share of a cycle after a round is taken in that round, so that jitter never renews a unit twice. */
    private static final double JITTER_SHARE = 0.03;

    private Holds() {}

    /** A number from 0 to 1 that is evenly spread over any run of slots. */
    static double phase(int slot) {
        double turns = slot * GOLDEN_RATIO;
        return turns - Math.floor(turns);
    }

    static double longestSeconds(double fenceSeconds) {
        return ROUND_SECONDS + CYCLE_SECONDS + fenceSeconds;
    }

    /** The hold for a command that leaves now. It lasts past the unit's next turn in a later round. */
    static double seconds(int slot, double nowSeconds, double fenceSeconds) {
        double phase = phase(slot);
        double turns = (nowSeconds + ROUND_SECONDS) * (1 / CYCLE_SECONDS) - phase;
        return (Math.floor(turns + JITTER_SHARE) + 1 + phase) * CYCLE_SECONDS - nowSeconds + fenceSeconds;
    }

    /** When the command that renews this hold should leave. */
    static double renewBySeconds(Link link, double holdEndSeconds) {
        return holdEndSeconds - link.latencySeconds() - link.fenceSeconds();
    }
}
