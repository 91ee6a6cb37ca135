package tidewell.verification.pool;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import tidewell.dispatch.PoolReplica;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.GroupWire;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.host.UnitLink;
import tidewell.dispatch.overload.StallWatch;
import tidewell.planner.Planner;
import tidewell.protocol.Ledger;
import tidewell.protocol.Shards;
import tidewell.protocol.Wire;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Downlink;
import tidewell.replication.RaftLog;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.testkit.NoLedger;
import tidewell.verification.world.Life;
import tidewell.verification.world.Tenant;

/** One process's production replica and planner, with its links to the units. */
final class Host implements Tenant {
    private static final long SIGHTED_EVERY_MILLIS = 500;

    /** No protobuf message begins with it. */
    private static final ByteString FOR_LEDGER = ByteString.copyFrom(new byte[1]);

    final PoolReplica replica;
    final Optional<PoolLedger> ledger;

    private final int shard;
    private final Life life;
    private final Audit audit;
    private final StallWatch stalls;
    private final Map<Integer, UnitLink> links = new HashMap<>();
    private long appliedSeq = -1;

    Host(
            int node,
            Life life,
            Wire wire,
            long processId,
            Audit audit,
            int shard,
            GroupWire groups,
            Optional<Archives> archives) {
        this.shard = shard;
        this.life = life;
        this.audit = audit;
        stalls = new StallWatch(life);
        ledger = archives.map(
                all -> all.ledger(shard, node, life, (to, message) -> wire.send(to, FOR_LEDGER.concat(message))));
        var environment = new ReplicaEnvironment(
                node, processId, life, life, wire, notice -> audit.truth.told(notice, life.trueMicros()));
        replica = new PoolReplica(
                environment, Planner::create, ledger.<Ledger>map(real -> real).orElseGet(NoLedger::new), shard, groups);
    }

    /** As a node's operator interfaces do. */
    void offer(Offer offer, Consumer<Answer> reply) {
        if (stalls.justWoke()) {
            reply.accept(new Answer.Refused(Answer.Cause.UNAVAILABLE, "this node has just stood still"));
        } else {
            replica.offer(offer, reply);
        }
    }

    void reports(Site site, ByteString payload) {
        replica.reports(links.computeIfAbsent(site.slot, _ -> new Link(site)), payload, life.nowMillis());
    }

    void closed(Site site) {
        Optional.ofNullable(links.remove(site.slot)).ifPresent(replica::closed);
    }

    @Override
    public void start(RaftLog log) {
        replica.start(log);
        ledger.ifPresent(real -> real.start(log));
        stalls.keepWatch(life);
        keepSighting(log);
    }

    private void keepSighting(RaftLog log) {
        if (shard == Shards.NONE && log.caughtUp() && appliedSeq >= 0) {
            audit.lapses.sighted(life, appliedSeq);
        }
        life.schedule(() -> keepSighting(log), SIGHTED_EVERY_MILLIS);
    }

    @Override
    public void receive(int node, ByteString message) {
        if (message.startsWith(FOR_LEDGER)) {
            ledger.orElseThrow().receive(node, message.substring(1));
        } else {
            replica.receive(node, message);
        }
    }

    @Override
    public void appended(long term, ByteString entry) {
        audit.appended(shard, PoolRecord.parse(entry), life);
        replica.appended(term, entry);
    }

    @Override
    public void apply(long term, ByteString entry) {
        replica.apply(term, entry);
        Entry applied = PoolRecord.parse(entry);
        if (applied.hasAllocation() && applied.getToken() == term) {
            appliedSeq = applied.getAllocation().getSeq();
        }
    }

    @Override
    public List<ByteString> snapshot() {
        return replica.snapshot();
    }

    @Override
    public void restore(List<ByteString> chunks) {
        replica.restore(chunks);
    }

    private final class Link implements UnitLink {
        private final Site site;

        Link(Site site) {
            this.site = site;
        }

        @Override
        public boolean speaksFor(Unit unit) {
            return unit.getName().equals(PoolWorld.unit(site.slot).getName());
        }

        @Override
        public boolean congested() {
            return false;
        }

        @Override
        public void send(Downlink message) {
            if (message.hasCommands()) {
                audit.sent(message.getCommands());
            }
            site.sendDown(message, life.step());
        }

        @Override
        public void reject(String reason) {
            throw new AssertionError("an honest unit was rejected: " + reason);
        }
    }
}
