package tidewell.planner;

/**
 * How the pool's power stands against the corridor: the span of the targets that were in force within the last
 * deadline, each widened by its band.
 *
 * @param insideMillis the latest time at which the meters prove that power was inside, or {@link #NEVER}
 * @param otherwise the shortfall or the doubt to tell of, should that be too long ago
 * @param astray the forecast or the energy counters have power outside it now, whatever older readings prove
 */
public record Standing(long insideMillis, Outlook otherwise, boolean astray) {
    public static final long NEVER = Long.MIN_VALUE;
}
