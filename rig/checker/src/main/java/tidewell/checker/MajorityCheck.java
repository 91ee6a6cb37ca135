package tidewell.checker;

import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import tidewell.checker.Journals.Attempt;
import tidewell.checker.Journals.Exported;
import tidewell.checker.Journals.Fault;

/** Promise 5. */
final class MajorityCheck {
    /** Doubt about when a logged fault really began and ended. */
    private static final double GRACE_MICROS = 50_000;

    private final Drill drill;
    private final Journals journals;
    private final IdentityHashMap<Fault, Integer> sides;
    private final Findings findings;
    private final Map<String, List<Long>> replicas = new TreeMap<>();

    /** The rows of one partition have the same number in {@code sides}. */
    MajorityCheck(Drill drill, Journals journals, IdentityHashMap<Fault, Integer> sides, Findings findings) {
        this.drill = drill;
        this.journals = journals;
        this.sides = sides;
        this.findings = findings;
        drill.scenario
                .pools()
                .forEach(pool -> replicas.put(
                        pool.name(),
                        journals.nodes().stream()
                                .filter(node -> node.pools().contains(pool.name()))
                                .map(Journals.Node::id)
                                .toList()));
    }

    void run(Summary summary) {
        checkNodeList();
        for (Attempt attempt : journals.attempts()) {
            if (attempt.accepted()
                    && cutOff(attempt.pool(), attempt.sentMicros(), attempt.answeredMicros())
                            .contains(attempt.node())) {
                findings.breach(
                        Promise.MAJORITY,
                        "node " + attempt.node() + " accepted " + attempt.pool() + " seq " + attempt.seq()
                                + " while cut off");
            }
        }
        Map<String, Exported> exported = new HashMap<>();
        journals.revisions().forEach(row -> exported.put(row.revision().of(row.pool()), row));
        summary.pools.forEach((pool, sent) -> sent.arrivals.forEach(
                (revision, span) -> checkSent(pool, revision.of(pool), span.firstMicros(), exported)));
    }

    private void checkNodeList() {
        if (journals.nodes().size() != drill.scenario.nodes()
                || !journals.nodes().stream().allMatch(node -> node.cpuSeconds() > 0)) {
            findings.doubt("nodes", "nodes.csv does not give every node's CPU time");
        }
        replicas.entrySet().stream()
                .filter(pool -> pool.getValue().size() != drill.scenario.replicas())
                .findFirst()
                .ifPresent(pool -> findings.doubt(
                        "nodes", pool.getKey() + " does not have " + drill.scenario.replicas() + " replicas"));
    }

    private void checkSent(String pool, String name, double sentMicros, Map<String, Exported> exported) {
        Exported row = exported.get(name);
        if (cutOff(pool, sentMicros - Rules.SECOND_MICROS, sentMicros).size() >= drill.scenario.nodes()) {
            findings.breach(Promise.MAJORITY, name + " began over 1 s after every node had lost the majority");
        } else if (row != null) {
            double proposedMicros = drill.clocks.nodes().operatorMicros(row.node(), row.proposedMicros());
            if (cutOff(pool, proposedMicros, sentMicros).contains(row.node())) {
                findings.breach(
                        Promise.MAJORITY, name + " was proposed and sent while node " + row.node() + " was cut off");
            }
        } else if (cutOff(pool, sentMicros, sentMicros).stream().anyMatch(replicasOf(pool)::contains)) {
            findings.breach(Promise.MAJORITY, name + " was sent while a replica was cut off, and is not in epochs.csv");
        } else {
            findings.doubt("revisions", name + " was sent to units, but is not in epochs.csv");
        }
    }

    /** The nodes that could not reach a majority of the pool's replicas at any time in the span. */
    private Set<Long> cutOff(String pool, double sinceMicros, double untilMicros) {
        List<Fault> faults = journals.faults().stream()
                .filter(fault -> fault.node() != Cell.NONE
                        && fault.startMicros() + GRACE_MICROS <= sinceMicros
                        && untilMicros <= fault.endMicros() - GRACE_MICROS)
                .toList();
        List<Long> holders = replicasOf(pool);
        if (faults.isEmpty() || holders.isEmpty()) {
            return Set.of();
        }
        Set<Long> down = new HashSet<>();
        Map<Long, Integer> side = new HashMap<>();
        for (Fault fault : faults) {
            if (fault.action().equals("partition")) {
                side.put(fault.node(), sides.getOrDefault(fault, -1));
            } else if (fault.action().equals("kill") || fault.action().equals("pause")) {
                down.add(fault.node());
            }
        }
        return LongStream.range(0, drill.scenario.nodes())
                .boxed()
                .filter(node -> down.contains(node)
                        || 2
                                        * holders.stream()
                                                .filter(peer -> !down.contains(peer)
                                                        && Objects.equals(side.get(peer), side.get(node)))
                                                .count()
                                <= holders.size())
                .collect(toSet());
    }

    private List<Long> replicasOf(String pool) {
        return replicas.getOrDefault(pool, List.of());
    }
}
