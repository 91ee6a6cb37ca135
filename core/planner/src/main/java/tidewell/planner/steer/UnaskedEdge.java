package tidewell.planner.steer;

import static tidewell.planner.tuning.BoundTuning.PLANNED_UNASKED_SHARE;

import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;

/** Where power begins to be unasked: beyond all that was lately asked, and not only late to follow a fall. */
public final class UnaskedEdge {

    private UnaskedEdge() {}

    /** How far beyond what was lately asked a plan may take power. */
    public static double harmlessWatts(Survey survey, RecentTargets targets) {
        return targets.newest().bandWatts + PLANNED_UNASKED_SHARE * survey.soldWatts;
    }
}
