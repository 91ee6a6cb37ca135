package tidewell.dispatch;

import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.dispatch.wire.ShardNews;
import tidewell.protocol.ReplicatedLog;

/** Takes what the pool's other logs say: a shard's news for the pool, and the pool's grants for a shard. */
final class GroupReceiver {
    private final Surroundings world;
    private final ReplicatedLog log;
    private final PoolPlanner planner;
    private final Peers peers;
    private final Acceptance acceptance;
    private final Groups groups;
    private final Estimating estimating;
    private final Leadership leadership;
    private final Inheritance inheritance;

    GroupReceiver(
            Surroundings world,
            ReplicatedLog log,
            PoolPlanner planner,
            Peers peers,
            Acceptance acceptance,
            Groups groups,
            Estimating estimating,
            Leadership leadership,
            Inheritance inheritance) {
        this.world = world;
        this.log = log;
        this.planner = planner;
        this.peers = peers;
        this.acceptance = acceptance;
        this.groups = groups;
        this.estimating = estimating;
        this.inheritance = inheritance;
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
                if (leadership.isHeld() && estimating.isReady()) {
                    inheritance.answer(message.getHeritageQuery());
                }
            }
            case HERITAGE -> inheritance.take(message.getHeritage());
            case STORED -> leadership.records().ifPresent(records -> records.stored(message.getStored()));
            case KIND_NOT_SET -> {} // From a newer release.
        }
    }

    private void heard(int node, ShardNews news) {
        leadership.heard(node, news, planner.shards().heard(node, news, world.nowMillis()));
        if (news.hasStatus() || news.getEcho().getProcessId() != world.processId()) {
            var answer = GroupMessage.newBuilder().setClock(world.readClock());
            if (peers.inReach(log.leader())) {
                answer.setCoordinator(log.leader());
            }
            groups.send(node, news.getShard(), answer);
        }
        acceptance.review(leadership.isHeld());
    }
}
