package tidewell.planner.figures;

import java.util.DoubleSummaryStatistics;
import tidewell.planner.proof.Prover;
import tidewell.planner.survey.Headcount;

/**
 * The delivery that people are shown. The units' newest readings describe different times. While some units take over from
 * others, their sum is a power that the pool never had. While all move, it is one that the pool has left.
 *
 * @param gapWatts how far that sum is from any power that the estimate has lately had
 * @param lateWatts how far the units are believed to have moved on from {@code watts}
 */
public record LiveDelivery(double readWatts, double watts, double gapWatts, double lateWatts) {
    /** A late meter's lag, and its time between reports. */
    private static final double TRAILS_SECONDS = 8;

    private static final double SLACK_BANDS = 0.25;

    /** The estimate closes the gap, and is wrong about this share of it at most. */
    private static final double DOUBTED_SHARE = 0.6;

    /** That sum, brought to the nearest power that the pool has lately had, as far as the readings' ages explain the gap. */
    public static LiveDelivery of(Headcount count, Prover prover, double nowSeconds, double bandWatts) {
        double readWatts = count.readWatts();
        double slackWatts = SLACK_BANDS * bandWatts;
        if (Math.max(count.mayHaveRisenWatts(), count.mayHaveFallenWatts()) <= slackWatts) {
            return new LiveDelivery(readWatts, readWatts, 0, Math.abs(count.movedOnWatts()));
        }
        DoubleSummaryStatistics had = prover.countedLately(nowSeconds, TRAILS_SECONDS);
        double gapWatts = Math.clamp(
                Math.clamp(readWatts, had.getMin(), had.getMax()) - readWatts,
                -count.mayHaveFallenWatts(),
                count.mayHaveRisenWatts());
        double mendedWatts = gapWatts - Math.clamp(gapWatts, -slackWatts, slackWatts);
        return new LiveDelivery(
                readWatts, readWatts + mendedWatts, Math.abs(gapWatts), Math.abs(count.movedOnWatts() - mendedWatts));
    }

    /** For a test, in which lateness is the units' own, and is judged. */
    public LiveDelivery asRead() {
        return new LiveDelivery(readWatts, readWatts, gapWatts, 0);
    }

    public double doubtWatts() {
        return Math.max(DOUBTED_SHARE * gapWatts, lateWatts);
    }
}
