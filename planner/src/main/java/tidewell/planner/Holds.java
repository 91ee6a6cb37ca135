package tidewell.planner;

/**
 * How long setpoints last, and when they are renewed. Each unit is renewed at its own phase of a fixed cycle, so that
 * the holds of any group that falls silent run out evenly, as a ramp that substitutes can follow.
 */
final class Holds {
    /** Renewals go out in rounds this far apart. */
    static final double ROUND_SECONDS = Tune.of("round", 0.5);

    private static final double CYCLE_SECONDS = Tune.of("cycle", 2);

    /** The least that is left of a hold at its renewal. It rides out a failover, and delays the cover for a trip. */
    private static final double MARGIN_SECONDS = Tune.of("margin", 1.4);

    static final double LONGEST_SECONDS = ROUND_SECONDS + CYCLE_SECONDS + MARGIN_SECONDS;

    private Holds() {}

    /** The hold for a command that leaves now. It lasts past the unit's next turn in a later round. */
    static double seconds(TrackedUnit unit, double nowSeconds) {
        double turns = (nowSeconds + ROUND_SECONDS) / CYCLE_SECONDS - unit.phase();
        double turnSeconds = (Math.floor(turns + 0.03) + 1 + unit.phase()) * CYCLE_SECONDS;
        return turnSeconds - nowSeconds + MARGIN_SECONDS;
    }

    /** How long a renewal can still wait. */
    static double slackSeconds(TrackedUnit unit, double holdEndSeconds, double nowSeconds) {
        return holdEndSeconds - unit.link.latencySeconds() - MARGIN_SECONDS - nowSeconds;
    }
}
