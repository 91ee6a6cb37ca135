package tidewell.planner.steer;

import static tidewell.planner.tuning.SteeringTuning.TRIM_FORGETTING_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.TRIM_LEARNING_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.TRIM_MOST_BANDS;
import static tidewell.planner.tuning.SteeringTuning.TRIM_STEADY_BANDS;

import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;
import tidewell.planner.tuning.SteeringRule;
import tidewell.planner.tuning.SteeringTuning;

/**
 * The steady part of what the forecast gets wrong, in bands. Units that keep failing to set out make every forecast
 * promise a rise that never comes, and steering alone would then stand off the target for good.
 */
public final class ForecastTrim {

    private double observedSeconds = Double.NEGATIVE_INFINITY;

    /** Away from zero, so that it keeps its meaning when the target turns. */
    private double bands;

    /**
     * Returns what to add to the forecast.
     *
     * @param clearWatts how far power is kept short of the target on purpose
     */
    public double watts(Survey survey, RecentTargets targets, double clearWatts) {
        if (!survey.follows(SteeringRule.FORECAST_TRIM)) {
            return 0;
        }
        RecentTargets.Target target = targets.newest();
        double nowSeconds = survey.nowSeconds();
        double seconds = Math.min(1, nowSeconds - observedSeconds);
        observedSeconds = nowSeconds;
        double watts = survey.watts()[0] + clearWatts;
        double offWatts = Math.max(0, watts - targets.edgeWatts(1, 0, nowSeconds))
                + Math.min(0, watts - targets.edgeWatts(-1, 0, nowSeconds));
        double off = Math.signum(target.watts) * offWatts / target.bandWatts;
        // A lean is no error, and a trim that learned it would take it back.
        boolean leans = TripHedge.of(survey, targets.lastSign()).firm()
                && Math.abs(survey.doubtfulWatts()[0]) > SteeringTuning.BAND_SHARE * target.bandWatts;
        boolean steady = !leans
                && Math.abs(off) < TRIM_STEADY_BANDS
                && Math.abs(survey.unreachable.heldWatts()) < target.bandWatts;
        bands += seconds * ((steady ? off / TRIM_LEARNING_SECONDS : 0) - bands / TRIM_FORGETTING_SECONDS);
        bands = Math.clamp(bands, -TRIM_MOST_BANDS, TRIM_MOST_BANDS);
        return Math.signum(target.watts) * bands * target.bandWatts;
    }
}
