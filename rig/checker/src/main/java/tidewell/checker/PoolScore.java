package tidewell.checker;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.scenario.Target;

/**
 * How one pool's true power followed its targets. The warm-up is left out of every figure.
 *
 * @param verdicts one for each target, in order, those of the warm-up included
 * @param errorKwSeconds the integral of |power - target in force|
 * @param wantedKwSeconds the integral of |target in force|
 * @param overshoot the furthest beyond the corridor, away from zero, as a share of the target
 * @param unaskedShare the furthest beyond zero and the band of every recent target, as a share of the sold power. The
 *     warm-up counts too.
 * @param outsideSeconds the longest unbroken time outside the corridor
 * @param allOutsideSeconds all time outside the corridor, of {@code scoredSeconds}
 * @param lapses each unbroken time outside the corridor, those of the warm-up included
 * @param strayShare the furthest from the way down to zero after the last target, as a share of the sold power, or
 *     null if the samples end before the pool has come to rest
 */
public record PoolScore(
        List<Verdict> verdicts,
        double errorKwSeconds,
        double wantedKwSeconds,
        double overshoot,
        double unaskedShare,
        double outsideSeconds,
        double allOutsideSeconds,
        double scoredSeconds,
        List<Lapse> lapses,
        @Nullable Double strayShare) {

    /** In the scenario's time. */
    public record Lapse(long startMicros, long endMicros) {}

    /**
     * What power alone says of one target. It is {@code scored} unless it was due in the warm-up.
     *
     * @param offKw power less the target when they were closest, if it was not reached. Otherwise the furthest that
     *     power was above the corridor, or below it if negative.
     * @param leftSeconds when power was first outside the corridor while this target was in force, or NaN
     */
    public record Verdict(
            Target target,
            double bandKw,
            boolean scored,
            boolean reached,
            double leftSeconds,
            boolean impossible,
            boolean metWhenDue,
            double offKw) {
        public boolean inCorridor() {
            return Double.isNaN(leftSeconds);
        }

        public boolean delivered(boolean accepted) {
            return accepted && reached && inCorridor();
        }

        public boolean plainlyMissed() {
            return !reached && !(Math.abs(offKw) <= Rules.PLAIN_MISS_BANDS * bandKw);
        }

        /** {@code warned} means that a notice for its epoch arrived within the deadline. */
        public boolean silentMiss(boolean accepted, boolean warned) {
            return scored && accepted && !reached && !warned;
        }
    }

    /** Judges one pool's targets, of which there is at least one, in time order. */
    public static PoolScore judge(double soldKw, List<Target> targets, PowerTrace power) {
        return judge(soldKw, Rules.DEADLINE_SECONDS * 1000, targets, power);
    }

    /** The same for a pool with a deadline of its own. */
    public static PoolScore judge(double soldKw, int deadlineMillis, List<Target> targets, PowerTrace power) {
        return judge(soldKw, deadlineMillis, targets, new double[targets.size()], power);
    }

    /** The same with an energy schedule: for each target, the power that is owed on top of it. */
    public static PoolScore judge(
            double soldKw, int deadlineMillis, List<Target> targets, double[] scheduledKw, PowerTrace power) {
        return new PowerJudge(soldKw, deadlineMillis, targets, scheduledKw, power).judge();
    }
}
