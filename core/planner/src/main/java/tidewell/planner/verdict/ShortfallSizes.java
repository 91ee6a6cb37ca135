package tidewell.planner.verdict;

import tidewell.planner.model.Aggregate;
import tidewell.planner.model.Proof;
import tidewell.planner.model.ShortfallSize;

/** Puts an estimate of what is missing between what the readings, and else the units' ratings, leave possible. */
final class ShortfallSizes {
    /** A mean hides when in its span power moved, and so its peaks: by up to this share of its movement. */
    static final double SHAPE_ERROR = 0.1;
    /** Bounds that end longer ago than this say nothing of the present. */
    private static final int STALE_MILLIS = 2_000;

    /** A meter's lag that is not enrolled passes for a slow response, so power may have moved this long before the proof has it. */
    private static final int UNLISTED_LAG_MILLIS = 1_000;

    /** Commands that come late, just before those of the next target, give a pulse of up to twice this. No mean shows its height. */
    private static final int PULSE_FLANK_MILLIS = 500;

    /** A lesser pulse is within the noise of the bounds. */
    private static final int PULSE_BANDS = 3;

    private ShortfallSizes() {}

    /** Of what the target lacks at the newest instant that has bounds. */
    static ShortfallSize now(double estimateWatts, long nowMillis, Proof proof, TargetSupply supply) {
        long asOfMillis = proof.ticks() > 0 && proof.endMillis() > nowMillis - STALE_MILLIS
                ? Math.min(nowMillis, proof.endMillis())
                : nowMillis;
        Proof.Extremes possible = proof.possible(asOfMillis - Proof.TICK_MILLIS, asOfMillis);
        double targetWatts = supply.target().watts;
        return between(
                estimateWatts,
                targetWatts - rated(possible.highWatts(), supply),
                targetWatts - rated(possible.lowWatts(), supply),
                asOfMillis);
    }

    /**
     * Of how far power stays from the target, at its nearest by the deadline.
     *
     * @param limitsLast whether the limits that the units state can be taken to hold until then
     */
    static ShortfallSize byDeadline(
            double estimateWatts,
            long nowMillis,
            TargetApproach approach,
            Proof proof,
            TargetSupply supply,
            boolean limitsLast) {
        long readMillis = Math.min(approach.deadlineMillis, proof.endMillis());
        Proof.Extremes proved =
                proof.extremes(approach.dueMillis + UNLISTED_LAG_MILLIS - Proof.BLUR_MILLIS, readMillis);
        // Power may be lost between the last tick and the due time, so the next ticks count too, once there are any.
        // A proof that ends before that last tick lacks what happened since, and says nothing of the start.
        long startMillis = proof.endMillis() > approach.dueMillis - Proof.TICK_MILLIS
                ? Math.min(approach.dueMillis, proof.endMillis())
                : approach.dueMillis;
        Proof.Extremes start = proof.possible(
                startMillis - Proof.TICK_MILLIS,
                Math.clamp(proof.endMillis(), startMillis, startMillis + Proof.TICK_MILLIS + UNLISTED_LAG_MILLIS));
        // It may likewise come between the last tick and the deadline.
        long endMillis =
                Math.min(approach.deadlineMillis + Proof.TICK_MILLIS - 1 + UNLISTED_LAG_MILLIS, proof.endMillis());
        Proof.Extremes possible = proof.possible(approach.dueMillis - Proof.TICK_MILLIS, endMillis);
        double hiddenWatts = SHAPE_ERROR * Math.max(0, proved.highWatts() - proved.lowWatts());
        double highWatts = possible.highWatts() + hiddenWatts;
        double lowWatts = possible.lowWatts() - hiddenWatts;
        if (readMillis < approach.deadlineMillis) {
            Aggregate sums = supply.sums();
            highWatts = limitsLast ? Math.max(highWatts, sums.up().statedWatts()) : Double.POSITIVE_INFINITY;
            lowWatts = limitsLast ? Math.min(lowWatts, -sums.down().statedWatts()) : Double.NEGATIVE_INFINITY;
        }
        double targetWatts = approach.target.watts;
        if (approach.wasFleeting() || (approach.wasReplaced() && hasPulse(approach, proof, endMillis))) {
            highWatts = Math.max(highWatts, targetWatts);
            lowWatts = Math.min(lowWatts, targetWatts);
        }
        return between(
                estimateWatts,
                gapWatts(
                        targetWatts,
                        rated(Math.min(proved.lowWatts(), start.highWatts()), supply),
                        rated(highWatts, supply)),
                gapWatts(
                        targetWatts,
                        rated(lowWatts, supply),
                        rated(Math.max(proved.highWatts(), start.lowWatts()), supply)),
                nowMillis);
    }

    /** Whether the bound that is nearest to the target went toward it and came straight back. */
    private static boolean hasPulse(TargetApproach approach, Proof proof, long endMillis) {
        double targetWatts = approach.target.watts;
        long fromMillis = Math.max(approach.dueMillis, proof.startMillis());
        for (long atMillis = fromMillis; atMillis <= endMillis; atMillis += Proof.TICK_MILLIS) {
            double flankWatts = Math.min(
                    distanceWatts(targetWatts, proof, atMillis - PULSE_FLANK_MILLIS),
                    distanceWatts(targetWatts, proof, atMillis + PULSE_FLANK_MILLIS));
            if (flankWatts - distanceWatts(targetWatts, proof, atMillis) > PULSE_BANDS * approach.target.bandWatts) {
                return true;
            }
        }
        return false;
    }

    /** The least that power was from the target at the last tick until then. It is 0 if there is no such tick. */
    private static double distanceWatts(double targetWatts, Proof proof, long atMillis) {
        Proof.Extremes possible = proof.possible(atMillis - Proof.TICK_MILLIS + 1, atMillis);
        return Math.abs(gapWatts(targetWatts, possible.lowWatts(), possible.highWatts()));
    }

    /** From a target to power whose lowest and highest were these. */
    private static double gapWatts(double targetWatts, double lowWatts, double highWatts) {
        return Math.max(0, targetWatts - highWatts) - Math.max(0, lowWatts - targetWatts);
    }

    private static double rated(double watts, TargetSupply supply) {
        return Math.clamp(watts, (double) -supply.sums().down().ratedWatts(), (double)
                supply.sums().up().ratedWatts());
    }

    private static ShortfallSize between(double watts, double oneWatts, double otherWatts, long asOfMillis) {
        long leastWatts = Math.round(Math.min(oneWatts, otherWatts));
        long mostWatts = Math.round(Math.max(oneWatts, otherWatts));
        if (mostWatts - leastWatts > Aggregate.Side.UNKNOWN_RATED_WATTS / 2) {
            return ShortfallSize.unbounded(Math.round(watts));
        }
        return new ShortfallSize(
                Math.clamp(Math.round(watts), leastWatts, mostWatts), leastWatts, mostWatts, asOfMillis);
    }
}
