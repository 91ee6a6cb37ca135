package tidewell.planner.verdict;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalDouble;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.Proof;
import tidewell.planner.model.ShortfallSize;

/**
 * The estimate of the last seconds, set right by what the energy counters have shown of them since. Steering keeps the
 * estimate on the target also while it is wrong, so a small pool needs this second witness.
 */
final class HindsightEstimate {
    /** Most units have reported by then. In newer counts they stand where they last did, and so trail every move. */
    static final int REPORTED_MILLIS = 1_600;

    /** Counts are averaged over so long before and after an instant, so that their noise does not reach a target. */
    private static final int AVERAGED_MILLIS = 500;

    /** What is left of the estimate's doubt, until the deadline. Later only evidence is news. */
    private static final double DOUBT_SHARE = 0.6;

    /** No proof reaches further back. */
    private static final int KEPT_MILLIS = 16_000;

    private record Sample(long millis, double watts, double doubtWatts) {}

    private final Deque<Sample> past = new ArrayDeque<>();

    void see(long nowMillis, Estimate estimate) {
        past.addLast(new Sample(nowMillis, estimate.watts()[0], estimate.doubtWatts()));
        while (past.getFirst().millis < nowMillis - KEPT_MILLIS) {
            past.removeFirst();
        }
    }

    /** How far power may stay from the target, signed like what is missing. It is empty if that is not known. */
    OptionalDouble gapWatts(TargetApproach approach, long nowMillis, Estimate estimate, Proof proof) {
        if (!approach.wasSeenThroughout() || !proof.reachesBackTo(approach.dueMillis)) {
            return OptionalDouble.empty();
        }
        List<Sample> errors = errors(approach.dueMillis, proof);
        List<Sample> path = path(approach, nowMillis, estimate);
        if (errors.isEmpty() || path.isEmpty()) {
            return OptionalDouble.empty();
        }
        // Prompt meters may have mended the older error already, and then the newest counts do not trail.
        double olderWatts = gapWatts(approach, nowMillis, path, errors, nowMillis - REPORTED_MILLIS);
        double newestWatts = gapWatts(approach, nowMillis, path, errors, nowMillis - AVERAGED_MILLIS);
        return OptionalDouble.of(Math.abs(olderWatts) < Math.abs(newestWatts) ? olderWatts : newestWatts);
    }

    /** The error at {@code untilMillis} is taken to last. */
    private static double gapWatts(
            TargetApproach approach, long nowMillis, List<Sample> path, List<Sample> errors, long untilMillis) {
        double highWatts = Double.NEGATIVE_INFINITY;
        double lowWatts = Double.POSITIVE_INFINITY;
        var error = new MovingMean(errors);
        for (Sample sample : path) {
            double watts = sample.watts + error.wattsAround(Math.min(sample.millis, untilMillis));
            double doubtWatts =
                    nowMillis < approach.deadlineMillis ? DOUBT_SHARE * approach.doubtOf(sample.doubtWatts) : 0;
            highWatts = Math.max(highWatts, watts - doubtWatts);
            lowWatts = Math.min(lowWatts, watts + doubtWatts);
        }
        double targetWatts = approach.target.watts;
        return ShortfallSize.larger(Math.max(0, targetWatts - highWatts), Math.min(0, targetWatts - lowWatts));
    }

    /** The mean of the samples around an instant that moves on. They are in the order of time. */
    private static final class MovingMean {
        private final List<Sample> samples;
        private int from;
        private int to;
        private double sumWatts;

        MovingMean(List<Sample> samples) {
            this.samples = samples;
        }

        /** 0 if there is none. */
        double wattsAround(long millis) {
            for (; to < samples.size() && samples.get(to).millis <= millis + AVERAGED_MILLIS; to++) {
                sumWatts += samples.get(to).watts;
            }
            for (; from < to && samples.get(from).millis < millis - AVERAGED_MILLIS; from++) {
                sumWatts -= samples.get(from).watts;
            }
            return from == to ? 0 : sumWatts / (to - from);
        }
    }

    /** How much more the counters show than was estimated. */
    private List<Sample> errors(long sinceMillis, Proof proof) {
        var errors = new ArrayList<Sample>();
        for (Sample sample : past) {
            double watts = sample.millis < sinceMillis ? Double.NaN : proof.countedAt(sample.millis) - sample.watts;
            if (Double.isFinite(watts)) {
                errors.add(new Sample(sample.millis, watts, 0));
            }
        }
        return errors;
    }

    private List<Sample> path(TargetApproach approach, long nowMillis, Estimate estimate) {
        var path = new ArrayList<Sample>();
        for (Sample sample : past) {
            if (approach.counts(sample.millis)) {
                path.add(sample);
            }
        }
        for (int step = 1; step < estimate.watts().length; step++) {
            long millis = nowMillis + (long) step * Aggregate.FORECAST_STEP_MILLIS;
            if (approach.counts(millis)) {
                path.add(new Sample(millis, estimate.watts()[step], estimate.doubtWatts()));
            }
        }
        return path;
    }
}
