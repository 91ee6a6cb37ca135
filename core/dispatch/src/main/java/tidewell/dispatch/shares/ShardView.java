package tidewell.dispatch.shares;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tidewell.dispatch.fence.PeerClock;
import tidewell.dispatch.wire.ShardNews;
import tidewell.dispatch.wire.ShardStatus;
import tidewell.dispatch.wire.Steering;
import tidewell.dispatch.wire.Sums;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.Proof;
import tidewell.protocol.Commanding;
import tidewell.protocol.Shards;
import tidewell.protocol.log.ClockEcho;

/** One shard, as one of its pool's replicas knows it from the news of its leaders. */
final class ShardView {
    /** A unit that missed its zero keeps its load for a hold. The tails in the last run-down are no load. */
    private static final int UNLOADING_MILLIS = 4_000;

    private static final int MAX_STARTS = 16;

    /** The revisions of the longest grant, at one a tick. An older share can no longer be taken. */
    private static final int MAX_SHARES = 32;

    /** From a grant until no unit delivers under it: the grant, the longest hold, and the slowest inverter's ramp. */
    private static final int AT_REST_AFTER_MILLIS =
            ShardTable.LONGEST_GRANT_MILLIS + Commanding.LONGEST_HOLD_MILLIS + 10_000;

    /** As far back as a planner's proof goes. */
    private static final int PROVED_MILLIS = 16_000;

    /** Shards are alike, so weights differ mostly by noise, and each change of them moves units for nothing. */
    private static final double WEIGHT_MEMORY_MILLIS = 10_000;

    /** A fall of this share is no noise. */
    private static final double WEIGHT_FALL = 0.2;

    private static final double WEIGHT_NOISE = 0.05;

    /** A shard that is back renews no hold until it has a grant, and has heard its units. */
    private static final int RESUMING_MILLIS = 750;

    private static final long NEVER = -PeerClock.UNBOUNDED_MILLIS;

    final int number;
    private final long listedMillis;

    /** The sum of each of its revisions 0, by epoch. */
    private final NavigableMap<Long, Long> starts = new TreeMap<>();

    private final NavigableMap<Long, Long> sharesByStamp = new TreeMap<>();

    private PeerClock clock = new PeerClock();
    private ShardNews newest = ShardNews.getDefaultInstance();
    private int leader;
    private long breakMillis = Long.MAX_VALUE;
    private long heardMillis = NEVER;
    private Sums sums = Sums.getDefaultInstance();
    private long summedMillis = NEVER;
    private long loadedUntilMillis = NEVER;
    private Optional<ShardStatus> status = Optional.empty();
    private long statusMillis = NEVER;
    private long grantedMillis;
    private int lastGrantMillis;
    private double upWeight;
    private double downWeight;

    private double keptPart = 1;

    ShardView(int number, long nowMillis) {
        this.number = number;
        listedMillis = nowMillis;
        grantedMillis = nowMillis;
    }

    /** @param processId this replica's */
    void heard(int node, ShardNews news, long processId, long nowMillis) {
        news.getStartsList().forEach(start -> starts.put(start.getEpoch(), start.getAllocatedW()));
        while (starts.size() > MAX_STARTS) {
            starts.pollFirstEntry();
        }
        long sentMillis = news.getClock().getClockMs();
        boolean sameLeader = news.getClock().getProcessId() == newest.getClock().getProcessId();
        if (news.getTerm() < newest.getTerm()
                || (sameLeader && sentMillis < newest.getClock().getClockMs())) {
            return;
        }
        if (!sameLeader) {
            breakMillis = nowMillis;
            clock = new PeerClock();
            sums = sums.toBuilder().clearProof().clearProofUnheardW().build();
        }
        clock.theirsCameFirst(sentMillis, nowMillis);
        if (news.getEcho().getProcessId() == processId) {
            clock.oursCameFirst(news.getEcho().getClockMs(), sentMillis - news.getEchoHeldMs());
        }
        newest = news;
        leader = node;
        // News that was held up shows only that the shard was well when it was sent.
        heardMillis = clock.latestMillis(sentMillis);
        if (news.hasUnbrokenMs()) {
            breakMillis = heardMillis - news.getUnbrokenMs();
        }
        if (news.hasSums()) {
            take(news.getSums());
        }
        if (news.hasStatus()) {
            status = Optional.of(news.getStatus());
            statusMillis = heardMillis;
        }
    }

    private void take(Sums next) {
        long gapMillis = Math.max(1, heardMillis - summedMillis);
        double keptLoad = keptLoad(gapMillis);
        upWeight = follow(keptLoad * upWeight, next.getUp().getLastingW(), gapMillis);
        downWeight = follow(keptLoad * downWeight, next.getDown().getLastingW(), gapMillis);
        sums = next;
        summedMillis = heardMillis;
        if (next.getRunDownWCount() > 0) {
            loadedUntilMillis = heardMillis + (long) next.getRunDownWCount() * RunDown.STEP_MILLIS;
        } else {
            loadedUntilMillis = Math.min(loadedUntilMillis, heardMillis + UNLOADING_MILLIS);
        }
    }

    /** The part of its load that it still has after a silence. If it was lost, the others have taken the rest. */
    private double keptLoad(long silentMillis) {
        long beforeWatts = runDownWatts(summedMillis);
        boolean wasLost =
                number != Shards.NONE && silentMillis > Math.max(lastGrantMillis, ShardTable.SHORTEST_GRANT_MILLIS);
        return wasLost && beforeWatts != 0
                ? Math.clamp((double) runDownWatts(heardMillis + RESUMING_MILLIS) / (double) beforeWatts, 0, 1)
                : 1;
    }

    /**
     * A log that is new or back starts from nothing, and one that is about to hand units over gives their load up
     * beforehand. Both go by a ramp, since no planner sees what the others' units do on their way.
     */
    private double follow(double weight, long watts, long gapMillis) {
        if (gapMillis > ShardTable.LONGEST_GRANT_MILLIS) {
            if (number == Shards.NONE && summedMillis == NEVER) {
                // It had the whole load until its first heir took over. A successor first hears it later in that ramp.
                long sinceMillis = heardMillis - listedMillis;
                double shifted = sinceMillis > ShardTable.SHORTEST_GRANT_MILLIS
                        ? (double) sinceMillis / Shards.SHIFTING_MILLIS
                        : 0;
                return watts * Math.max(keptPart, 1 - shifted);
            }
            // Only a shard that was heard before has been away. The pool's own log is heard just when it is needed.
            return summedMillis == NEVER || number == Shards.NONE ? watts * keptPart : 0;
        }
        if (weight - watts > WEIGHT_FALL * weight) {
            return watts;
        }
        double offWatts = watts * keptPart - weight;
        double mostWatts = (double) watts * gapMillis / Shards.SHIFTING_MILLIS;
        return weight
                + (keptPart < 1 || Math.abs(offWatts) > WEIGHT_NOISE * watts
                        ? Math.clamp(offWatts, -mostWatts, mostWatts)
                        : offWatts * gapMillis / WEIGHT_MEMORY_MILLIS);
    }

    /** The part of its steered units that are not next to be handed over. */
    void keeps(double part) {
        keptPart = part;
    }

    /** It covers for a lost heir, and will give that load up by a whole ramp again. */
    void restartRamp() {
        upWeight = (double) side(1).getLastingW();
        downWeight = (double) side(-1).getLastingW();
    }

    /** A shard that is back may be heard before it has new sums. Its ramp starts from nothing already then. */
    void dropOutdatedWeight() {
        if (number != Shards.NONE && heardMillis - summedMillis > ShardTable.LONGEST_GRANT_MILLIS) {
            upWeight = 0;
            downWeight = 0;
        }
    }

    /** Takes its ramp forward to where it has this much weight for each of the others'. */
    void weighsAtMost(double ratio, List<ShardView> others) {
        double mostUp =
                ratio * others.stream().mapToDouble(view -> view.upWeight).sum();
        double mostDown =
                ratio * others.stream().mapToDouble(view -> view.downWeight).sum();
        upWeight = Math.min(upWeight, Math.max(mostUp, keptPart * side(1).getLastingW()));
        downWeight = Math.min(downWeight, Math.max(mostDown, keptPart * side(-1).getLastingW()));
    }

    /** What its units deliver then, by its forecast. */
    long deliveredWatts(long atMillis) {
        List<Long> forecast = aggregate(atMillis).forecastWatts();
        return forecast.isEmpty() ? 0 : forecast.getFirst();
    }

    boolean hasHadAShare() {
        return !newest.getSteering().equals(Steering.getDefaultInstance());
    }

    boolean isGivingUp() {
        return keptPart < 1;
    }

    int leader() {
        return leader;
    }

    /** When its leader last may have missed reports. In the far future if none has been heard. */
    long breakMillis() {
        return breakMillis;
    }

    long term() {
        return newest.getTerm();
    }

    ClockEcho echo() {
        return newest.getClock();
    }

    long silentMillis(long nowMillis) {
        return nowMillis - heardMillis;
    }

    boolean takesPartIn(long epoch) {
        return epoch > newest.getAfterEpoch();
    }

    long retiredInEpoch() {
        return newest.getRetiredInEpoch();
    }

    boolean awaitsRevision() {
        return newest.getAwaitsRevision();
    }

    OptionalLong allocatedAtStart(long epoch) {
        Long watts = starts.get(epoch);
        return watts == null ? OptionalLong.empty() : OptionalLong.of(watts);
    }

    Sums sums() {
        return sums;
    }

    /** Most news has no status, so a shard that is heard again may have only one from before its silence. */
    long statusAgeMillis(long nowMillis) {
        return nowMillis - statusMillis;
    }

    Optional<ShardStatus> status() {
        return status;
    }

    private Sums.Side side(int sign) {
        return sign < 0 ? sums.getDown() : sums.getUp();
    }

    ShareSplit.Offer offer(int sign) {
        return new ShareSplit.Offer(
                number,
                sign < 0 ? downWeight : upWeight,
                Math.max(keptWatts(sign), side(sign).getAvailableW()));
    }

    /** What its unseen units may go on giving in the direction of the sign, whatever its share. */
    long keptWatts(int sign) {
        return sign < 0 ? sums.getKeptDownW() : sums.getKeptUpW();
    }

    /** What its units will still deliver then, if it has sent nothing since its last news. */
    long runDownWatts(long atMillis) {
        return Math.round(RunDown.wattsAfter(sums.getRunDownWList(), atMillis - summedMillis));
    }

    /** The same, with what its units may still keep in the direction of the sign. Any agent may have died since, unseen. */
    long lastingWatts(int sign, long atMillis) {
        boolean kept = atMillis < summedMillis + AT_REST_AFTER_MILLIS + sums.getKeptMs();
        long holdsEndMillis = summedMillis + (long) sums.getRunDownWCount() * RunDown.STEP_MILLIS;
        long keepableWatts = sign < 0 ? sums.getKeepableDownW() : sums.getKeepableUpW();
        double runShare = 1
                - Math.clamp(
                        (double) sign * runDownWatts(atMillis) / Math.max(1, sign * runDownWatts(summedMillis)), 0, 1);
        long outlastingWatts =
                atMillis < holdsEndMillis + sums.getKeptMs() ? Math.round(runShare * (double) keepableWatts) : 0;
        return runDownWatts(atMillis) + sign * (outlastingWatts + (kept ? keptWatts(sign) : 0));
    }

    boolean isLoaded(long nowMillis) {
        return nowMillis < loadedUntilMillis;
    }

    /** As much of a share as its units can give. */
    long placeable(long shareWatts) {
        return Math.clamp(shareWatts, -Math.max(0, side(-1).getAvailableW()), Math.max(0, side(1).getAvailableW()));
    }

    int lastGrantMillis() {
        return lastGrantMillis;
    }

    /** A revision of the pool with a share for it is committed. */
    void shared(long stamp, long watts) {
        sharesByStamp.put(stamp, watts);
        if (sharesByStamp.size() > MAX_SHARES) {
            sharesByStamp.pollFirstEntry();
        }
    }

    /**
     * The most that its units may be steered to in this direction, under the grants so far. Empty for the pool's own log,
     * which takes its share in the same revision, and for a shard of a release that does not say.
     */
    OptionalLong mostSteeredWatts(int sign) {
        Steering said = newest.getSteering();
        return newest.hasSteering()
                ? Stream.concat(
                                Stream.of(said.getLowestW(), said.getHighestW()),
                                sharesByStamp.tailMap(said.getGrantedStamp(), false).values().stream())
                        .mapToLong(watts -> sign * watts)
                        .max()
                : OptionalLong.empty();
    }

    void granted(int grantMillis, long nowMillis) {
        lastGrantMillis = grantMillis;
        grantedMillis = nowMillis;
    }

    Aggregate aggregate(long nowMillis) {
        return Aggregates.read(sums, nowMillis - summedMillis);
    }

    /**
     * How much more than this it will deliver at a time to come, both in the direction of the sign. A shard's forecast may
     * be older than that share, so only the part of the excess that slow units carry is counted.
     */
    long wattsBeyond(long shareWatts, int sign, long atMillis) {
        if (number == Shards.NONE) {
            // This forecast is fresh. Units that were released follow no share, and may still be on their way up.
            return aggregate(atMillis).forecastWatts().stream()
                    .mapToLong(watts -> sign * watts - shareWatts)
                    .reduce(0, Math::max);
        }
        long watts = sign * deliveredWatts(atMillis);
        double slowShare = Math.clamp((double) (sign * sums.getLingeringW()) / (double) Math.max(1, watts), 0, 1);
        return Math.round(slowShare * (double) Math.max(0, watts - shareWatts));
    }

    private long utmostWatts(int sign) {
        return side(sign).getAvailableW() + side(sign).getAbsentW() + side(sign).getDoubtedW();
    }

    /** What is left of a shard that is lost. */
    Aggregate runningDown(long nowMillis) {
        // The run-down also has what silent units were told in case they hear, and what failed ones do not give.
        long heldWatts = placeable(runDownWatts(nowMillis));
        List<Long> forecast = LongStream.range(0, sums.getForecastWCount())
                .mapToObj(step -> placeable(runDownWatts(nowMillis + step * Aggregate.FORECAST_STEP_MILLIS)))
                .toList();
        return new Aggregate(
                new Aggregate.Side(
                        0, 0, Math.max(0, heldWatts), utmostWatts(1), 0, Aggregates.ratedWatts(side(1)), heldWatts),
                new Aggregate.Side(
                        0, 0, Math.max(0, -heldWatts), utmostWatts(-1), 0, Aggregates.ratedWatts(side(-1)), -heldWatts),
                heldWatts,
                forecast,
                List.of(),
                0,
                0,
                0,
                0,
                Aggregates.strayIn(sums));
    }

    /** On this replica's clock. A lost shard proves nothing new, until it has had no grant for so long that it is at rest. Only its own sums say how long that takes. */
    Proof proof(boolean lost, long nowMillis) {
        long restMillis = Math.max(grantedMillis + AT_REST_AFTER_MILLIS + sums.getKeptMs(), nowMillis - PROVED_MILLIS);
        if (lost && summedMillis != NEVER && nowMillis > restMillis) {
            double[] unheardWatts = new double[(int) ((nowMillis - restMillis) / Proof.TICK_MILLIS) + 1];
            Arrays.fill(unheardWatts, (double)
                    Math.max(Aggregates.ratedWatts(sums.getUp()), Aggregates.ratedWatts(sums.getDown())));
            return Proof.atRest(restMillis, unheardWatts.length)
                    .withUnheard(unheardWatts)
                    .with(Aggregates.strayIn(sums));
        }
        Proof proof = Aggregates.proofIn(sums);
        long startMillis = proof.startMillis();
        long endMillis = startMillis + (long) proof.ticks() * Proof.TICK_MILLIS;
        long leastMillis =
                Math.min(clock.earliestMillis(startMillis) - startMillis, clock.earliestMillis(endMillis) - endMillis);
        long mostMillis =
                Math.max(clock.latestMillis(startMillis) - startMillis, clock.latestMillis(endMillis) - endMillis);
        return proof.ticks() == 0 || mostMillis - leastMillis > PROVED_MILLIS
                ? Proof.NONE
                : proof.shifted(leastMillis, mostMillis);
    }
}
