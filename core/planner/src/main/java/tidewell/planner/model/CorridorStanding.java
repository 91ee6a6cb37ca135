package tidewell.planner.model;

/**
 * How the pool's power stands against the corridor: the span of the targets that were in force within the last
 * deadline, each widened by its band.
 *
 * @param insideMillis the latest time at which the meters prove that power was inside, or {@link #NEVER}
 * @param otherwise what to tell, should that be too long ago. Unless it is on track, it is told at once
 * @param astray the estimate is off at this moment, whatever older readings prove
 * @param dark the units that answer could give under half of the aim in force, and what they lack is over a band
 * @param ifOwed what to tell if a notice cannot wait. A pool that has only just gone dark is then not on track
 */
public record CorridorStanding(long insideMillis, Outlook otherwise, boolean astray, boolean dark, Outlook ifOwed) {
    public static final long NEVER = Long.MIN_VALUE;

    /** Of a pool that is not dark. */
    public CorridorStanding(long insideMillis, Outlook otherwise, boolean astray) {
        this(insideMillis, otherwise, astray, false);
    }

    public CorridorStanding(long insideMillis, Outlook otherwise, boolean astray, boolean dark) {
        this(insideMillis, otherwise, astray, dark, otherwise);
    }

    /** For when a notice cannot wait. */
    public CorridorStanding owed() {
        return new CorridorStanding(insideMillis, ifOwed, astray, dark);
    }
}
