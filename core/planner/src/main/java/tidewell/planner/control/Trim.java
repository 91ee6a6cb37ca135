package tidewell.planner.control;

import static tidewell.planner.control.Tuning.TRIM_FORGETTING_SECONDS;
import static tidewell.planner.control.Tuning.TRIM_LEARNING_SECONDS;
import static tidewell.planner.control.Tuning.TRIM_MOST_BANDS;
import static tidewell.planner.control.Tuning.TRIM_STEADY_BANDS;

/**
 * The steady part of what the forecast gets wrong, in bands. Units that keep failing to set out make every forecast
 * promise a rise that never comes, and steering alone would then stand off the target for good.
 */
final class Trim {

    private double observedSeconds = Double.NEGATIVE_INFINITY;

    /** Away from zero, so that it keeps its meaning when the target turns. */
    private double bands;

    /**
     * Returns what to add to the forecast.
     *
     * @param clearWatts how far power is kept short of the target on purpose
     */
    double watts(Survey survey, Targets targets, double clearWatts) {
        Targets.Target target = targets.newest();
        double nowSeconds = survey.nowSeconds();
        double seconds = Math.min(1, nowSeconds - observedSeconds);
        observedSeconds = nowSeconds;
        double watts = survey.watts()[0] + clearWatts;
        double offWatts = Math.max(0, watts - targets.edgeWatts(1, 0, nowSeconds))
                + Math.min(0, watts - targets.edgeWatts(-1, 0, nowSeconds));
        double off = Math.signum(target.watts) * offWatts / target.bandWatts;
        // A lean is no error, and a trim that learned it would take it back.
        boolean leans = Hedge.of(survey, targets.lastSign()).firm()
                && Math.abs(survey.doubtfulWatts()[0]) > Tuning.BAND_SHARE * target.bandWatts;
        boolean steady = !leans
                && Math.abs(off) < TRIM_STEADY_BANDS
                && Math.abs(survey.absentees.heldWatts()) < target.bandWatts;
        bands += seconds * ((steady ? off / TRIM_LEARNING_SECONDS : 0) - bands / TRIM_FORGETTING_SECONDS);
        bands = Math.clamp(bands, -TRIM_MOST_BANDS, TRIM_MOST_BANDS);
        return Math.signum(target.watts) * bands * target.bandWatts;
    }
}
