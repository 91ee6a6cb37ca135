package tidewell.dispatch.planning;

import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.peers.SiblingGroups;
import tidewell.dispatch.shares.ShardTable;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.dispatch.wire.Heritage;
import tidewell.dispatch.wire.HeritageQuery;
import tidewell.planner.Planner;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;

/**
 * Hands a new shard's leader what its parent has learned of the units, while their last commands run out. Its followers
 * have it from their {@link CheckpointKeeper}. A parent that has rows of those units keeps them until the heir has logged its own.
 */
public final class ShardInheritance {
    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final SiblingGroups groups;
    private final Planner planner;
    private final ShardTable shards;
    private int nextSlot;
    private long askMillis;
    private long token;
    private long taughtMillis;

    /** On a parent's leader: the last heir that has said so. */
    private int loggedHeir = Shards.NONE;

    public ShardInheritance(
            ReplicaEnvironment environment, PoolState state, SiblingGroups groups, Planner planner, ShardTable shards) {
        this.environment = environment;
        this.state = state;
        this.groups = groups;
        this.planner = planner;
        this.shards = shards;
        askMillis = environment.nowMillis();
    }

    /**
     * On a leader: asks for the next units, or says that it has them all, if it is time to.
     *
     * @param rowsMillis the log has the rows that its planner wanted at this time
     */
    public void ask(long leadersToken, long rowsMillis, long nowMillis) {
        if (leadersToken != token) {
            // Its planner may have been rebuilt without them.
            token = leadersToken;
            nextSlot = 0;
        }
        Shard own = state.settings().getShard();
        int slots = own.getStage() == Shard.Stage.RELEASED
                ? Math.min(state.roster().size(), Shards.slotsAmong(own, own.getInheritedSlots()))
                : 0;
        boolean logged = nextSlot >= slots;
        if (slots > 0 && nowMillis >= askMillis && (!logged || rowsMillis > taughtMillis)) {
            askMillis = nowMillis + CheckpointKeeper.ASK_AGAIN_MILLIS;
            var query = GroupMessage.newBuilder()
                    .setHeritageQuery(HeritageQuery.newBuilder()
                            .setHeir(own)
                            .setLeaderNode(environment.node())
                            .setLogged(logged)
                            .setFromSlot(logged ? slots - 1 : nextSlot)
                            .setToSlot(Math.min(slots, nextSlot + CheckpointKeeper.UNITS_AT_ONCE)));
            groups.poolReplicas().forEach(replica -> groups.send(replica.node(), Shards.NONE, query));
        }
    }

    /** On the coordinator, and then on the parent's leader if that is another. */
    public void answer(HeritageQuery query) {
        Shard heir = query.getHeir();
        if (heir.getParent() != groups.shard()) {
            shards.leaderOf(heir.getParent())
                    .ifPresent(node -> groups.send(
                            node, heir.getParent(), GroupMessage.newBuilder().setHeritageQuery(query)));
            return;
        }
        if (query.getLogged()) {
            loggedHeir = heir.getNumber();
            return;
        }
        Shard own = Shards.slotsOf(state.settings());
        int firstSlot = Shards.localSlot(own, Shards.poolSlot(heir, query.getFromSlot()));
        int lastSlot = Shards.localSlot(own, Shards.poolSlot(heir, query.getToSlot() - 1));
        if (state.roster().has(firstSlot) && state.roster().has(lastSlot)) {
            var heritage =
                    Heritage.newBuilder().setFromSlot(query.getFromSlot()).setToSlot(query.getToSlot());
            heritage.setLessons(planner.lessons(
                    firstSlot, lastSlot + 1, heir.getModulus() / own.getModulus(), environment.nowMillis()));
            groups.send(
                    query.getLeaderNode(),
                    heir.getNumber(),
                    GroupMessage.newBuilder().setHeritage(heritage));
        }
    }

    public void take(Heritage heritage) {
        if (heritage.getFromSlot() == nextSlot
                && heritage.getToSlot() <= state.roster().size()) {
            planner.learn(nextSlot, heritage.getToSlot(), heritage.getLessons(), environment.nowMillis());
            nextSlot = heritage.getToSlot();
            askMillis = taughtMillis = environment.nowMillis();
        }
    }

    /** On a parent's leader: whether closing the heir that is taking over would lose what only this log's rows say. */
    boolean awaitsHeir() {
        Shard own = Shards.slotsOf(state.settings());
        return Shards.heirsOf(state.settings()).stream()
                .filter(heir -> heir.getStage() == Shard.Stage.RELEASED && heir.getNumber() != loggedHeir)
                .anyMatch(heir -> state.unread().keySet().stream()
                        .map(slot -> Shards.poolSlot(own, slot))
                        .anyMatch(slot -> slot < heir.getInheritedSlots() && Shards.owns(heir, slot)));
    }
}
