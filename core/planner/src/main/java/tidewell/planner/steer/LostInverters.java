package tidewell.planner.steer;

import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;

/** Makes room for inverters that their agents lost under load, which may go on whatever they are told. */
public final class LostInverters {
    /** This share of the sold power may come beyond the band. The rest of the promised 3% is for the forecast's errors. */
    private static final double HARMLESS_SHARE = 0.015;

    private LostInverters() {}

    /** Returns what to add to the forecast. Other units come down to zero for it, but none turns against them. */
    public static double watts(Survey survey, RecentTargets targets) {
        int sign = targets.lastSign();
        RecentTargets.Target target = targets.newest();
        double harmlessWatts = target.bandWatts + HARMLESS_SHARE * survey.soldWatts;
        return sign * Math.min(survey.goingOnWatts(sign, harmlessWatts), Math.abs(target.watts));
    }
}
