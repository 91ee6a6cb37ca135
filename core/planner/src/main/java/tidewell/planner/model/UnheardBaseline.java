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

    public UnheardBaseline plus(UnheardBaseline other) {
        return new UnheardBaseline(
                watts + other.watts, doubtWatts + other.doubtWatts, unknownUnits + other.unknownUnits);
    }
}
