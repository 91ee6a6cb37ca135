package tidewell.planner.steer;

import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;

/** Where power begins to be unasked: beyond all that was lately asked, and not only late to follow a fall. */
public final class UnaskedEdge {
    /** Plans go this share of the sold power beyond the band at most. The rest of the promised 3% is for their errors. */
    private static final double PLANNED_SHARE = 0.005;

    private UnaskedEdge() {}

    /** How far beyond what was lately asked a plan may take power. */
    public static double harmlessWatts(Survey survey, RecentTargets targets) {
        return targets.newest().bandWatts + PLANNED_SHARE * survey.soldWatts;
    }
}
