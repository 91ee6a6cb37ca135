package tidewell.checker;

import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import tidewell.checker.Journals.Fault;
import tidewell.scenario.Event;
import tidewell.scenario.Target;

/**
 * Finds the events that could be behind a miss. It goes by time and by what each one hit, so it names suspects and
 * proves nothing. {@code matched} gives each logged row's place among the events.
 */
record Suspects(Drill drill, Journals journals, IdentityHashMap<Fault, Integer> matched) {
    /** A pool suffers most just after a fault begins or ends, so the one that did so last comes first. */
    List<Event> of(PoolScore.Verdict verdict) {
        Target target = verdict.target();
        double untilSeconds = verdict.reached()
                ? replacedSeconds(target)
                : target.atSeconds() + drill.scenario.deadlineMillis(target.pool()) / 1000.0;
        List<Event> events = drill.scenario.events();
        return IntStream.range(0, events.size())
                .filter(i -> events.get(i).atSeconds() < untilSeconds
                        && target.atSeconds() <= drill.endSeconds(events.get(i)) + Rules.AFTER_FAULT_SECONDS
                        && touches(i, target.pool()))
                .mapToObj(events::get)
                .sorted(Comparator.comparingDouble(event ->
                        -(drill.endSeconds(event) < untilSeconds ? drill.endSeconds(event) : event.atSeconds())))
                .toList();
    }

    private double replacedSeconds(Target target) {
        List<Target> targets = drill.targetsByPool.getOrDefault(target.pool(), List.of());
        int next = Collections.binarySearch(targets, target, Comparator.comparingDouble(Target::atSeconds)) + 1;
        return next < targets.size() ? targets.get(next).atSeconds() : target.atSeconds() + Rules.LAST_HOLD_SECONDS;
    }

    private boolean touches(int index, String pool) {
        if (drill.scenario.events().get(index) instanceof Event.OnUnits event) {
            return event.units().coversPool(pool);
        }
        return journals.nodes().stream()
                .filter(node -> node.pools().stream().anyMatch(log -> log.equals(pool) || log.startsWith(pool + "/")))
                .anyMatch(node -> matched.entrySet().stream()
                        .anyMatch(row -> row.getValue() == index && row.getKey().node() == node.id()));
    }
}
