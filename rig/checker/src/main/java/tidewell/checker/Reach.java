package tidewell.checker;

import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import tidewell.checker.Journals.Fault;

/**
 * Which nodes were cut off from a majority, by the drill's log of events. The rows of one partition have the same
 * number in {@code sides}.
 */
record Reach(Drill drill, Journals journals, IdentityHashMap<Fault, Integer> sides) {
    /** Doubt about when a logged fault really began and ended. */
    static final double GRACE_MICROS = 50_000;

    /** The nodes that could not reach a majority of these replicas at any time in the span. */
    Set<Long> cutOff(List<Long> replicas, double sinceMicros, double untilMicros) {
        List<Fault> faults = journals.faults().stream()
                .filter(fault -> fault.node() != Cell.NONE
                        && fault.startMicros() + GRACE_MICROS <= sinceMicros
                        && untilMicros <= fault.endMicros() - GRACE_MICROS)
                .toList();
        if (faults.isEmpty() || replicas.isEmpty()) {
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
                .filter(node -> {
                    long reached = replicas.stream()
                            .filter(peer -> !down.contains(peer) && Objects.equals(side.get(peer), side.get(node)))
                            .count();
                    return down.contains(node) || 2 * reached <= replicas.size();
                })
                .collect(toSet());
    }
}
