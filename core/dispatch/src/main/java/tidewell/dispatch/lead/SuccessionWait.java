package tidewell.dispatch.lead;

import java.util.Map;
import tidewell.dispatch.fence.FenceWait;
import tidewell.dispatch.fence.FenceWait.Granted;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.peers.SiblingGroups;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.dispatch.wire.ShardNews;
import tidewell.protocol.Ledger;
import tidewell.protocol.ReplicatedLog;

/**
 * One new leader's wait for the fence. A coordinator need not wait out a shard's grants if that shard's leader closes
 * them, and says when its last window ends.
 *
 * <p>A close needs no commit. A grant is for one of the shard's terms, and the log shows the highest that has one. A
 * leader of that term or a later one has received every revision of earlier terms that can ever be committed.
 */
public final class SuccessionWait {
    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final PoolPlanner planner;
    private final Ledger ledger;
    private final SiblingGroups groups;
    private final FenceWait fence;
    private final long term;
    private long token = -1;
    private long ownEndMillis;
    private Map<Integer, Granted> openByShard = Map.of();
    private long closedEndMillis = Long.MIN_VALUE;

    public SuccessionWait(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            PoolPlanner planner,
            Ledger ledger,
            SiblingGroups groups,
            FenceWait fence) {
        this.environment = environment;
        this.state = state;
        this.planner = planner;
        this.ledger = ledger;
        this.groups = groups;
        this.fence = fence;
        term = log.term();
        followToken();
    }

    /** A leap raises the token within a term, which fences out this leader's own earlier commands. So it waits again. */
    private void followToken() {
        long current = ledger.tokenBase() + term;
        if (current == token) {
            return;
        }
        token = current;
        ownEndMillis = fence.endMillis(state.largestFenceMillis());
        openByShard = fence.grants();
    }

    long endMillis() {
        followToken();
        return openByShard.values().stream()
                .mapToLong(Granted::endMillis)
                .reduce(Math.max(ownEndMillis, closedEndMillis), Math::max);
    }

    /** Asks the shards whose grants are still open. */
    void tick() {
        openByShard.values().removeIf(granted -> granted.endMillis() <= environment.nowMillis());
        openByShard.keySet().forEach(shard -> planner.shards().leaderOf(shard).ifPresent(node -> ask(node, shard)));
    }

    /** Says whether the wait may have become shorter. */
    boolean heard(int node, ShardNews news) {
        Granted granted = openByShard.get(news.getShard());
        if (granted == null || news.getTerm() < granted.term()) {
            return false;
        }
        if (news.getClosedBelow() < token) {
            ask(node, news.getShard());
            return false;
        }
        long endMillis = environment.nowMillis() + FenceWait.stretched(news.getOpenMs());
        closedEndMillis = Math.max(closedEndMillis, Math.min(granted.endMillis(), endMillis));
        openByShard.remove(news.getShard());
        return true;
    }

    private void ask(int node, int shard) {
        groups.send(node, shard, GroupMessage.newBuilder().setCloseBelow(token));
    }
}
