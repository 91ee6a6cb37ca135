package tidewell.planner.survey;

/** How long a plan takes to be committed. Its commands leave only then, so this is dead time like an inverter's. */
public final class CommitTime {
    /** What a commit takes between nodes in one room. */
    static final double USUAL_SECONDS = 0.02;

    /** A plan that has waited longer than a fence window was lost, and says nothing of the next. */
    private static final double LONGEST_SECONDS = 1.5;

    /** From one plan to the next, on nodes that are short of processor. */
    public double leastGapSeconds;

    private double proposedSeconds = Double.NEGATIVE_INFINITY;
    private double newest = USUAL_SECONDS;
    private double before = USUAL_SECONDS;
    private double seconds = USUAL_SECONDS;

    public void proposed(double nowSeconds) {
        proposedSeconds = nowSeconds;
    }

    /** The median of three follows a change of the links at its second commit, and ignores a single stall. */
    public void committed(double nowSeconds) {
        double tookSeconds = nowSeconds - proposedSeconds;
        proposedSeconds = Double.NEGATIVE_INFINITY;
        if (tookSeconds < LONGEST_SECONDS) {
            seconds = Math.clamp(tookSeconds, Math.min(newest, before), Math.max(newest, before));
            before = newest;
            newest = tookSeconds;
        }
    }

    public double seconds() {
        return seconds;
    }

    /** The part beyond the usual. */
    public double extraSeconds() {
        return Math.max(0, seconds - USUAL_SECONDS);
    }
}
