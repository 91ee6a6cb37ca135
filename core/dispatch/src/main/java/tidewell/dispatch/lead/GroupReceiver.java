package tidewell.dispatch.lead;

import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.peers.SiblingGroups;
import tidewell.dispatch.planning.PlannerStarter;
import tidewell.dispatch.planning.ShardInheritance;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.verdict.DurableAcceptance;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.dispatch.wire.ShardNews;
import tidewell.protocol.ReplicatedLog;

/** Takes what the pool's other logs say: a shard's news for the pool, and the pool's grants for a shard. */
public final class GroupReceiver {
    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final PoolPlanner planner;
    private final ReplicaPeers peers;
    private final DurableAcceptance acceptance;
    private final SiblingGroups groups;
    private final PlannerStarter plannerStarter;
    private final Leadership leadership;
    private final ShardInheritance inheritance;

    public GroupReceiver(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolPlanner planner,
            ReplicaPeers peers,
            DurableAcceptance acceptance,
            SiblingGroups groups,
            PlannerStarter plannerStarter,
            Leadership leadership,
            ShardInheritance inheritance) {
        this.environment = environment;
        this.log = log;
        this.planner = planner;
        this.peers = peers;
        this.acceptance = acceptance;
        this.groups = groups;
        this.plannerStarter = plannerStarter;
        this.inheritance = inheritance;
        this.leadership = leadership;
    }

    public void receive(int node, GroupMessage message) {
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
                if (leadership.isHeld() && plannerStarter.isReady()) {
                    inheritance.answer(message.getHeritageQuery());
                }
            }
            case HERITAGE -> inheritance.take(message.getHeritage());
            case STORED -> leadership.records().ifPresent(records -> records.stored(message.getStored()));
            case KIND_NOT_SET -> {} // From a newer release.
        }
    }

    private void heard(int node, ShardNews news) {
        leadership.heard(node, news, planner.shards().heard(node, news, environment.nowMillis()));
        if (news.hasStatus() || news.getEcho().getProcessId() != environment.processId()) {
            var answer = GroupMessage.newBuilder().setClock(environment.readClock());
            if (peers.inReach(log.leader())) {
                answer.setCoordinator(log.leader());
            }
            groups.send(node, news.getShard(), answer);
        }
        acceptance.review(leadership.isHeld());
    }
}
