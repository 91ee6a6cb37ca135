package tidewell.planner.slow;

import tidewell.planner.model.Proof;

/**
 * Slow units that a table has made quick. The quick units' planner has no readings of their past, so their bounds stay in every
 * proof until that no longer reaches back to the change.
 */
public final class FormerSlowUnits {
    /** A proof is no longer than this. */
    private static final double PROOF_SECONDS = 16;

    private double upWatts;
    private double downWatts;
    private double nameplateWatts;
    private double changedSeconds = Double.NEGATIVE_INFINITY;

    void add(SlowUnit unit) {
        upWatts += Math.max(unit.possible.watts(1), unit.strayWatts()) + unit.doubtWatts();
        downWatts += Math.max(unit.possible.watts(-1), -unit.strayWatts()) + unit.doubtWatts();
        nameplateWatts += unit.isRetired() ? 0 : unit.nameplateWatts();
        changedSeconds = Double.POSITIVE_INFINITY;
    }

    /** An enrolment has no time, so the change is dated by the next question. */
    public boolean areInTheProof(double nowSeconds) {
        changedSeconds = Math.min(changedSeconds, nowSeconds);
        if (nowSeconds > changedSeconds + PROOF_SECONDS) {
            upWatts = downWatts = nameplateWatts = 0;
            return false;
        }
        return true;
    }

    public Proof beside(Proof others, double nowSeconds) {
        return areInTheProof(nowSeconds) ? others.besideUnread(-downWatts, upWatts, nameplateWatts) : others;
    }
}
