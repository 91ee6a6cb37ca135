package tidewell.dispatch.shares;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The shares of the target in force. They are drawn up anew for each target, and changed within one only when a shard
 * is lost or cannot deliver its own, since every change moves units in all shards.
 */
final class Sharing {
    /** Shares are left alone while no more than this part of the band could be placed better. */
    private static final double NEGLIGIBLE_BANDS = 0.15;

    /** The time from a change of share until the shard's commands are applied. */
    private static final int LEAD_MILLIS = 250;

    private final ShardTable table;
    private Map<Integer, Long> wattsByShard = Map.of();

    Sharing(ShardTable table) {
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
        var shares = new HashMap<>(runningDown(nowMillis));
        long restWatts = targetWatts
                - shares.values().stream().mapToLong(Long::longValue).sum();
        int sign = Long.signum(restWatts);
        shares.putAll(ShareSplit.of(
                restWatts,
                inTouch(epoch, nowMillis).stream().map(view -> view.offer(sign)).toList()));
        wattsByShard = shares;
    }

    /** Says whether the shares have changed. */
    boolean review(long epoch, long targetWatts, double bandWatts, long nowMillis) {
        var shares = new HashMap<>(runningDown(nowMillis));
        List<ShardView> shards = inTouch(epoch, nowMillis);
        shards.forEach(view -> shares.put(view.number, wattsOf(view)));
        wattsByShard = shares;
        int sign = Long.signum(targetWatts);
        double excessWatts = 0;
        double roomWatts = 0;
        for (ShardView view : shards) {
            double overWatts = sign * wattsOf(view) - view.offer(sign).mostWatts();
            excessWatts += Math.max(0, overWatts);
            roomWatts += Math.max(0, -overWatts);
        }
        long unplacedWatts = targetWatts
                - shares.values().stream().mapToLong(Long::longValue).sum();
        if (shards.isEmpty()
                || Math.abs(unplacedWatts) + Math.min(excessWatts, roomWatts) <= NEGLIGIBLE_BANDS * bandWatts) {
            return false;
        }
        drawUp(epoch, targetWatts, nowMillis);
        return true;
    }

    private Map<Integer, Long> runningDown(long nowMillis) {
        return table.steering().stream()
                .filter(view -> table.isLost(view, nowMillis))
                .collect(Collectors.toMap(view -> view.number, view -> view.runDownWatts(nowMillis + LEAD_MILLIS)));
    }
}
