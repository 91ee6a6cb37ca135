package tidewell.planner.steer;

import tidewell.planner.survey.SteeringTuning;
import tidewell.planner.survey.Survey;

/**
 * How far the aim leans toward covering silent units that may have tripped. Power stays in the band if they have not. See
 * journal/decisions/holds-and-trips.md.
 *
 * @param firm whether steering gives up its slack behind the aim
 */
record TripHedge(double mostBands, boolean firm) {
    private static final double USUAL_BANDS = 0.45;
    private static final double AFTER_A_TRIP_BANDS = 0.75;

    /** With more than this in doubt no aim suits both a trip and a failed link, and the forecast is at its worst. */
    private static final double HOPELESS_BANDS = 4;

    /** Only prompt meters can prove a target with power that near the edge of its band. */
    static TripHedge of(Survey survey, int sign) {
        boolean firm = survey.unreachable.tripRecord.hasAny(survey.nowSeconds())
                && TierDuties.areWellHeard(survey.movableTiers(), sign);
        return new TripHedge(firm || survey.unreachable.hasTrippedLately() ? AFTER_A_TRIP_BANDS : USUAL_BANDS, firm);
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
