package tidewell.planner.steer;

import static tidewell.planner.tuning.BoundTuning.HARMLESS_SHARE;
import static tidewell.planner.tuning.BoundTuning.KNOWN_FACTOR;
import static tidewell.planner.tuning.BoundTuning.LEARNING_SECONDS;
import static tidewell.planner.tuning.BoundTuning.OVERDRIVE;
import static tidewell.planner.tuning.BoundTuning.SMALL_TARGET_SHARE;
import static tidewell.planner.tuning.BoundTuning.TAIL_STEP;
import static tidewell.planner.tuning.BoundTuning.TIMES_AT_LIMIT;
import static tidewell.planner.tuning.BoundTuning.TRADED_SHARE;
import static tidewell.planner.tuning.BoundTuning.WEAK_AFTER_LAGS;

import tidewell.planner.estimate.Lesson;
import tidewell.planner.survey.Commands;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.planner.survey.Totals;
import tidewell.planner.survey.UnreadPower;
import tidewell.planner.tuning.PoolSizes;
import tidewell.planner.tuning.SteeringRule;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;

/**
 * How far the sum of the setpoints may pass what is asked. Steering makes up for units that it takes for slow or weak by
 * asking for more, and all of that comes unasked if it is wrong about them. So may the {@link UnreadPower}. See
 * journal/decisions/overdrive.md.
 */
public final class OverdriveLimit {

    private static final Commands NONE = new Commands();

    private final Survey survey;
    private final RecentTargets targets;
    private final LoadBounds bounds;
    private int shardsInPool = 1;
    private double takenSeconds = Double.NaN;
    private double shownUpWatts;
    private double shownDownWatts;

    /** By how much the setpoints have long been beyond what they bring. */
    private double lostWatts;

    // All of these are of the last survey, and count in the direction of the target.
    private int sign = 1;
    private double setWatts;
    private double times;
    private double sumRoomWatts;
    private double worstRoomWatts;

    public OverdriveLimit(Survey survey, RecentTargets targets, LoadBounds bounds) {
        this.bounds = bounds;
        this.survey = survey;
        this.targets = targets;
    }

    public void settings(PoolSettings settings) {
        shardsInPool = Shards.slotsOf(settings).getModulus();
    }

    /** Follows the last survey. */
    public void take() {
        learn();
        sign = targets.lastSign();
        setWatts = sign * (survey.table.totals.watts(Totals.ALLOCATED) - lostWatts + survey.rest.watts())
                - dyingWatts()
                - againstWatts();
        double askedWatts = Math.max(0, sign * targets.edgeWatts(sign, 0, survey.nowSeconds()));
        double units = shardsInPool * Tier.sum(survey.usedTiers(), tier -> tier.count);
        boolean atLimit = targets.newestAim().atLimit();
        times = atLimit
                ? TIMES_AT_LIMIT
                : times(
                        units,
                        units > PoolSizes.TINY && isKnown(askedWatts) ? UnreadPower.unmeasuredShare(survey.table) : 1);
        double beyondWatts = atLimit ? 0 : times * (targets.newest().bandWatts + HARMLESS_SHARE * survey.soldWatts);
        sumRoomWatts =
                survey.follows(SteeringRule.SUM_BOUND) ? askedWatts + beyondWatts - setWatts : Double.POSITIVE_INFINITY;
        worstRoomWatts = worstRoomWatts(NONE);
    }

    /** A successor that knew only the present direction would make its first reversal with no overdrive. */
    public void recall(Lesson lesson) {
        double upShare = lesson.wide(shownUpWatts / survey.soldWatts);
        double downShare = lesson.wide(shownDownWatts / survey.soldWatts);
        if (lesson.isRead()) {
            shownUpWatts = upShare * survey.soldWatts;
            shownDownWatts = downShare * survey.soldWatts;
        }
    }

    /** A successor takes what it first finds to have lasted. */
    private void learn() {
        double seconds =
                Double.isNaN(takenSeconds) ? Double.POSITIVE_INFINITY : Math.min(1, survey.nowSeconds() - takenSeconds);
        takenSeconds = survey.nowSeconds();
        double readWatts = Tier.sum(survey.usedTiers(), tier -> tier.anchorWatts);
        double learned = -Math.expm1(-seconds / LEARNING_SECONDS);
        shownUpWatts += learned * Math.max(0, readWatts - shownUpWatts);
        shownDownWatts += learned * Math.max(0, -readWatts - shownDownWatts);
        double lagSeconds = Tier.sum(survey.movableTiers(), tier -> tier.swingWatts() * tier.lagSeconds())
                / Math.max(1, Tier.sum(survey.movableTiers(), Tier::swingWatts));
        double watts =
                survey.table.totals.watts(Totals.ALLOCATED) - Tier.sum(survey.usedTiers(), tier -> tier.levelWatts);
        lostWatts = Math.clamp(lostWatts, Math.min(0, watts), Math.max(0, watts));
        lostWatts += -Math.expm1(-seconds / (WEAK_AFTER_LAGS * Math.max(0.5, lagSeconds))) * (watts - lostWatts);
    }

    private boolean isKnown(double askedWatts) {
        double shownWatts = askedWatts < SMALL_TARGET_SHARE * survey.soldWatts
                ? Math.max(shownUpWatts, shownDownWatts)
                : sign > 0 ? shownUpWatts : shownDownWatts;
        return askedWatts <= KNOWN_FACTOR * shownWatts;
    }

    private double worstRoomWatts(Commands commands) {
        if (!survey.follows(SteeringRule.UNREAD_BOUND)) {
            return Double.POSITIVE_INFINITY;
        }
        double latelyWatts = targets.latelyWatts(sign, survey.nowSeconds());
        double unreadWatts = new UnreadPower(survey, sign, targets.newestAim().atLimit(), commands).watts();
        if (latelyWatts < SMALL_TARGET_SHARE * survey.soldWatts) {
            // Loads this small do little but cancel a tail, and what they may bring only shortens it.
            unreadWatts = Math.max(0, unreadWatts - Math.max(0, -sign * survey.watts()[TAIL_STEP]));
        }
        return Math.max(0, latelyWatts - unreadWatts) + times * UnaskedEdge.harmlessWatts(survey, targets) - setWatts;
    }

    /** The furthest that steering may move the tiers in the direction of the target. */
    public double furthestBands() {
        return sign * Math.min(sumRoomWatts, worstRoomWatts) / targets.newest().bandWatts;
    }

    /** How much load may pass between tiers, beside this move of their sum. Prompt meters show any trade in time. */
    public double tradedBands(double sumBands) {
        return TierDuties.areWellHeard(survey.movableTiers(), sign)
                ? Double.POSITIVE_INFINITY
                : TRADED_SHARE * Math.max(0, worstRoomWatts / targets.newest().bandWatts - sign * sumBands);
    }

    /** How far these commands, which change the sum of the setpoints by so much, would take it past its bound. */
    public double passedWatts(Commands commands, double changeWatts) {
        return sign * changeWatts - Math.min(sumRoomWatts, worstRoomWatts(commands));
    }

    /** By what share the setpoints may pass a target that is all that the pool has sold. */
    public static double harmlessShare(double bandShare, double units, double unmeasuredShare) {
        return Math.min(OVERDRIVE - 1, times(units, unmeasuredShare) * (bandShare + HARMLESS_SHARE));
    }

    /** Only errors in what was measured cancel over many units. */
    private static double times(double units, double unmeasuredShare) {
        return 1 + (1 - unmeasuredShare) * Math.max(0, units / PoolSizes.TINY - 1);
    }

    /** Power the other way, of units that have yet to stop. Load that cancels it adds nothing. */
    private double dyingWatts() {
        double dyingWatts = Tier.sum(
                survey.usedTiers(), tier -> Math.max(0, -sign * tier.meteredWatts - tier.side(-sign).loadedWatts));
        return Math.min(dyingWatts, bounds.cancellingWatts(sign));
    }

    /** The same of units that are out of reach. */
    private double againstWatts() {
        return Math.max(0, -sign * (survey.unreachable.heldWatts() + survey.unreachable.deafWatts()));
    }
}
