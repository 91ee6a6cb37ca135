package tidewell.planner.verdict;

import java.util.OptionalDouble;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.Proof;
import tidewell.planner.model.ShortfallSize;
import tidewell.planner.model.StrayPower;
import tidewell.planner.survey.RecentTargets;

/** How near the estimate of the pool's power comes to one target, from when it is due until its deadline. */
final class TargetApproach {
    /** Power that goes unobserved for longer may have been to a target and back. */
    private static final int LONGEST_UNSEEN_MILLIS = 1_500;

    /** A loss just before the target was due takes this long to show. For that time hindsight replaces the estimate. */
    private static final int HINDSIGHT_MILLIS = 1_250;
    /** Reports are dated by their arrival, and a forecast has steps. So the estimate is behind by at least this. */
    private static final int BEHIND_MILLIS = 100;
    /** No estimate is surer than this, for the errors that its units share. */
    private static final double LEAST_DOUBT_BANDS = 0.6;

    /** The quickest units' readings are so far apart. */
    private static final int UNREAD_MILLIS = 500;

    /** The lowest and the highest of an estimate, and what power has surely come down to and up to. Those two may cross. */
    private record Range(double lowWatts, double highWatts, double sureLowWatts, double sureHighWatts) {
        static final Range EMPTY = of(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0);

        static Range of(double lowWatts, double highWatts, double doubtWatts) {
            return new Range(lowWatts, highWatts, lowWatts + doubtWatts, highWatts - doubtWatts);
        }

        Range with(double watts, double doubtWatts, double leanWatts) {
            return with(new Range(
                    watts,
                    watts,
                    watts + doubtWatts + Math.max(0, leanWatts),
                    watts - doubtWatts + Math.min(0, leanWatts)));
        }

        Range with(Range other) {
            return new Range(
                    Math.min(lowWatts, other.lowWatts),
                    Math.max(highWatts, other.highWatts),
                    Math.min(sureLowWatts, other.sureLowWatts),
                    Math.max(sureHighWatts, other.sureHighWatts));
        }

        Range doubtedBy(StrayPower stray) {
            return new Range(lowWatts, highWatts, sureLowWatts + stray.upWatts(), sureHighWatts - stray.downWatts());
        }

        Range less(double watts) {
            return new Range(lowWatts - watts, highWatts - watts, sureLowWatts - watts, sureHighWatts - watts);
        }

        boolean isEmpty() {
            return lowWatts > highWatts;
        }
    }

    /** One estimate after the hindsight: up to now, and from now by the newest forecast. */
    private final class Path {
        Range past = Range.EMPTY;
        /** With the stray power of each moment, which may since have ended or have become a part of the forecast. */
        Range doubtedPast = Range.EMPTY;

        Range ahead = Range.EMPTY;

        void see(long nowMillis, double[] watts) {
            if (nowMillis >= hindsightEndMillis) {
                Range present = Range.EMPTY.with(watts[0], doubtWatts, leanWatts);
                past = past.with(present);
                doubtedPast = doubtedPast.with(present.doubtedBy(stray));
            }
            ahead = Range.EMPTY;
            for (int step = 0; step < watts.length; step++) {
                long atMillis = nowMillis + (long) step * Aggregate.FORECAST_STEP_MILLIS;
                boolean counts = atMillis >= hindsightEndMillis || step == watts.length - 1;
                ahead = counts && atMillis <= deadlineMillis + BEHIND_MILLIS
                        ? ahead.with(watts[step], doubtWatts, leanWatts)
                        : ahead;
            }
        }
    }

    /** As it was first aimed at. A later aim of its epoch is a step of the ramp down, or a change of the award. */
    final RecentTargets.Target target;

    final long dueMillis;
    final long deadlineMillis;

    /** {@link HindsightEstimate} has spoken of it. */
    boolean witnessed;

    private final long hindsightEndMillis;
    private final Path withSilent = new Path();
    private final Path withoutSilent = new Path();
    private Range seen = Range.EMPTY;
    /** By the energy counters: of the hindsight, or of all its time if it was not seen throughout. */
    private Range counted = Range.EMPTY;

    private double doubtWatts;
    private double leanWatts;
    private StrayPower stray = StrayPower.NONE;
    /** At the end of the time that hindsight stands in for. */
    private double earlyDoubtWatts;

    /** What units that had fallen silent by then were still counted with. */
    private double earlySilentWatts;

    private double seenWatts;
    private long seenMillis;
    private long firstSeenMillis = Long.MAX_VALUE;
    private boolean replaced;
    private boolean fleeting;
    private boolean missed;

    TargetApproach(RecentTargets.Target target) {
        this.target = target;
        dueMillis = seenMillis = Math.round(target.dueSeconds * 1e3);
        deadlineMillis = Math.round(target.deadlineSeconds * 1e3);
        hindsightEndMillis = dueMillis + Math.min(HINDSIGHT_MILLIS, (deadlineMillis - dueMillis) / 3);
    }

    void see(long nowMillis, Estimate estimate) {
        doubtWatts = doubtOf(estimate.doubtWatts());
        leanWatts = estimate.leanWatts();
        stray = nowMillis < deadlineMillis || !wasSeenThroughout() ? estimate.stray() : stray;
        if (nowMillis < hindsightEndMillis || !wasSeenThroughout()) {
            earlyDoubtWatts = doubtWatts;
            earlySilentWatts = estimate.watts()[0] - estimate.withoutSilentWatts()[0];
        }
        boolean broken = Math.min(nowMillis, deadlineMillis) > seenMillis + LONGEST_UNSEEN_MILLIS;
        missed |= broken;
        if (nowMillis < deadlineMillis) {
            seenMillis = Math.max(seenMillis, nowMillis);
            firstSeenMillis = Math.min(firstSeenMillis, nowMillis);
            seenWatts = estimate.watts()[0];
            seen = seen.with(seenWatts, doubtWatts, leanWatts);
            withSilent.see(nowMillis, estimate.watts());
            withoutSilent.see(nowMillis, estimate.withoutSilentWatts());
        } else if (broken) {
            withSilent.ahead = withoutSilent.ahead = Range.EMPTY;
        }
    }

    /** The next target has come. */
    void replaced() {
        fleeting = !seen.isEmpty() && seenMillis - firstSeenMillis < UNREAD_MILLIS;
        replaced = true;
    }

    boolean wasReplaced() {
        return replaced;
    }

    /** It was sought so briefly that quick units may have been there and back between two readings. */
    boolean wasFleeting() {
        return fleeting;
    }

    /** What it has of this time stays once proofs no longer reach back to it. */
    void count(Proof proof) {
        Proof.Extremes watts = proof.counted(dueMillis, wasSeenThroughout() ? hindsightEndMillis : deadlineMillis);
        var range = Range.of(watts.lowWatts(), watts.highWatts(), earlyDoubtWatts);
        counted = proof.reachesBackTo(dueMillis) && !range.isEmpty() ? range : counted.with(range);
    }

    double doubtOf(double estimatesWatts) {
        return Math.max(estimatesWatts, LEAST_DOUBT_BANDS * target.bandWatts);
    }

    /** Whether an estimate for this time can reach the target. */
    boolean counts(long atMillis) {
        return atMillis >= dueMillis && atMillis <= deadlineMillis + BEHIND_MILLIS;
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
        return gapWatts(range(withSilentUnits));
    }

    /** How far it may stay, if the estimate is wrong by all its doubt and stray power. Something must be known of that time. */
    double doubtedGapWatts(boolean withSilentUnits) {
        Path path = withSilentUnits ? withSilent : withoutSilent;
        Range others = counted.less(withSilentUnits ? 0 : earlySilentWatts).with(path.ahead);
        return ShortfallSize.larger(
                sureGapWatts(range(withSilentUnits).doubtedBy(stray)),
                sureGapWatts(others.doubtedBy(stray).with(path.doubtedPast)));
    }

    private double sureGapWatts(Range range) {
        return ShortfallSize.larger(
                Math.max(0, target.watts - range.sureHighWatts), Math.min(0, target.watts - range.sureLowWatts));
    }

    /** How far power stays from it if all stray power of one direction flows. Something must be known of that time. */
    double strayGapWatts() {
        Range range = range(true);
        return ShortfallSize.larger(
                gapWatts(range.less((double) stray.downWatts())).orElseThrow(),
                gapWatts(range.less((double) -stray.upWatts())).orElseThrow());
    }

    /** From where it ends, it goes on by what is left of the forecast's move. */
    private Range hindsight(Proof proof) {
        Proof.Extremes had = proof.counted(dueMillis, deadlineMillis);
        var range = Range.of(had.lowWatts(), had.highWatts(), 0);
        double endWatts = proof.counted(proof.endMillis(), proof.endMillis()).highWatts();
        return range.isEmpty() || proof.endMillis() >= deadlineMillis || Double.isInfinite(endWatts)
                ? range
                : range.with(withSilent.ahead.less(seenWatts - endWatts));
    }

    private Range range(boolean withSilentUnits) {
        Path path = withSilentUnits ? withSilent : withoutSilent;
        return counted.less(withSilentUnits ? 0 : earlySilentWatts)
                .with(path.past)
                .with(path.ahead);
    }

    /** Of a target that readings rule out. Any error makes power seem to come nearer, so this is by the witness that is furthest. */
    double widestGapWatts(Proof proof) {
        return ShortfallSize.larger(
                gapWatts(counted.with(hindsight(proof))).orElse(0),
                gapWatts(withSilent.past.with(withSilent.ahead)).orElse(0));
    }

    private OptionalDouble gapWatts(Range range) {
        return range.isEmpty()
                ? OptionalDouble.empty()
                : OptionalDouble.of(target.watts - Math.clamp(target.watts, range.lowWatts, range.highWatts));
    }
}
