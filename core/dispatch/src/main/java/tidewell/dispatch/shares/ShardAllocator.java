package tidewell.dispatch.shares;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import tidewell.protocol.Shards;

/**
 * The shares of the target in force. They are drawn up anew for each target, and changed within one only when a shard
 * is lost or cannot deliver its own, since every change moves units in all shards.
 */
final class ShardAllocator {
    /** Shares are left alone while no more than this part of the band could be placed better. */
    private static final double NEGLIGIBLE_BANDS = 0.15;

    /** A hold counts from when its command is applied, so it ends later than its shard says. Substitutes come no sooner. */
    private static final int LAG_MILLIS = 250;

    /** About when the quick units of a shard deliver what its share was raised by. */
    private static final int ANSWER_MILLIS = 1_000;

    /** Shards may then still deliver this much of the band beyond their shares. Less would wait for ordinary units. */
    private static final double LAGGING_BANDS = 0.5;

    /** Quick units shed up to so many bands as fast as others take them on. Twice as many count in full, since they may be on their way up. */
    private static final double SHED_BANDS = 3;

    /** So much of the band may be counted on twice for a moment, or each drift of the weights would cost a round. */
    private static final double DOUBLED_BANDS = 0.5;

    /** A split shifts load in steps this far apart. In a large one the taker's quick units would run ahead of the giver's. */
    private static final int SHIFT_STEP_MILLIS = 650;

    private final ShardTable table;

    /** What the own log's units may deliver beyond its sums. A coordinator that has just started may have heard none of them. */
    private double ownUnknownWatts = Double.POSITIVE_INFINITY;

    private long drawnMillis;
    private boolean shiftFound;
    private Map<Integer, Long> wattsByShard = Map.of();
    private Map<Integer, Long> grantedByShard = Map.of();

    ShardAllocator(ShardTable table) {
        this.table = table;
    }

    /** A lost shard's is what its units still deliver. */
    long wattsOf(ShardView view) {
        return wattsByShard.getOrDefault(view.number, 0L);
    }

    /** The shards that can be given a share of this epoch. */
    List<ShardView> inTouch(long epoch, long nowMillis) {
        return table.steering().stream()
                .filter(view -> !table.isLost(view, nowMillis) && view.takesPartIn(epoch))
                .toList();
    }

    void drawUp(long epoch, long targetWatts, long nowMillis) {
        if (!shiftFound) {
            table.ownLog().ifPresent(own -> findShift(own, epoch, nowMillis));
        }
        table.steering().stream()
                .filter(view -> view.isGivingUp() && table.hasLostAnHeir(view, nowMillis))
                .forEach(ShardView::restartRamp);
        if (table.steering().stream().anyMatch(ShardView::isGivingUp)) {
            table.steering().forEach(ShardView::dropOutdatedWeight);
        }
        var shares = new HashMap<>(runningDown(epoch, targetWatts, nowMillis));
        long restWatts = restWatts(targetWatts, shares);
        shares.putAll(divide(restWatts, inTouch(epoch, nowMillis)));
        wattsByShard = shares;
        drawnMillis = nowMillis;
    }

    /** What a shard's inverters may keep is its share to begin with, since no lower one would take that power off. */
    private static Map<Integer, Long> divide(long watts, List<ShardView> shards) {
        int sign = Long.signum(watts);
        long keptWatts = shards.stream().mapToLong(view -> view.keptWatts(sign)).sum();
        double counted = Math.min(1, Math.abs((double) watts) / (double) Math.max(1, keptWatts));
        Map<Integer, Long> shares = ShareSplit.of(
                watts - sign * Math.min(Math.abs(watts), keptWatts),
                shards.stream()
                        .map(view -> view.offer(sign).beyond(view.keptWatts(sign)))
                        .toList());
        shards.forEach(view ->
                shares.merge(view.number, Math.round(sign * counted * (double) view.keptWatts(sign)), Long::sum));
        return shares;
    }

    /** What the lost shards leave to the others. Their power may end at any time, so no load is set against it. */
    private static long restWatts(long targetWatts, Map<Integer, Long> lost) {
        return Math.clamp(targetWatts - sum(lost), Math.min(0, targetWatts), Math.max(0, targetWatts));
    }

    /** A replica that started during a split cannot know how long load has been shifting, so it goes by who carries it. */
    private void findShift(ShardView own, long epoch, long nowMillis) {
        List<ShardView> heirs = inTouch(epoch, nowMillis).stream()
                .filter(view -> view.number != Shards.NONE)
                .toList();
        if (own.isGivingUp() && heirs.stream().anyMatch(ShardView::hasHadAShare)) {
            double heirsWatts = heirs.stream()
                    .mapToDouble(view -> view.deliveredWatts(nowMillis))
                    .sum();
            double ownWatts = Math.abs((double) own.deliveredWatts(nowMillis));
            // With no load to shift, the ramp may as well be over.
            own.weighsAtMost(
                    ownWatts < table.leastBandWatts() ? 0 : ownWatts / Math.max(1, Math.abs(heirsWatts)), heirs);
        }
        shiftFound = !heirs.isEmpty();
    }

    /** The pool's own log has planned, and so much of its units' nameplate may be under commands that it does not know. */
    void ownLogPlanned(long unknownWatts) {
        ownUnknownWatts = (double) unknownWatts;
    }

    /** Says whether the shares have changed. */
    boolean review(long epoch, long targetWatts, double bandWatts, long nowMillis) {
        var shares = new HashMap<>(runningDown(epoch, targetWatts, nowMillis));
        long restWatts = restWatts(targetWatts, shares);
        List<ShardView> shards = inTouch(epoch, nowMillis);
        shards.forEach(view -> shares.put(view.number, wattsOf(view)));
        wattsByShard = shares;
        int sign = Long.signum(targetWatts);
        double excessWatts = 0;
        double roomWatts = 0;
        double keptBeyondWatts = 0;
        double sheddableWatts = 0;
        for (ShardView view : shards) {
            keptBeyondWatts += Math.max(0, view.keptWatts(sign) - Math.abs(wattsOf(view)));
            sheddableWatts += Math.max(0, Math.abs(wattsOf(view)) - view.keptWatts(sign));
            double overWatts = sign * wattsOf(view) - view.offer(sign).mostWatts();
            excessWatts += Math.max(0, overWatts);
            roomWatts += Math.max(0, -overWatts);
        }
        long unplacedWatts =
                restWatts - shards.stream().mapToLong(this::wattsOf).sum();
        double misplacedWatts = Math.min(excessWatts, roomWatts)
                + Math.min(keptBeyondWatts, sheddableWatts)
                + Math.min(loadWatts(shards, 1), loadWatts(shards, -1));
        boolean stepDue = nowMillis >= drawnMillis + SHIFT_STEP_MILLIS
                && shards.stream().anyMatch(view -> view.isGivingUp() && wattsOf(view) != 0);
        // However small a share is, it would keep its units loaded after the ramp.
        double negligibleWatts = targetWatts == 0 ? 0 : NEGLIGIBLE_BANDS * bandWatts;
        if (shards.isEmpty() || (!stepDue && Math.abs(unplacedWatts) + misplacedWatts <= negligibleWatts)) {
            return false;
        }
        drawUp(epoch, targetWatts, nowMillis);
        return true;
    }

    /** A shard that is back may have a load one way, which the others were given one the other way to cancel. */
    private double loadWatts(List<ShardView> shards, int sign) {
        return shards.stream()
                .mapToDouble(view -> Math.max(0, sign * wattsOf(view)))
                .sum();
    }

    /**
     * The shares that may be granted now. Each is lowered at once, but raised only into power that no other shard may
     * still be steering to or delivering, so that shards which are slow to follow never deliver the same power twice.
     */
    Map<Integer, Long> grantable(long targetWatts, double bandWatts, long nowMillis) {
        int sign = Long.signum(targetWatts);
        var steered = new HashMap<Integer, Long>();
        // The tail of a log that has handed all its load on would use up the slack, and leave none for errors in its
        // forecast.
        double slackWatts =
                table.steering().stream().anyMatch(view -> view.isGivingUp() && wattsOf(view) == 0) ? 0 : bandWatts;
        double roomWatts = (double) sign * targetWatts + DOUBLED_BANDS * slackWatts;
        long laggingWatts = 0;
        long beyondWatts = 0;
        for (ShardView view : table.steering()) {
            boolean lost = table.isLost(view, nowMillis);
            OptionalLong watts = lost ? OptionalLong.empty() : mostSteeredWatts(view, sign);
            watts.ifPresent(most -> steered.put(view.number, most));
            long shareWatts = watts.orElse(sign * wattsOf(view));
            roomWatts -= (double) shareWatts;
            long ownWatts = Math.max(shareWatts, sign * wattsOf(view));
            laggingWatts += lost ? 0 : view.wattsBeyond(ownWatts, sign, nowMillis + ANSWER_MILLIS);
            beyondWatts += lost ? 0 : Math.max(0, sign * view.deliveredWatts(nowMillis + ANSWER_MILLIS) - ownWatts);
        }
        double unshedWatts = Math.clamp(2 * ((double) beyondWatts - SHED_BANDS * bandWatts), 0, (double) beyondWatts);
        roomWatts -= Math.max(unshedWatts, (double) laggingWatts - LAGGING_BANDS * slackWatts);
        roomWatts -= table.ownLog().isPresent() ? ownUnknownWatts : 0;
        if (roomWatts < 0) {
            // A shard that was lost still names its old share, which the others may have taken over.
            grantedByShard.forEach(
                    (shard, watts) -> steered.computeIfPresent(shard, (_, most) -> Math.min(most, sign * watts)));
        }
        var raises = new HashMap<Integer, Long>();
        steered.forEach((shard, watts) ->
                raises.put(shard, Math.max(0, sign * wattsByShard.getOrDefault(shard, 0L) - watts)));
        double withheld = 1 - Math.clamp(roomWatts / (double) Math.max(1, sum(raises)), 0, 1);
        grantedByShard = table.steering().stream()
                .collect(Collectors.toMap(
                        view -> view.number,
                        view -> wattsOf(view)
                                - sign * Math.round(withheld * (double) raises.getOrDefault(view.number, 0L))));
        return grantedByShard;
    }

    /** The pool's own log takes a lower share in the same revision, but waits for a higher one as any shard does. */
    private OptionalLong mostSteeredWatts(ShardView view, int sign) {
        return view.number == Shards.NONE && grantedByShard.containsKey(Shards.NONE)
                ? OptionalLong.of(Math.min(sign * wattsOf(view), sign * grantedByShard.getOrDefault(Shards.NONE, 0L)))
                : view.mostSteeredWatts(sign);
    }

    private static long sum(Map<Integer, Long> wattsByShard) {
        return wattsByShard.values().stream().mapToLong(Long::longValue).sum();
    }

    /** What the shards that can be given no share may deliver. A new one has inherited its kept load before its first epoch. */
    private Map<Integer, Long> runningDown(long epoch, long targetWatts, long nowMillis) {
        int sign = Long.signum(targetWatts);
        return table.steering().stream()
                .filter(view -> table.isLost(view, nowMillis) || !view.takesPartIn(epoch))
                .collect(Collectors.toMap(
                        view -> view.number,
                        view -> table.isLost(view, nowMillis)
                                ? view.lastingWatts(sign, nowMillis - LAG_MILLIS)
                                : sign * view.keptWatts(sign)));
    }
}
