package tidewell.planner.model;

/**
 * What the sum of the answering units' baselines leaves open. A declared baseline must count all houses as they are now.
 *
 * @param watts the sum of what the silent units last reported
 * @param doubtWatts how far the houses may be off that no reading is about to show: those, and the ones that are seldom read
 * @param unknownUnits those whose baseline this planner has never had, and that are in no sum
 * @param spreadWatts what all houses change by together, if each changes by its own size and none like another
 * @param late the doubt of the houses that later readings will show
 * @param leaving those that a log still counts while it hands their units over. They are in no other figure but the doubts
 * @param members a checksum of the slots that are counted, by which other units can be told from other power. 0 if unknown
 */
public record UnheardBaseline(
        long watts,
        long doubtWatts,
        int unknownUnits,
        long spreadWatts,
        LateBaselines late,
        Leaving leaving,
        long members) {
    public record Leaving(int units, long watts) {}

    public static final UnheardBaseline NONE =
            new UnheardBaseline(0, 0, 0, 0, LateBaselines.NONE, new Leaving(0, 0), 0);

    private static final double FADING_SECONDS = 3_600;

    /** Over an hour's silence a unit leaves the pool's baseline. This share of it is left after so long. */
    public static double keptShare(double silentSeconds) {
        return Math.clamp(1 - silentSeconds / FADING_SECONDS, 0, 1);
    }

    public UnheardBaseline plus(UnheardBaseline other) {
        return new UnheardBaseline(
                watts + other.watts,
                doubtWatts + other.doubtWatts,
                unknownUnits + other.unknownUnits,
                Math.round(Math.hypot((double) spreadWatts, (double) other.spreadWatts)),
                late.plus(other.late),
                new Leaving(leaving.units + other.leaving.units, leaving.watts + other.leaving.watts),
                members + other.members);
    }

    public UnheardBaseline olderBy(long millis) {
        return new UnheardBaseline(
                watts, doubtWatts, unknownUnits, spreadWatts, late.olderBy(millis), leaving, members);
    }

    /** Once the answering units, whose baselines sum to this, have fallen silent too. */
    public UnheardBaseline allSilent(long answeringWatts) {
        return new UnheardBaseline(
                watts + answeringWatts,
                doubtWatts + Math.max(Math.abs(answeringWatts), late.doubtWatts(0)),
                unknownUnits,
                spreadWatts,
                LateBaselines.NONE,
                leaving,
                members);
    }
}
