package tidewell.verification.pool;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import tidewell.agent.Outcome;
import tidewell.dispatch.host.Answer;
import tidewell.protocol.Shards;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.unit.Commands;
import tidewell.verification.world.Check;
import tidewell.verification.world.Cluster;
import tidewell.verification.world.Life;

/** The checkers of one run. They see true time and true power, and share no code with the dispatcher. */
final class Audit {
    private record Revision(int shard, long token, long stamp) {}

    final Map<String, Long> counts = new TreeMap<>();
    final FenceChecker fence;
    final SilenceChecker neverSilent;
    final LapseChecker lapses;
    final Truth truth;
    final RecordChecker recorded;

    private final Cluster<?> cluster;
    private final Map<Revision, Allocation> proposals = new HashMap<>();
    private final Map<Integer, Cluster<?>> logs = new HashMap<>();
    private final PoolRecord record;
    private final TargetChecker durable;
    private final ShardChecker shards;

    Audit(Cluster<?> cluster, PoolSettings pool) {
        this.cluster = cluster;
        record = new PoolRecord(cluster.chronicle);
        durable = new TargetChecker(cluster.timeline, record);
        fence = new FenceChecker(cluster.timeline, this::count);
        truth = new Truth(pool);
        neverSilent = new SilenceChecker(cluster.timeline, record, truth, this::count);
        lapses = new LapseChecker(cluster.timeline, truth, this::count);
        recorded = new RecordChecker(cluster.timeline, record, this::count);
        shards = new ShardChecker(cluster.timeline, record, truth, this::count);
        logs.put(Shards.NONE, cluster);
    }

    void addShard(Shard shard, Cluster<?> log) {
        var own = new PoolRecord(log.chronicle);
        logs.put(shard.getNumber(), log);
        recorded.addShard(shard, own);
        shards.add(shard.getNumber(), own);
    }

    void handled(int slot, Commands commands, Outcome outcome, boolean clockSound) {
        long stamp = Stamp.of(commands.getEpoch(), commands.getRevision());
        fence.handled(slot, commands.getToken(), stamp, outcome, clockSound);
        shards.handled(slot, commands, outcome);
    }

    boolean saidToBeMetSince(long trueMicros) {
        return truth.lastMetMicros() >= trueMicros;
    }

    void count(String what) {
        counts.merge(what, 1L, Long::sum);
    }

    void offered(Target target, long unseenMicros) {
        durable.offered(target);
        neverSilent.offered(target, unseenMicros);
    }

    void answered(Target target, int node, long offeredMicros, Answer answer) {
        count("answers " + answer.getClass().getSimpleName());
        durable.answered(target, answer);
        if (answer instanceof Answer.Accepted(long epoch, boolean outdated)) {
            neverSilent.accepted(epoch);
            truth.wasAccepted(target);
            shards.accepted(epoch, target, outdated);
        }
        if (cluster.cutOffSince(node, offeredMicros)) {
            count("answers from a minority");
            cluster.timeline.require(
                    !(answer instanceof Answer.Accepted), Check.MINORITY_REFUSES, "node %d accepted %s", node, target);
        }
    }

    void appended(int shard, Entry entry, Life replica) {
        if (entry.hasAllocation()) {
            Allocation proposal = entry.getAllocation();
            proposals.put(
                    new Revision(shard, entry.getToken(), Stamp.of(proposal.getEpoch(), proposal.getRevision())),
                    proposal);
            if (shard == Shards.NONE) {
                neverSilent.appended(proposal, replica);
            }
        }
    }

    void sent(Commands commands) {
        recorded.sent(commands);
        Allocation proposal = proposals.get(new Revision(
                ShardChecker.shardOf(commands),
                ShardChecker.termOf(commands),
                Stamp.of(commands.getEpoch(), commands.getRevision())));
        boolean proposedWhileCutOff = proposal != null
                && Objects.requireNonNull(logs.get(ShardChecker.shardOf(commands)))
                        .cutOffSince(proposal.getNode(), proposal.getProposedUs());
        cluster.timeline.require(
                !proposedWhileCutOff,
                Check.MINORITY_REFUSES,
                "epoch %d revision %d was proposed on the minority's side and sent",
                commands.getEpoch(),
                commands.getRevision());
    }

    PoolRecord record() {
        return record;
    }

    void finish() {
        durable.finish();
        neverSilent.finish();
        lapses.finish();
        recorded.finish();
        shards.finish();
    }
}
