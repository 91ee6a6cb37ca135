package tidewell.dispatch;

import tidewell.protocol.log.Allocation;

/**
 * The successor's half of the fence: when the last command of an earlier coordinator is sure to be dead.
 *
 * <p>A command dies one fence window after its holder's echo, which was read before the entry was proposed, and so
 * before this replica received it. So does a grant, and with it every command that a shard has sent under it. Raft guarantees that a leader has received every entry that produced a command.
 */
final class FenceWait {
    private long lastDeathMillis;
    private long blindUntilMillis;

    FenceWait(long nowMillis) {
        lastDeathMillis = nowMillis;
        blindUntilMillis = nowMillis;
    }

    void received(Allocation allocation, long nowMillis) {
        if (allocation.getSetpoints().getSlotsCount() > 0
                || allocation.getSetpoints().getSharesCount() > 0) {
            lastDeathMillis = Math.max(lastDeathMillis, nowMillis + stretched(allocation.getFenceMs()));
        }
    }

    /** A snapshot, like a disk read at a restart, holds entries of unknown age. They count as received just now. */
    void restored(long nowMillis) {
        blindUntilMillis = nowMillis;
    }

    long endMillis(int largestFenceMillis) {
        return Math.max(lastDeathMillis, blindUntilMillis + stretched(largestFenceMillis));
    }

    private static long stretched(int fenceMillis) {
        return (long) Math.ceil(fenceMillis * (1 + ClockPairs.DRIFT)) + 1;
    }
}
