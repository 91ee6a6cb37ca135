package tidewell.planner.steer;

import static tidewell.planner.tuning.MarginTuning.LOST_INVERTERS_SHARE;

import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;
import tidewell.planner.tuning.SteeringRule;

/** Makes room for inverters that their agents lost under load, which may go on whatever they are told. */
public final class LostInverters {

    private LostInverters() {}

    /** Returns what to add to the forecast. Other units come down to zero for it, but none turns against them. */
    public static double watts(Survey survey, RecentTargets targets) {
        if (!survey.follows(SteeringRule.LOST_INVERTERS)) {
            return 0;
        }
        int sign = targets.lastSign();
        RecentTargets.Target target = targets.newest();
        double harmlessWatts = target.bandWatts + LOST_INVERTERS_SHARE * survey.soldWatts;
        return sign * Math.min(survey.goingOnWatts(sign, harmlessWatts), Math.abs(target.watts));
    }
}
