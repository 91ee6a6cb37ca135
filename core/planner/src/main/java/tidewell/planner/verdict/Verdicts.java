package tidewell.planner.verdict;

import static tidewell.planner.verdict.Corridor.PROVED_BAND_SHARE;

import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.function.Supplier;
import tidewell.planner.estimate.Kind;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.CorridorStanding;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.Proof;
import tidewell.planner.model.ShortfallSize;
import tidewell.planner.model.StrayPower;
import tidewell.planner.survey.RecentTargets;
import tidewell.protocol.Aim;
import tidewell.protocol.log.PoolSettings;

/**
 * Says of targets only what can be stood behind. One is met when readings alone prove it, and on track when the
 * {@link Estimate} reaches it. It sees only sums, so it serves one planner's units or all of a pool's shards alike. See
 * journal/decisions/on-track.md.
 */
public final class Verdicts {
    /** Most meters have spoken this long after a deadline. From then on a target can only be met, or be read to be off. */
    public static final int METERS_AWAITED_MILLIS = 8_000;

    static final String ON_TRACK = "it is not known yet whether the pool delivers: its meters are late";

    /** Even if it is wrong by all its doubt, the estimate must rule out a miss by this many bands. */
    private static final double PLAIN_MISS_BANDS = 1.5;

    /** Where {@link HindsightEstimate} must come near too, the estimate may leave this much room. */
    private static final double WITNESSED_MISS_BANDS = 1.75;

    /** That witness must come this near by the last call. Later it only has to rule out a plain miss. */
    private static final double COUNTED_MISS_BANDS = 1.25;

    /** The middle of a small pool's bounds can be over half a band from its power, so from here on a plain miss is possible. */
    private static final double LIKELY_MISS_BANDS = 0.9;

    /** Weak units pass for meters that read low. That widens only the far bound, and moves the middle past a target by up to this share. */
    private static final double LOW_METERS_SHARE = (1 / Kind.LEAST_METER_GAIN - 1) / 2;

    /** Such a pool's power may itself be this many bands past the target. */
    private static final double LEAST_BEYOND_BANDS = 0.4;

    /** With more nameplate silent than so many bands, the middle of the bounds says nothing. */
    private static final double MOST_UNHEARD_BANDS = 10;

    /** With more than so many, silent units that still deliver can by themselves put the middle a band off. */
    private static final double FEW_UNHEARD_BANDS = 2;

    /** An estimate that comes nearer than this many bands may be wrong, so the target is only unconfirmed. */
    private static final double SURELY_SHORT_BANDS = 2;

    /** Bounds that rule a target out must reach to this near its deadline. The forecast speaks for the rest. */
    private static final int UNREAD_MILLIS = 900;

    /** A tenth of the time before a deadline whose readings prove nothing. */
    private static final int SAME_DEADLINE_MILLIS = 50;

    /** A target is asked about for at most so long after its deadline. */
    private static final int REMEMBERED_MILLIS = 32_000;

    /** Twice the targets that the settings allow within one deadline. */
    private static final int MAX_REMEMBERED = 4_096;

    private static final String UNSURE = "units that have not shown their power could spoil the target";
    private static final String NOT_FOLLOWED = "this node has not followed the target";

    private final NavigableMap<Long, TargetApproach> approaches = new TreeMap<>();
    private final Corridor corridor = new Corridor();
    private final CorridorLapses lapses = new CorridorLapses(corridor);
    private final HindsightEstimate hindsight = new HindsightEstimate();
    private final UnrestJudge unrest = new UnrestJudge();
    private final BaselineDrift drift = new BaselineDrift();
    private PoolSettings settings = PoolSettings.getDefaultInstance();
    private long seenMillis = Long.MIN_VALUE;

    /** Every verdict allows for it. */
    public BaselineDrift drift() {
        return drift;
    }

    private Proof drifted(Proof proof, long fromMillis, long toMillis) {
        return drift.isEmpty() ? proof : proof.with(StrayPower.eitherWay(drift.doubtWatts(fromMillis, toMillis)));
    }

    private Estimate estimate(Aggregate sums, long nowMillis) {
        return new Estimate(
                drift.isEmpty()
                        ? sums
                        : sums.beside(
                                StrayPower.eitherWay(drift.doubtWatts(nowMillis - Proof.BLUR_MILLIS, nowMillis))));
    }

    /** As {@code Planner.aim}. */
    public void aim(PoolSettings pool, long epoch, Aim aim, long dueMillis) {
        settings = pool;
        approaches.tailMap(epoch, false).clear();
        if (!approaches.isEmpty() && approaches.lastKey() < epoch) {
            approaches.lastEntry().getValue().replaced();
        }
        approaches.putIfAbsent(epoch, new TargetApproach(corridor.aim(pool, epoch, aim, dueMillis)));
        while (approaches.size() > MAX_REMEMBERED
                || (approaches.firstKey() < epoch
                        && approaches.firstEntry().getValue().deadlineMillis + REMEMBERED_MILLIS < dueMillis)) {
            approaches.pollFirstEntry();
        }
    }

    /** As {@code Planner.withdrawAimsAfter}. */
    public void withdrawAimsAfter(long epoch) {
        approaches.tailMap(epoch, false).clear();
        corridor.withdrawAfter(epoch);
    }

    private void see(long nowMillis, Estimate estimate, Aggregate sums) {
        corridor.advanceTo(settings, nowMillis);
        if (nowMillis != seenMillis) {
            approaches.values().forEach(approach -> approach.see(nowMillis, estimate));
            hindsight.see(nowMillis, estimate);
        }
        seenMillis = nowMillis;
        lapses.see(nowMillis, estimate, new TargetSupply(corridor.newest(), sums, 0));
    }

    /**
     * As {@code Planner.standing}.
     *
     * @param sums with a forecast that begins now
     * @param absentUnits how many are silent or deaf, or 0 if that is not known
     */
    public CorridorStanding standing(PoolSettings pool, long nowMillis, Proof proof, Aggregate sums, int absentUnits) {
        settings = pool;
        if (corridor.isEmpty()) {
            return new CorridorStanding(CorridorStanding.NEVER, notFollowed(), false, false);
        }
        var estimate = estimate(sums, nowMillis);
        see(nowMillis, estimate, sums);
        return lapses.standing(
                nowMillis,
                drifted(proof, nowMillis - pool.getDeadlineMs() - pool.getPeriodMs(), nowMillis),
                estimate,
                new TargetSupply(corridor.newest(), sums, absentUnits));
    }

    /** As {@code Planner.unrest}. */
    public Optional<Outlook> unrest(PoolSettings pool, long nowMillis, Aggregate sums) {
        return unrest.outlook(pool, nowMillis, seenMillis, sums);
    }

    private static Outlook notFollowed() {
        return new Outlook.Unconfirmed(ShortfallSize.unbounded(0), NOT_FOLLOWED, false);
    }

    /** As {@code Planner.outlook}, from the same. */
    public Outlook outlook(
            long epoch, long nowMillis, boolean lastCall, Proof ofUnits, Aggregate sums, int absentUnits) {
        TargetApproach approach = approaches.get(epoch);
        if (approach == null) {
            return lastCall ? notFollowed() : new Outlook.Open();
        }
        Proof proof = drifted(ofUnits, approach.dueMillis, approach.deadlineMillis);
        var estimate = estimate(sums, nowMillis);
        see(nowMillis, estimate, sums);
        approach.count(proof);
        double unheardWatts = proof.unheardWatts(approach.dueMillis, readUpTo(approach.deadlineMillis, proof));
        return isProved(approach, ofUnits, approach.deadlineMillis)
                        && unheardWatts < Aggregate.Side.UNKNOWN_RATED_WATTS / 2.0
                ? new Outlook.Met(Math.round(unheardWatts))
                : new Case(
                                approach,
                                nowMillis,
                                lastCall,
                                proof,
                                estimate,
                                new TargetSupply(approach.target, sums, absentUnits))
                        .outlook();
    }

    /** Whether a target that is met was so by this time. The proof is taken only if that is clearly before its deadline. */
    public boolean wasMetBy(long epoch, long byMillis, Supplier<Proof> proof) {
        TargetApproach approach = approaches.get(epoch);
        return approach == null
                || byMillis >= approach.deadlineMillis - SAME_DEADLINE_MILLIS
                || isProved(approach, proof.get(), byMillis);
    }

    private boolean isProved(TargetApproach approach, Proof ofUnits, long byMillis) {
        RecentTargets.Target target = approach.target;
        for (BaselineDrift.Bound houses : drift.bounds(approach.dueMillis, byMillis)) {
            Proof.Extremes proved = ofUnits.extremes(approach.dueMillis, readUpTo(houses.untilMillis(), ofUnits));
            double offWatts = Math.max(target.watts - proved.highWatts(), proved.lowWatts() - target.watts);
            if (offWatts + (double) houses.doubtWatts() <= PROVED_BAND_SHARE * target.bandWatts) {
                return true;
            }
        }
        return false;
    }

    private static long readUpTo(long byMillis, Proof proof) {
        return Math.min(byMillis, proof.readMillis() + Proof.BLUR_MILLIS);
    }

    /** A target that readings have not proved, at one moment. */
    private final class Case {
        private final TargetApproach approach;
        private final RecentTargets.Target target;
        private final long nowMillis;
        private final boolean lastCall;
        private final Proof proof;
        private final Estimate estimate;
        private final TargetSupply supply;
        private final OptionalDouble gapWatts;

        Case(
                TargetApproach approach,
                long nowMillis,
                boolean lastCall,
                Proof proof,
                Estimate estimate,
                TargetSupply supply) {
            this.approach = approach;
            this.nowMillis = nowMillis;
            this.lastCall = lastCall;
            this.proof = proof;
            this.estimate = estimate;
            this.supply = supply;
            target = approach.target;
            gapWatts = approach.gapWatts(true);
        }

        Outlook outlook() {
            boolean toBeReached = nowMillis < approach.deadlineMillis
                    && supply.sign() * approach.stayedWatts() > SURELY_SHORT_BANDS * target.bandWatts;
            if (toBeReached && supply.isBeyondAll() && isHopeless()) {
                return new Outlook.Shortfall(size(lackWatts()), supply.cause());
            }
            if (lastCall && nowMillis <= approach.deadlineMillis + METERS_AWAITED_MILLIS && isRuledOut()) {
                return new Outlook.Shortfall(
                        size(ruledOutWatts()), supply.causeOr("the units do not get there by the deadline"));
            }
            double readWatts = lastCall ? readGapWatts() : 0;
            if (Math.abs(readWatts) > target.bandWatts) {
                return new Outlook.ReadOff(size(readWatts));
            }
            double likelyWatts = lastCall ? likelyGapWatts() : 0;
            if (likelyWatts != 0) {
                return new Outlook.ReadOff(size(likelyWatts));
            }
            if (toBeReached && supply.isBeyondAsked()) {
                return new Outlook.Unconfirmed(size(lackWatts()), supply.cause(), false);
            }
            if (gapWatts.isEmpty()) {
                return lastCall ? new Outlook.Unconfirmed(size(0), NOT_FOLLOWED, false) : new Outlook.Open();
            }
            OptionalDouble countedWatts = lastCall && supply.sums().disputedWatts() != 0
                    ? hindsight.gapWatts(approach, nowMillis, estimate, proof)
                    : OptionalDouble.empty();
            approach.witnessed |= countedWatts.isPresent();
            if (isNear(true) && isNear(false)) {
                return onTrack(countedWatts.orElse(0));
            }
            return lastCall
                    ? atRisk(gapWatts.getAsDouble(), approach.gapWatts(false).orElseThrow())
                    : new Outlook.Open();
        }

        /** Readings at the due time are mixed with earlier ones, so those alone do not excuse a plain miss of all the rest. */
        private double readGapWatts() {
            double watts = proof.readGapWatts(target.watts, approach.dueMillis, approach.deadlineMillis);
            double laterWatts =
                    proof.readGapWatts(target.watts, approach.dueMillis + Proof.BLUR_MILLIS, approach.deadlineMillis);
            return Math.abs(watts) <= target.bandWatts && Math.abs(laterWatts) > PLAIN_MISS_BANDS * target.bandWatts
                    ? laterWatts
                    : watts;
        }

        /**
         * A miss that only a silent unit, or the meters' error, could have made up for. The middle of the bounds counts once all
         * that answer are read and few are silent, or else if the counters have a plain miss too. It is 0 if neither holds.
         */
        private double likelyGapWatts() {
            long dueMillis = approach.dueMillis;
            long deadlineMillis = approach.deadlineMillis;
            double watts = proof.middleGapWatts(target.watts, dueMillis, deadlineMillis);
            double unheardBands = proof.unheardWatts(dueMillis, deadlineMillis + Proof.BLUR_MILLIS) / target.bandWatts;
            if (Math.abs(watts) < LIKELY_MISS_BANDS * target.bandWatts || !(unheardBands < MOST_UNHEARD_BANDS)) {
                return 0;
            }
            Proof.Extremes counted = proof.counted(dueMillis, deadlineMillis);
            double countedWatts = target.watts - (watts > 0 ? counted.highWatts() : counted.lowWatts());
            boolean countedOff = nowMillis >= deadlineMillis + HindsightEstimate.REPORTED_MILLIS
                    && Double.isFinite(countedWatts)
                    && Math.signum(watts) * countedWatts > PLAIN_MISS_BANDS * target.bandWatts;
            boolean read = proof.readMillis() >= deadlineMillis - Proof.TICK_MILLIS && unheardBands < FEW_UNHEARD_BANDS;
            double excusedWatts = watts * target.watts < 0 ? LOW_METERS_SHARE * Math.abs(target.watts) : 0;
            boolean off = Math.abs(watts) - excusedWatts > LEAST_BEYOND_BANDS * target.bandWatts;
            return countedOff ? countedWatts : read && off ? watts : 0;
        }

        /** A small pool's estimate can be sure for a moment, and be refuted by the next reports. */
        private Outlook onTrack(double countedWatts) {
            double bands = nowMillis < approach.deadlineMillis ? COUNTED_MISS_BANDS : PLAIN_MISS_BANDS;
            return Math.abs(countedWatts) > bands * target.bandWatts
                    ? new Outlook.Unconfirmed(
                            size(countedWatts),
                            "by the energy counters, the pool does not get there by the deadline",
                            false)
                    : new Outlook.Unconfirmed(size(gapWatts.getAsDouble()), ON_TRACK, true);
        }

        private boolean isNear(boolean withSilentUnits) {
            double bands = approach.witnessed ? WITNESSED_MISS_BANDS : PLAIN_MISS_BANDS;
            return Math.abs(approach.doubtedGapWatts(withSilentUnits)) <= bands * target.bandWatts;
        }

        /** The cause is the first that takes power out of the band: the estimate itself, silent units, stray power, or doubt. */
        private Outlook atRisk(double watts, double withoutSilentWatts) {
            double worseWatts = ShortfallSize.larger(watts, withoutSilentWatts);
            double strayWatts = approach.strayGapWatts();
            if (Math.abs(worseWatts) <= target.bandWatts) {
                return Math.abs(strayWatts) > target.bandWatts
                        ? new Outlook.Unconfirmed(size(strayWatts), StrayPower.CAUSE, false)
                        : new Outlook.Unconfirmed(size(approach.doubtedGapWatts(!isNear(true))), UNSURE, false);
            }
            // The counters are a witness only of a target whose whole time they cover.
            double widestWatts = ShortfallSize.larger(
                    worseWatts, proof.reachesBackTo(approach.dueMillis) ? approach.widestGapWatts(proof) : 0);
            String cause = Math.abs(watts) <= target.bandWatts
                    ? supply.doubt()
                    : supply.causeOr("by the estimate, the pool does not get there by the deadline");
            return new Outlook.Unconfirmed(size(ShortfallSize.larger(widestWatts, strayWatts)), cause, false);
        }

        /** While no unit answers, counters and estimate only repeat the past, and all of the target lacks once the holds end. */
        private double ruledOutWatts() {
            return supply.side().availableWatts() == 0 && supply.side().absentWatts() > 0
                    ? target.watts
                    : approach.widestGapWatts(proof);
        }

        private ShortfallSize size(double estimateWatts) {
            return ShortfallSizes.byDeadline(estimateWatts, nowMillis, approach, proof, supply, limitsLast());
        }

        /** A target that may have been held up has its last call early, while limits and quotas have seconds left to rise. */
        private boolean limitsLast() {
            return lastCall && nowMillis >= (approach.dueMillis + approach.deadlineMillis) / 2;
        }

        /** Of a target beyond all units. Power may have been lost just after it was due, or before it was first seen. */
        private boolean isHopeless() {
            long sinceMillis = approach.dueMillis - Proof.BLUR_MILLIS;
            Proof.Extremes counted = proof.counted(sinceMillis, approach.deadlineMillis);
            boolean witnessed = proof.reachesBackTo(sinceMillis) || approach.wasSeenThroughout();
            boolean wasNear = counted.highWatts() >= target.watts - target.bandWatts
                    && counted.lowWatts() <= target.watts + target.bandWatts;
            return supply.isBeyondRated() || (limitsLast() && witnessed && !wasNear);
        }

        /** Whether readings show that power was never in the band, and there is no time left to get there. */
        private boolean isRuledOut() {
            long readMillis = Math.min(approach.deadlineMillis, proof.endMillis());
            if (readMillis < approach.deadlineMillis - UNREAD_MILLIS) {
                return false;
            }
            Proof.Extremes possible = proof.possible(approach.dueMillis - Proof.BLUR_MILLIS, readMillis);
            Proof.Extremes proved = proof.extremes(approach.dueMillis, readMillis);
            int toGo = target.watts > possible.highWatts() ? 1 : -1;
            double leastWatts = toGo > 0 ? target.watts - possible.highWatts() : possible.lowWatts() - target.watts;
            double movedWatts =
                    toGo > 0 ? possible.highWatts() - proved.lowWatts() : proved.highWatts() - possible.lowWatts();
            boolean outOfTime = readMillis == approach.deadlineMillis
                    || (toGo == supply.sign() && supply.isBeyondAll() && nowMillis < approach.deadlineMillis)
                    || toGo * gapWatts.orElse(0) > SURELY_SHORT_BANDS * target.bandWatts;
            // Power that units give of their own may end in the time that is not read yet.
            double endingWatts = readMillis == approach.deadlineMillis
                    ? 0
                    : Math.max(0, -toGo * (double) estimate.stray().ownWatts());
            // Bounds that cover none of the time are infinite, and their movement is not a number.
            return outOfTime
                    && leastWatts - endingWatts
                            > target.bandWatts + ShortfallSizes.SHAPE_ERROR * Math.max(0, movedWatts);
        }

        /**
         * What the units cannot give by the deadline, if the target stands until then. Units that have failed unannounced
         * still count as available, but only a pool at its limit falls behind.
         */
        private double lackWatts() {
            int sign = supply.sign();
            double watts = estimate.watts()[0];
            double unreachedWatts = lastCall
                    ? sign * gapWatts.orElse(0)
                    : Math.abs(target.watts) - (double) supply.side().reachableWatts();
            // The last of a response's tail is within any forecast's error.
            double missingWatts = unreachedWatts > supply.missingWatts() + target.bandWatts / 2
                    ? unreachedWatts
                    : supply.missingWatts();
            boolean behind = corridor.wayBack(watts, nowMillis) == sign;
            return sign * Math.max(missingWatts, behind ? sign * (target.watts - watts) : 0);
        }
    }
}
