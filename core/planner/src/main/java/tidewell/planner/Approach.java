package tidewell.planner;

import java.util.OptionalDouble;
import tidewell.planner.control.Targets;

/** How near the estimate of the pool's power comes to one target, from when it is due until its deadline. */
final class Approach {
    /** Power that goes unobserved for longer may have been to a target and back. */
    private static final int LONGEST_UNSEEN_MILLIS = 1_500;

    /** A loss just before the target was due takes this long to show. For that time hindsight replaces the estimate. */
    private static final int HINDSIGHT_MILLIS = 1_250;

    /** The lowest and the highest of some power. */
    private record Range(double lowWatts, double highWatts) {
        static final Range EMPTY = new Range(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);

        Range with(double watts) {
            return with(new Range(watts, watts));
        }

        Range with(Range other) {
            return new Range(Math.min(lowWatts, other.lowWatts), Math.max(highWatts, other.highWatts));
        }

        boolean isEmpty() {
            return lowWatts > highWatts;
        }
    }

    /** One estimate after the hindsight: up to now, and from now by the newest forecast. */
    private final class Path {
        Range past = Range.EMPTY;
        Range ahead = Range.EMPTY;

        void see(long nowMillis, double[] watts) {
            past = nowMillis < hindsightEndMillis ? past : past.with(watts[0]);
            ahead = Range.EMPTY;
            for (int step = 0; step < watts.length; step++) {
                long atMillis = nowMillis + (long) step * Aggregate.FORECAST_STEP_MILLIS;
                boolean counts = atMillis >= hindsightEndMillis || step == watts.length - 1;
                ahead = counts && atMillis <= deadlineMillis ? ahead.with(watts[step]) : ahead;
            }
        }
    }

    /** As it was first aimed at. A later aim of its epoch is a step of the ramp down, or a change of the award. */
    final Targets.Target target;

    final long dueMillis;
    final long deadlineMillis;

    private final long hindsightEndMillis;
    private final Path withSilent = new Path();
    private final Path withoutSilent = new Path();
    private Range seen = Range.EMPTY;

    /** By the energy counters: of the hindsight, or of all its time if it was not seen throughout. */
    private Range counted = Range.EMPTY;

    /** What the estimate, less its own doubt, shows power to have come down to and up to. Low may be above high. */
    private Range sure = Range.EMPTY;

    private long seenMillis;
    private boolean missed;
    private boolean doubted;

    Approach(Targets.Target target) {
        this.target = target;
        dueMillis = seenMillis = Math.round(target.dueSeconds * 1e3);
        deadlineMillis = Math.round(target.deadlineSeconds * 1e3);
        hindsightEndMillis = dueMillis + Math.min(HINDSIGHT_MILLIS, (deadlineMillis - dueMillis) / 3);
    }

    void see(long nowMillis, Estimate estimate, double doubtWatts) {
        boolean broken = Math.min(nowMillis, deadlineMillis) > seenMillis + LONGEST_UNSEEN_MILLIS;
        missed |= broken;
        if (nowMillis < deadlineMillis) {
            seenMillis = Math.max(seenMillis, nowMillis);
            seen = seen.with(estimate.watts()[0]);
            withSilent.see(nowMillis, estimate.watts());
            withoutSilent.see(nowMillis, estimate.withoutSilentWatts());
            double watts = estimate.watts()[0];
            sure = nowMillis < hindsightEndMillis ? sure : sure.with(new Range(watts + doubtWatts, watts - doubtWatts));
            doubted |= doubtWatts > 0;
        } else if (broken) {
            withSilent.ahead = withoutSilent.ahead = Range.EMPTY;
        }
    }

    /** What it has of this time stays once proofs no longer reach back to it. */
    void count(Proof proof) {
        Proof.Extremes watts = proof.counted(dueMillis, wasSeenThroughout() ? hindsightEndMillis : deadlineMillis);
        var range = new Range(watts.lowWatts(), watts.highWatts());
        counted = proof.reachesBackTo(dueMillis) && !range.isEmpty() ? range : counted.with(range);
    }

    boolean wasSeenThroughout() {
        return !missed && !seen.isEmpty();
    }

    /** How far the estimate has stayed from the target so far, signed like what is missing. It is 0 if none was seen. */
    double stayedWatts() {
        return gapWatts(seen).orElse(0);
    }

    /** How far power stays from it by the deadline. It is empty if nothing is known of that time. */
    OptionalDouble gapWatts(boolean withSilentUnits) {
        Path path = withSilentUnits ? withSilent : withoutSilent;
        return gapWatts(counted.with(path.past).with(path.ahead));
    }

    /** How far it may stay by the estimate's {@link OwnDoubt}, or 0 if that has none. */
    double doubtedGapWatts() {
        return doubted && !sure.equals(Range.EMPTY)
                ? Sizes.larger(Math.max(0, target.watts - sure.highWatts), Math.min(0, target.watts - sure.lowWatts))
                : 0;
    }

    /** The same by hindsight alone, or 0. */
    double countedGapWatts(Proof proof) {
        Proof.Extremes watts = proof.counted(dueMillis, deadlineMillis);
        return gapWatts(counted.with(new Range(watts.lowWatts(), watts.highWatts())))
                .orElse(0);
    }

    private OptionalDouble gapWatts(Range range) {
        return range.isEmpty()
                ? OptionalDouble.empty()
                : OptionalDouble.of(target.watts - Math.clamp(target.watts, range.lowWatts, range.highWatts));
    }
}
