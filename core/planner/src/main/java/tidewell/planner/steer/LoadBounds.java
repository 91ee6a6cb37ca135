package tidewell.planner.steer;

import static tidewell.planner.tuning.BoundTuning.FALLING_SHARE;
import static tidewell.planner.tuning.BoundTuning.LEAST_OPPOSED_SHARE;
import static tidewell.planner.tuning.BoundTuning.LEAVING_SHARE;
import static tidewell.planner.tuning.BoundTuning.MEAN_HOLD_SECONDS;
import static tidewell.planner.tuning.BoundTuning.MOST_OPPOSED_SHARE;
import static tidewell.planner.tuning.BoundTuning.OPPOSED_SHARE_PER_UNIT;
import static tidewell.planner.tuning.BoundTuning.OVERDRIVE;
import static tidewell.planner.tuning.BoundTuning.PROMPT_OPPOSED_SHARE;
import static tidewell.planner.tuning.BoundTuning.RINGING_SHARE;
import static tidewell.planner.tuning.BoundTuning.SMALL_SHARDS_TAIL_SHARE;
import static tidewell.planner.tuning.BoundTuning.SMALL_SHARDS_TAIL_STEP;
import static tidewell.planner.tuning.BoundTuning.TAIL_SHARE;
import static tidewell.planner.tuning.BoundTuning.TAIL_SHARE_PER_UNIT;
import static tidewell.planner.tuning.BoundTuning.TAIL_STEP;
import static tidewell.planner.tuning.BoundTuning.UNSURE_SHARE;
import static tidewell.planner.tuning.BoundTuning.WAKING_SECONDS;

import java.util.List;
import java.util.function.IntToDoubleFunction;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.planner.survey.UnitTable;
import tidewell.planner.tuning.PoolSizes;
import tidewell.planner.tuning.SteeringRule;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;

/**
 * The most load that the steered units may have either way. Any revision is the last if the majority is lost after it, and
 * power can then stray by all the load that no target asks for. See journal/decisions/a-bound-on-opposed-loads.md.
 */
public final class LoadBounds {

    /** More than any pool has. It is finite, since tiers get shares of it. */
    private static final double UNBOUNDED_WATTS = 1e12;

    /** The bound in one direction. All are positive. */
    private static final class Side {
        double mostWatts;
        double loadedWatts;
        /** What the revision in hand may still add. */
        double leftWatts;

        double freeWatts() {
            return Math.max(0, mostWatts - loadedWatts);
        }
    }

    private final Survey survey;
    private final RecentTargets targets;
    private final Side up = new Side();
    private final Side down = new Side();
    private double soldWatts = 1;
    private int shardsInPool = 1;
    private boolean beingSplit;
    private double standingShare;
    private double takenSeconds;
    private double wokenSeconds = Double.NEGATIVE_INFINITY;

    public LoadBounds(Survey survey, RecentTargets targets) {
        this.survey = survey;
        this.targets = targets;
    }

    public void settings(PoolSettings settings) {
        soldWatts = (double) Math.max(1, settings.getSoldW());
        shardsInPool = Shards.slotsOf(settings).getModulus();
        beingSplit = !Shards.heirsOf(settings).isEmpty();
    }

    /** Sets them by the last survey, and to no more than a ceiling for each sign. */
    public void take(IntToDoubleFunction ceilingWatts) {
        List<Tier> tiers = survey.usedTiers();
        boolean unsure = isUnsure();
        if (survey.wakesUnforeseen()) {
            wokenSeconds = survey.nowSeconds() + WAKING_SECONDS;
        }
        boolean waking = survey.nowSeconds() < wokenSeconds;
        double fallenShare = standingShare - FALLING_SHARE * Math.max(0, survey.nowSeconds() - takenSeconds);
        standingShare = Math.max(
                beingSplit || unsure || waking ? LEAST_OPPOSED_SHARE : allowedShare(),
                Math.min(fallenShare, Tier.opposedWatts(tiers) / soldWatts));
        takenSeconds = survey.nowSeconds();
        // Units that ring would swing past the target, if their load came off in one step.
        double ringingWatts =
                RingingOvershoot.of(survey, targets).bandsAt(survey.nowSeconds()) * targets.newest().bandWatts;
        for (int sign = -1; sign <= 1; sign += 2) {
            side(sign).loadedWatts = Tier.loadedWatts(tiers, sign);
            side(sign).mostWatts = standingShare * soldWatts
                    + (unsure || isLeaving() ? 0 : cancellingWatts(sign))
                    + Math.max(0, -sign * ringingWatts)
                    + (survey.follows(SteeringRule.LOAD_BOUND) ? askedWatts(sign) : UNBOUNDED_WATTS);
            side(sign).mostWatts = Math.min(side(sign).mostWatts, ceilingWatts.applyAsDouble(sign));
        }
    }

    /** Power that has far to fall needs no overdrive, and a load that is left for a later revision to take off may stay. */
    private double askedWatts(int sign) {
        double watts = Math.max(0, sign * (targets.newest().watts - survey.rest.watts()));
        return sign * (survey.watts()[0] - survey.rest.watts()) > OVERDRIVE * watts ? watts : OVERDRIVE * watts;
    }

    /** A log that has handed its share on is released at any moment, and a load would then outlast what it cancels. */
    private boolean isLeaving() {
        return beingSplit && Math.abs(targets.newest().watts) < LEAVING_SHARE * soldWatts;
    }

    private double allowedShare() {
        double unreadWatts =
                Tier.sum(survey.usedTiers(), tier -> tier.kind == Tier.Kind.FREE ? 0 : Math.abs(tier.loadWatts()));
        return Math.clamp(
                OPPOSED_SHARE_PER_UNIT * (sureUnits() - PoolSizes.SMALL),
                LEAST_OPPOSED_SHARE,
                Math.min(
                        MOST_OPPOSED_SHARE,
                        (quickUnitsRing() ? LEAST_OPPOSED_SHARE : PROMPT_OPPOSED_SHARE) + unreadWatts / soldWatts));
    }

    private double sureUnits() {
        return Tier.sum(survey.usedTiers(), tier -> tier.kind == Tier.Kind.PROBATION ? 0 : tier.count);
    }

    /** Whether many units are out of reach or on probation. One that has long been silent, or has left, has no load to be unsure of. */
    public boolean isUnsure() {
        double units = Tier.sum(survey.usedTiers(), tier -> tier.count) - sureUnits();
        for (int i = 0; i < survey.unreachable.all.count(); i++) {
            int slot = survey.unreachable.all.get(i);
            boolean gone =
                    survey.unreachable.isAtRest(slot) || survey.table.is(slot, UnitTable.SPENT | UnitTable.RETIRED);
            units += gone ? 0 : 1;
        }
        return survey.unreachable.isBlind() || units > UNSURE_SHARE * (units + sureUnits());
    }

    /** They would swing past a load that cancels others. */
    private boolean quickUnitsRing() {
        return Tier.sum(survey.movableTiers(), tier -> tier.pull() * (tier.overshootShare() - RINGING_SHARE)) > 0;
    }

    /** The load in the direction of the sign that may cancel power which is yet to die away. */
    double cancellingWatts(int sign) {
        int tailStep = isSmallShard() ? SMALL_SHARDS_TAIL_STEP : TAIL_STEP;
        double tailWatts =
                survey.watts()[tailStep] - survey.rest.watts() - Tier.sum(survey.usedTiers(), Tier::loadWatts);
        // Units that ring are at zero far sooner than their lag says.
        double outlastingWatts = RingingOvershoot.of(survey, targets).strong()
                ? 0
                : Tier.sum(
                        survey.movableTiers(),
                        tier -> tier.kind == Tier.Kind.FREE
                                ? (tier.meteredWatts - tier.levelWatts) * (1 - tier.shareAfter(MEAN_HOLD_SECONDS))
                                : 0);
        return Math.min(
                Math.clamp(-sign * tailWatts, 0, mostTailWatts(sign)) + Math.max(0, -sign * outlastingWatts),
                TAIL_SHARE_PER_UNIT * survey.table.rows() * soldWatts);
    }

    /** Homes that ring swing past zero unseen. In a small pool no load may stand against others, so that counts as some. */
    private double mostTailWatts(int sign) {
        if (shardsInPool * survey.table.rows() > PoolSizes.SMALL) {
            return (isSmallShard() ? SMALL_SHARDS_TAIL_SHARE : TAIL_SHARE) * soldWatts;
        }
        double swingWatts =
                Tier.sum(survey.movableTiers(), tier -> tier.overshootWatts(Math.max(0, sign * tier.unreadWatts())));
        return Math.max(0, TAIL_SHARE * soldWatts - swingWatts);
    }

    private boolean isSmallShard() {
        return survey.table.rows() <= PoolSizes.SMALL && shardsInPool * survey.table.rows() > PoolSizes.SMALL;
    }

    private Side side(int sign) {
        return sign > 0 ? up : down;
    }

    /** What a tier may keep of its load in the direction of the sign. The slowest keep theirs, since a tail is hard to cancel. */
    public double keptWatts(Tier tier, int sign) {
        double loadedWatts = tier.side(sign).loadedWatts;
        if (side(sign).loadedWatts <= side(sign).mostWatts) {
            return loadedWatts;
        }
        double slowerWatts = Tier.sum(
                survey.usedTiers(), other -> other.isDearerToStopThan(tier) ? other.side(sign).loadedWatts : 0);
        return Math.min(loadedWatts, Math.max(0, side(sign).mostWatts - slowerWatts));
    }

    /** Whether more must come off in the direction of the sign than may stand against it. */
    public boolean isUrgent(int sign) {
        return side(sign).loadedWatts - side(sign).mostWatts > side(-sign).mostWatts;
    }

    /** A tier's part of a bound. Toward the target each may use all that is free, and {@link #furthestBands} bounds their sum. */
    public double mostWatts(Tier tier, int sign) {
        double share = sign == targets.lastSign() ? 1 : tier.pull() / Tier.sum(survey.movableTiers(), Tier::pull);
        return keptWatts(tier, sign) + share * side(sign).freeWatts();
    }

    /** The furthest that steering should move the tiers in the direction of the sign. */
    public double furthestBands(int sign) {
        return (sign * side(sign).mostWatts - Tier.sum(survey.usedTiers(), Tier::loadWatts))
                / targets.newest().bandWatts;
    }

    /** A revision is about to be split over the units. */
    public void begin() {
        up.leftWatts = up.freeWatts();
        down.leftWatts = down.freeWatts();
    }

    /** How far a unit with this goal may be moved in the direction of the sign. */
    public double roomWatts(double goalWatts, int sign) {
        return Math.max(0, -sign * goalWatts) + Math.max(0, side(sign).leftWatts);
    }

    public void moved(double fromWatts, double toWatts) {
        up.leftWatts -= Math.max(0, toWatts) - Math.max(0, fromWatts);
        down.leftWatts -= Math.max(0, -toWatts) - Math.max(0, -fromWatts);
    }
}
