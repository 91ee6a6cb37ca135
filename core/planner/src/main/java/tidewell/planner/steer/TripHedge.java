package tidewell.planner.steer;

import static tidewell.planner.tuning.MarginTuning.HOPELESS_BANDS;
import static tidewell.planner.tuning.MarginTuning.LEAN_AFTER_A_TRIP_BANDS;
import static tidewell.planner.tuning.MarginTuning.USUAL_LEAN_BANDS;

import tidewell.planner.survey.Survey;
import tidewell.planner.tuning.SteeringRule;
import tidewell.planner.tuning.SteeringTuning;

/**
 * How far the aim leans toward covering silent units that may have tripped. Power stays in the band if they have not. See
 * journal/decisions/holds-and-trips.md.
 *
 * @param firm whether steering gives up its slack behind the aim
 */
record TripHedge(double mostBands, boolean firm) {

    /** Only prompt meters can prove a target with power that near the edge of its band. */
    static TripHedge of(Survey survey, int sign) {
        if (!survey.follows(SteeringRule.TRIP_HEDGE)) {
            return new TripHedge(0, false);
        }
        boolean firm = survey.unreachable.tripRecord.hasAny(survey.nowSeconds())
                && TierDuties.areWellHeard(survey.movableTiers(), sign);
        return new TripHedge(
                firm || survey.unreachable.hasTrippedLately() ? LEAN_AFTER_A_TRIP_BANDS : USUAL_LEAN_BANDS, firm);
    }

    /** Halfway between the power with and without what may have tripped, as long as that can keep both in the band. */
    double aimBands(double doubtBands) {
        double hopefulBands = Math.clamp(HOPELESS_BANDS - Math.abs(doubtBands), 0, mostBands);
        return Math.clamp(doubtBands / 2, -hopefulBands, hopefulBands);
    }

    /** How much further than that aim the edge behind it moves. */
    double firmBands(double aimBands) {
        return firm ? SteeringTuning.BAND_SHARE * aimBands / mostBands : 0;
    }
}
