package tidewell.dispatch;

import tidewell.dispatch.wire.GroupMessage;
import tidewell.dispatch.wire.ShardNews;

/** Takes what the pool's other logs say: a shard's news for the pool, and the pool's grants for a shard. */
final class GroupReceiver {
    private final Parts parts;
    private final Leadership leadership;
    private final Inheritance inheritance;

    GroupReceiver(Parts parts, Leadership leadership, Inheritance inheritance) {
        this.inheritance = inheritance;
        this.parts = parts;
        this.leadership = leadership;
    }

    void receive(int node, GroupMessage message) {
        switch (message.getKindCase()) {
            case NEWS -> heard(node, message.getNews());
            case CLOSE_BELOW ->
                leadership.shardLeader().ifPresent(leader -> leader.closeBelow(message.getCloseBelow()));
            case GRANT -> leadership.shardLeader().ifPresent(leader -> leader.granted(message.getGrant()));
            case CLOCK ->
                leadership.shardLeader().ifPresent(leader -> leader.reporter().heard(node, message.getClock()));
            case LATE_RECORDS -> leadership.records().ifPresent(records -> records.take(message.getLateRecords()));
            case HERITAGE_QUERY -> {
                if (leadership.isHeld()) {
                    inheritance.answer(message.getHeritageQuery());
                }
            }
            case HERITAGE -> inheritance.take(message.getHeritage());
            case RECEIPTS -> leadership.records().ifPresent(records -> records.stored(message.getReceipts()));
            case KIND_NOT_SET -> {} // From a newer release.
        }
    }

    private void heard(int node, ShardNews news) {
        leadership.heard(
                node,
                news,
                parts.planner().shards().heard(node, news, parts.world().nowMillis()));
        if (news.hasStatus() || news.getEcho().getProcessId() != parts.world().processId()) {
            parts.groups()
                    .send(
                            node,
                            news.getShard(),
                            GroupMessage.newBuilder().setClock(parts.world().readClock()));
        }
        parts.acceptance().review(leadership.isHeld());
    }
}
