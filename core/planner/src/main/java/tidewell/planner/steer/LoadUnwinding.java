package tidewell.planner.steer;

import static tidewell.planner.survey.Forecast.STEPS;
import static tidewell.planner.survey.Forecast.STEP_SECONDS;
import static tidewell.planner.tuning.UnloadTuning.AMPLE_QUICK_UNITS;
import static tidewell.planner.tuning.UnloadTuning.BEARABLE_SHARE;
import static tidewell.planner.tuning.UnloadTuning.ENDING_SECONDS;
import static tidewell.planner.tuning.UnloadTuning.FEW_UNITS_HASTE;
import static tidewell.planner.tuning.UnloadTuning.LEAST_BANDS_PER_SECOND;
import static tidewell.planner.tuning.UnloadTuning.SETTLED_BANDS;
import static tidewell.planner.tuning.UnloadTuning.STANDING_SECONDS;
import static tidewell.planner.tuning.UnloadTuning.STANDING_SHARE;
import static tidewell.planner.tuning.UnloadTuning.UNWINDING_SECONDS;

import java.util.List;
import tidewell.planner.survey.Holds;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.planner.tuning.PoolSizes;
import tidewell.planner.tuning.SteeringRule;

/**
 * How fast loads that cancel each other come off. After a jump, quick units work against slow ones, which could not have
 * stopped in time. Both then ramp toward zero together. The error of a ramp grows with its speed, so the speed is even, and
 * just enough to be done in time. See journal/decisions/no-fighting.md.
 */
public final class LoadUnwinding {

    private double stoodWatts = Double.NaN;
    private double stoodSinceSeconds;
    private double opposedWatts;
    private double paceWattsPerSecond;
    private double wattsPerSecond;
    private int answerStep;

    public void follow(Survey survey, RecentTargets.Target target, double soldWatts) {
        opposedWatts = Math.max(0, Tier.opposedWatts(List.of(survey.tiers)) - BEARABLE_SHARE * soldWatts);
        if (!(Math.abs(target.watts - stoodWatts) <= STANDING_SHARE * soldWatts)) {
            stoodWatts = target.watts;
            stoodSinceSeconds = survey.nowSeconds();
        }
        double haste = haste(survey);
        paceWattsPerSecond =
                Math.clamp(paceWattsPerSecond, haste * opposedWatts / UNWINDING_SECONDS, opposedWatts / ENDING_SECONDS);
        boolean settled = Math.abs(survey.watts()[0] - target.watts) <= SETTLED_BANDS * target.bandWatts;
        wattsPerSecond = survey.follows(SteeringRule.UNWINDING)
                        && settled
                        && paceWattsPerSecond >= LEAST_BANDS_PER_SECOND * target.bandWatts
                ? paceWattsPerSecond
                : 0;
        List<Tier> movable = survey.movableTiers();
        answerStep = movable.isEmpty()
                ? STEPS
                : Math.clamp(Math.round(TierDrift.quickLagSeconds(movable) / STEP_SECONDS), 0, STEPS);
    }

    /** In a small log one unit's step is several bands, so the ramp is slower, by the square. */
    private double haste(Survey survey) {
        double haste = Math.min(1, Math.pow(survey.table.rows() / (double) PoolSizes.SMALL, 2));
        if (survey.nowSeconds() < stoodSinceSeconds + STANDING_SECONDS) {
            return haste;
        }
        double most = survey.table.rows() <= PoolSizes.RESTS_ON_QUICK_UNITS ? FEW_UNITS_HASTE : 1;
        return Math.clamp(Math.pow(survey.quickUnits() / AMPLE_QUICK_UNITS, 2), haste, most);
    }

    /** The share of each opposed load that comes off in a round. */
    public double share() {
        return wattsPerSecond * Holds.ROUND_SECONDS / Math.max(1, opposedWatts);
    }

    /** What the ramp keeps on its way on slow units. It is steady, so their readings correct its error as it goes. */
    double underWayWatts() {
        return wattsPerSecond * STEPS * STEP_SECONDS;
    }

    /**
     * A forecast, less what later rounds will make up for. It has the slow units' part of the ramp and not yet the quick
     * ones', so steering would otherwise run ahead of it, and call the slow units back.
     */
    double[] matched(double[] forecastWatts) {
        double[] watts = forecastWatts.clone();
        for (int step = answerStep + 1; step <= STEPS; step++) {
            double mostWatts = wattsPerSecond * (step - answerStep) * STEP_SECONDS;
            watts[step] += Math.clamp(watts[answerStep] - watts[step], -mostWatts, mostWatts);
        }
        return watts;
    }
}
