package tidewell.planner.model;

/**
 * The baselines of the units that do not answer. Their houses go on, so a declared baseline must count them.
 *
 * @param watts the sum of what they last reported
 * @param doubtWatts how far that may be off by now
 * @param unknownUnits those of them that this planner has never heard, and that count as nothing
 */
public record UnheardBaseline(long watts, long doubtWatts, int unknownUnits) {
    public static final UnheardBaseline NONE = new UnheardBaseline(0, 0, 0);

    /** Over so long a silence, a unit leaves the pool's baseline. */
    public static final double FADING_SECONDS = 3_600;

    /** What is left of one unit's baseline after so long a silence. */
    public static double fadedWatts(double watts, double silentSeconds) {
        return watts * Math.clamp(1 - silentSeconds / FADING_SECONDS, 0, 1);
    }

    /** From the sum of those, and of their squares. All may have tripped, or each house may have changed by its own size. */
    public static UnheardBaseline of(double watts, double squares, int unknownUnits) {
        return new UnheardBaseline(Math.round(watts), Math.round(Math.abs(watts) + Math.sqrt(squares)), unknownUnits);
    }

    public UnheardBaseline plus(UnheardBaseline other) {
        return new UnheardBaseline(
                watts + other.watts, doubtWatts + other.doubtWatts, unknownUnits + other.unknownUnits);
    }
}
