package tidewell.checker;

import static tidewell.checker.LogSummary.NO_SHARD;
import static tidewell.checker.Rules.SECOND_MICROS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tidewell.checker.Journals.Attempt;
import tidewell.checker.Journals.Exported;

/** Promise 5. */
final class MajorityCheck {
    /** The longest that a shard may go on without its pool's majority. */
    private static final int GRANT_SECONDS = 3;

    private final Drill drill;
    private final Journals journals;
    private final Reach reach;
    private final Findings findings;
    private final Map<String, List<Long>> replicas = new HashMap<>();
    private final Map<String, Exported> exported = new HashMap<>();

    MajorityCheck(Drill drill, Journals journals, Reach reach, Findings findings) {
        this.drill = drill;
        this.journals = journals;
        this.reach = reach;
        this.findings = findings;
    }

    void run(Summary summary) {
        checkNodeList(summary);
        journals.attempts().forEach(this::checkAccepted);
        journals.revisions().forEach(row -> exported.put(row.name(), row));
        journals.shardRevisions().forEach(this::noteShardRevision);
        summary.pools.forEach(this::checkPool);
    }

    private void checkNodeList(Summary summary) {
        if (journals.nodes().size() != drill.scenario.nodes()
                || !journals.nodes().stream().allMatch(node -> node.cpuSeconds() > 0)) {
            findings.doubt("nodes", "nodes.csv does not give every node's CPU time");
        }
        Map<String, Integer> counts = new TreeMap<>();
        drill.scenario
                .pools()
                .forEach(pool -> counts.put(pool.name(), replicasOf(pool.name()).size()));
        summary.pools.forEach((pool, sent) -> sent.logs.forEach((shard, log) -> {
            String name = LogSummary.name(pool, shard);
            boolean bornInDrill = log.tookUnits && replicasOf(name).isEmpty();
            if (!bornInDrill) {
                counts.put(name, replicasOf(name).size());
            }
        }));
        counts.entrySet().stream()
                .filter(log -> log.getValue() != drill.scenario.replicas())
                .findFirst()
                .ifPresent(log -> findings.doubt(
                        "nodes", log.getKey() + " does not have " + drill.scenario.replicas() + " replicas"));
    }

    private void checkAccepted(Attempt attempt) {
        if (attempt.accepted()
                && cutOff(attempt.pool(), attempt.sentMicros(), attempt.answeredMicros())
                        .contains(attempt.node())) {
            breach("node " + attempt.node() + " accepted " + attempt.pool() + " seq " + attempt.seq()
                    + " while cut off");
        }
    }

    private void noteShardRevision(Exported row) {
        if (exported.put(row.name(), row) != null) {
            findings.doubt("revisions", row.name() + " is in epochs.csv twice");
        } else if (row.node() == Cell.NONE || Double.isNaN(row.proposedMicros())) {
            findings.doubt("revisions", row.name() + " does not say who proposed it, and when");
        }
    }

    private void checkPool(String pool, PoolSummary sent) {
        Map<Long, Double> beganMicros = new TreeMap<>();
        sent.logs.forEach((shard, log) -> log.arrivals.forEach((revision, span) -> {
            checkSent(LogSummary.name(pool, shard), revision, span.firstMicros());
            if (shard != NO_SHARD) {
                checkGranted(pool, LogSummary.name(pool, shard), revision, span.firstMicros());
                beganMicros.merge(revision.epoch(), span.firstMicros(), Math::min);
            }
        }));
        // Any command of a shard sends its pool's revision 0.
        beganMicros.forEach((epoch, sentMicros) -> {
            Exported row = exported.get(new Revision(epoch, 0).of(pool));
            if (row != null) {
                checkProposer(pool, row, sentMicros);
            }
        });
    }

    private void checkSent(String log, Revision revision, double sentMicros) {
        String name = revision.of(log);
        Exported row = exported.get(name);
        if (cutOff(log, sentMicros - SECOND_MICROS, sentMicros).size() >= drill.scenario.nodes()) {
            breach(name + " began over 1 s after every node had lost the majority");
        } else if (row != null) {
            checkProposer(log, row, sentMicros);
        } else if (cutOff(log, sentMicros, sentMicros).stream().anyMatch(replicasOf(log)::contains)) {
            breach(name + " was sent while a replica was cut off, and is not in epochs.csv");
        } else {
            findings.doubt("revisions", name + " was sent to units, but is not in epochs.csv");
        }
    }

    private void checkProposer(String log, Exported row, double sentMicros) {
        if (cutOff(log, row.proposedMicros(drill.clocks), sentMicros).contains(row.node())) {
            breach(row.name() + " was proposed and sent while node " + row.node() + " was cut off");
        }
    }

    /** What a shard needs of its pool's majority. */
    private void checkGranted(String pool, String log, Revision revision, double sentMicros) {
        String name = revision.of(log);
        Exported row = exported.get(name);
        Set<Long> withoutShard = cutOff(log, sentMicros - SECOND_MICROS, sentMicros);
        Set<Long> withoutEither =
                new HashSet<>(cutOff(pool, sentMicros - (GRANT_SECONDS + 1) * SECOND_MICROS, sentMicros));
        withoutEither.addAll(withoutShard);
        if (!exported.containsKey(new Revision(revision.epoch(), 0).of(pool))) {
            breach(name + " was sent, but its pool has no such epoch");
        } else if (row != null
                && cutOff(pool, row.proposedMicros(drill.clocks) - GRANT_SECONDS * SECOND_MICROS, sentMicros)
                        .contains(row.node())) {
            breach(name + " was proposed by a node that had been cut off from its pool for " + GRANT_SECONDS + " s");
        } else if (withoutEither.size() >= drill.scenario.nodes() && withoutShard.size() < drill.scenario.nodes()) {
            breach(name + " began over " + (GRANT_SECONDS + 1) + " s after the shard's majority had lost its pool's");
        }
    }

    private Set<Long> cutOff(String log, double sinceMicros, double untilMicros) {
        return reach.cutOff(replicasOf(log), sinceMicros, untilMicros);
    }

    private List<Long> replicasOf(String log) {
        return replicas.computeIfAbsent(log, journals::replicas);
    }

    private void breach(String example) {
        findings.breach(Promise.MAJORITY, example);
    }
}
