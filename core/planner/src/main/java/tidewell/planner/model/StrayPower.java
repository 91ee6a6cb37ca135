package tidewell.planner.model;

/**
 * How much more some units may give than is believed of them, and how much more they may take: by readings that were set
 * aside, and by loads whose end nothing has shown. Both are positive.
 *
 * @param drawWatts what idle units are known to draw. It is positive too, and the forecast has it
 * @param ownWatts what steered units are read to give whatever they are told, with its sign. The forecast has that die away
 *     after each report
 */
public record StrayPower(long upWatts, long downWatts, long drawWatts, long ownWatts, Kept kept) {
    public static final StrayPower NONE = new StrayPower(0, 0, 0, 0, Kept.NONE);

    public static final String CAUSE =
            "units with missing or unexplained readings may give power that was not asked for";

    /**
     * What the inverters of unseen units may keep after their holds, whether or not it is counted on. Both are positive.
     *
     * @param longestMillis how long a setpoint on any unit may outlast its hold, if its agent dies
     * @param seenUpWatts what the other such units would keep, if their agents died now
     */
    public record Kept(long upWatts, long downWatts, long longestMillis, long seenUpWatts, long seenDownWatts) {
        public static final Kept NONE = new Kept(0, 0, 0, 0, 0);

        Kept plus(Kept other) {
            return new Kept(
                    upWatts + other.upWatts,
                    downWatts + other.downWatts,
                    Math.max(longestMillis, other.longestMillis),
                    seenUpWatts + other.seenUpWatts,
                    seenDownWatts + other.seenDownWatts);
        }
    }

    public static StrayPower eitherWay(long watts) {
        return new StrayPower(watts, watts, 0, 0, Kept.NONE);
    }

    /** The furthest that power may stay from zero, with its sign, whatever the units are told. */
    public double lastingWatts() {
        return ShortfallSize.larger((double) (ownWatts + upWatts), (double) (ownWatts - downWatts));
    }

    public StrayPower plus(StrayPower other) {
        return new StrayPower(
                upWatts + other.upWatts,
                downWatts + other.downWatts,
                drawWatts + other.drawWatts,
                ownWatts + other.ownWatts,
                kept.plus(other.kept));
    }
}
