package tidewell.planner.control;

import static tidewell.planner.tuning.BoundTuning.HARMLESS_SHARE;
import static tidewell.planner.tuning.BoundTuning.SMALL_TARGET_SHARE;
import static tidewell.planner.tuning.SteeringTuning.WELL_HEARD_SHARE;

import tidewell.planner.estimate.SentCommands;
import tidewell.planner.steer.LoadBounds;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.UnitTable;
import tidewell.planner.tuning.PoolSizes;

/**
 * Whether a pool's forecast is too unsure to bound its power. That is so while many of its units are out of reach or on
 * probation, unless it is large and its meters soon show each error. A small pool is also unsure just after holds have run out for
 * want of a revision, and a tiny one of any large load that is out of reach. See journal/decisions/power-if-heard.md.
 */
final class UnsettledPool {
    /** Late meters show within this time what became of a load that ran out. */
    private static final double UNSEEN_SECONDS = 3;

    /** So much of the sold power may come unasked. In a tiny pool one unit carries more. */
    private static final double UNASKED_SHARE = 0.03;

    private final Survey survey;
    private final LoadBounds bounds;
    private double lapsedSeconds = Double.NEGATIVE_INFINITY;
    private boolean holds;

    UnsettledPool(Survey survey, LoadBounds bounds) {
        this.survey = survey;
        this.bounds = bounds;
    }

    /** Follows the last survey. */
    void take(int shardsInPool, double targetWatts) {
        boolean small = survey.table.rows() * shardsInPool <= PoolSizes.LOSSES_ERR_TOGETHER;
        boolean tiny = survey.table.rows() * shardsInPool <= PoolSizes.TINY;
        if ((small && lapsedWatts() > HARMLESS_SHARE * survey.soldWatts)
                || (tiny && absentWatts() > UNASKED_SHARE * survey.soldWatts)) {
            lapsedSeconds = survey.nowSeconds();
        }
        // Under a small target the loads only cancel tails, and taking those off would bring the very power that is
        // feared.
        boolean loaded = Math.abs(targetWatts) > SMALL_TARGET_SHARE * survey.soldWatts;
        boolean unsure = bounds.isUnsure() && (small || movesLoadUnseen());
        holds = loaded && (unsure || (small && survey.nowSeconds() < lapsedSeconds + UNSEEN_SECONDS));
    }

    /** A kind's errors add up, however many units it has. A pool that is steered blind moves no load between its units. */
    private boolean movesLoadUnseen() {
        return !survey.unreachable.isBlind() && survey.promptShare() < WELL_HEARD_SHARE;
    }

    boolean holds() {
        return holds;
    }

    /** The loads that units out of reach may still have. */
    private double absentWatts() {
        double watts = 0;
        for (int i = 0; i < survey.unreachable.all.count(); i++) {
            SentCommands sent = survey.table.unit(survey.unreachable.all.get(i)).commands;
            watts += Math.max(sent.furthestWatts(1, survey.nowSeconds()), sent.furthestWatts(-1, survey.nowSeconds()));
        }
        return watts;
    }

    /** The loads of steered units that have just run out, or will before a command can reach them. */
    private double lapsedWatts() {
        double watts = 0;
        for (int slot = 0; slot < survey.table.rows(); slot++) {
            if (survey.table.is(slot, UnitTable.STEERED) && !survey.table.is(slot, UnitTable.LOADED)) {
                SentCommands sent = survey.table.unit(slot).commands;
                watts += Math.abs(sent.expectedWatts(survey.nowSeconds() - UNSEEN_SECONDS));
            }
        }
        return watts;
    }
}
