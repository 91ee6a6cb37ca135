package tidewell.planner.survey;

import tidewell.planner.estimate.LinkEstimate;

/**
 * Whether nearly all units are out of reach. No substitute could cover for them, and the fault may well be on our side,
 * so they are steered as if they heard.
 *
 * <p>Units report at different moments, so such a silence is noticed bit by bit, and ends bit by bit. Neither edge may
 * be taken for the loss of a part, or the rest would be moved to make up for power that is still there.
 */
final class BlindnessWatch {
    /** The pool is blind when the power within reach is less than this share of the power that is not. */
    private static final double SHARE_WITHIN_REACH = 0.25;

    /** Within this time some unit of a pool with working links is heard. */
    private static final double ROLL_CALL_SECONDS = 1.5 * LinkEstimate.REPORT_PERIOD_SECONDS;

    /** A silence is noticed within this time of a report being due. */
    private static final double NOTICED_SECONDS = 2;

    /** Within this many report periods every one of them is. */
    private static final double ROLL_CALL_PERIODS = 1.5;

    private boolean blind;
    private double beganSeconds;
    private double endsSeconds = Double.NEGATIVE_INFINITY;

    /** Takes the swing of the units within reach and out of it, the mean report period of the latter, and when any unit was last heard. */
    void judge(double withinWatts, double outWatts, double periodSeconds, double heardSeconds, double nowSeconds) {
        if (withinWatts < SHARE_WITHIN_REACH * outWatts || nowSeconds > heardSeconds + ROLL_CALL_SECONDS) {
            beganSeconds = blind ? beganSeconds : heardSeconds;
            endsSeconds = nowSeconds + ROLL_CALL_PERIODS * Math.max(LinkEstimate.REPORT_PERIOD_SECONDS, periodSeconds);
        }
        blind = nowSeconds < endsSeconds;
    }

    boolean isBlind() {
        return blind;
    }

    /** Whether a link that was last heard then was lost so long before the rest that it has a fault of its own. */
    boolean isOlderLoss(double heardSeconds, double periodSeconds) {
        return heardSeconds < beganSeconds - periodSeconds - NOTICED_SECONDS;
    }
}
