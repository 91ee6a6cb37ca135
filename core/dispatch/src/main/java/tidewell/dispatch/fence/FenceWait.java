package tidewell.dispatch.fence;

import java.util.Map;
import java.util.TreeMap;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Share;

/**
 * The successor's half of the fence: when the last command of an earlier coordinator is sure to be dead.
 *
 * <p>A command dies one fence window after its holder's echo, which was read before the entry was proposed, and so
 * before this replica received it. So does a grant, and with it every command that a shard has sent under it. Raft guarantees that a leader has received every entry that produced a command.
 */
public final class FenceWait {
    /** The grants of one shard: the highest of its terms that any is for, and when all have run out. */
    public record Granted(long term, long endMillis) {
        Granted with(Granted other) {
            return new Granted(Math.max(term, other.term), Math.max(endMillis, other.endMillis));
        }
    }

    private final Map<Integer, Granted> grantedByShard = new TreeMap<>();
    private long lastDeathMillis;
    private long blindUntilMillis;

    public FenceWait(long nowMillis) {
        lastDeathMillis = nowMillis;
        blindUntilMillis = nowMillis;
    }

    public void received(Allocation allocation, long nowMillis) {
        long deathMillis = nowMillis + stretched(allocation.getFenceMs());
        if (allocation.getSetpoints().getSlotsCount() > 0) {
            lastDeathMillis = Math.max(lastDeathMillis, deathMillis);
        }
        for (Share share : allocation.getSetpoints().getSharesList()) {
            var grant = new Granted(share.getTerm() == 0 ? Long.MAX_VALUE : share.getTerm(), deathMillis);
            grantedByShard.merge(
                    share.getShard(),
                    grant,
                    (earlier, _) -> earlier.endMillis() < nowMillis ? grant : earlier.with(grant));
        }
    }

    /** A snapshot, like a disk read at a restart, holds entries of unknown age. They count as received just now. */
    public void restored(long nowMillis) {
        blindUntilMillis = nowMillis;
    }

    public Map<Integer, Granted> grants() {
        return new TreeMap<>(grantedByShard);
    }

    /** For this log's own commands. {@code SuccessionWait} adds the grants. */
    public long endMillis(int largestFenceMillis) {
        return Math.max(lastDeathMillis, blindUntilMillis + stretched(largestFenceMillis));
    }

    public static long stretched(int fenceMillis) {
        return (long) Math.ceil(fenceMillis * (1 + ClockPairs.DRIFT)) + 1;
    }
}
