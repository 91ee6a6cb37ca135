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
                leadership.shardLeader().map(ShardLeader::reporter).ifPresent(reporter -> {
                    reporter.heard(node, message.getClock());
                    if (message.hasCoordinator()) {
                        reporter.heardOf(message.getCoordinator());
                    }
                });
            case LATE_RECORDS -> leadership.records().ifPresent(records -> records.take(message.getLateRecords()));
            case HERITAGE_QUERY -> {
                if (leadership.isHeld() && parts.estimating().isReady()) {
                    inheritance.answer(message.getHeritageQuery());
                }
            }
            case HERITAGE -> inheritance.take(message.getHeritage());
            case STORED -> leadership.records().ifPresent(records -> records.stored(message.getStored()));
            case KIND_NOT_SET -> {} // From a newer release.
        }
    }

    private void heard(int node, ShardNews news) {
        leadership.heard(
                node,
                news,
                parts.planner().shards().heard(node, news, parts.world().nowMillis()));
        if (news.hasStatus() || news.getEcho().getProcessId() != parts.world().processId()) {
            var answer = GroupMessage.newBuilder().setClock(parts.world().readClock());
            if (parts.peers().inReach(parts.log().leader())) {
                answer.setCoordinator(parts.log().leader());
            }
            parts.groups().send(node, news.getShard(), answer);
        }
        parts.acceptance().review(leadership.isHeld());
    }
}
