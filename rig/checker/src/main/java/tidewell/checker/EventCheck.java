package tidewell.checker;

import static tidewell.checker.Rules.SECOND_MICROS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import tidewell.checker.Journals.Fault;
import tidewell.common.Numbers;
import tidewell.scenario.Event;
import tidewell.scenario.NodeFault;
import tidewell.scenario.NodeSelector;
import tidewell.scenario.UnitFault;

/** Whether the scenario's events really happened: a drill that spared the cluster proves nothing. */
record EventCheck(Drill drill, Journals journals, Summary summary, Collection<Offered> targets) {
    /** How far from its scheduled time an event may start. */
    static final double SLACK_SECONDS = 1;

    /** Returns, for each row of events.csv that was matched, its event's place in the scenario. */
    IdentityHashMap<Fault, Integer> run() {
        IdentityHashMap<Fault, Integer> matched = new IdentityHashMap<>();
        List<Event> events = drill.scenario.events();
        for (int i = 0; i < events.size(); i++) {
            List<Fault> rows = match(i, matched);
            switch (events.get(i)) {
                case Event.OnNodes event -> {
                    if (!rows.isEmpty()
                            && event.fault() instanceof NodeFault.Partition cut
                            && cut.clients() != NodeFault.Clients.CUT) {
                        checkOffers(event, rows);
                    } else if (!rows.isEmpty() && event.fault() instanceof NodeFault.Lag lag) {
                        checkLag(event, lag, rows);
                    }
                }
                case Event.OnUnits event -> {
                    if (event.fault() instanceof UnitFault.Replay replay) {
                        checkReplay(i, event, replay);
                    }
                }
            }
        }
        return matched;
    }

    private List<Fault> match(int index, IdentityHashMap<Fault, Integer> matched) {
        Event event = drill.scenario.events().get(index);
        List<Fault> rows = new ArrayList<>();
        expectedRows(event)
                .forEach((who, hits) -> journals.faults().stream()
                        .filter(row -> !matched.containsKey(row) && hits.test(row.node()) && fits(event, row))
                        .min(Comparator.comparingDouble(row -> offSeconds(event, row)))
                        .ifPresentOrElse(
                                row -> {
                                    matched.put(row, index);
                                    rows.add(row);
                                },
                                () -> summary.findings.doubt(
                                        "events",
                                        name(event) + " is not in events.csv at that time and length (" + who + ")")));
        return rows;
    }

    private static Map<String, LongPredicate> expectedRows(Event event) {
        if (!(event instanceof Event.OnNodes onNodes)) {
            return Map.of("units", node -> node == Cell.NONE);
        }
        return switch (onNodes.node()) {
            case NodeSelector.CoordinatorOf(String pool) -> Map.of("coordinator of " + pool, node -> node != Cell.NONE);
            case NodeSelector.Numbered(List<Integer> nodes) -> {
                Map<String, LongPredicate> each = new TreeMap<>();
                nodes.forEach(wanted -> each.put("node " + wanted, node -> node == wanted));
                yield each;
            }
        };
    }

    /** Only the part of an event up to the last target has a fixed length. */
    private boolean fits(Event event, Fault row) {
        double start = event.atSeconds();
        double end = drill.endSeconds(event);
        double last = drill.scenario.lastTargetSeconds();
        double least = Math.min(end, Math.max(last, start)) - start;
        double most = end > last ? Double.POSITIVE_INFINITY : least + 2;
        double length = (row.endMicros() - row.startMicros()) / SECOND_MICROS;
        return row.action().equals(event.action())
                && offSeconds(event, row) <= SLACK_SECONDS
                && (end == start || (0.95 * least - 0.2 <= length && length <= most));
    }

    private double offSeconds(Event event, Fault row) {
        return Math.abs(row.startMicros() - drill.clock(event.atSeconds())) / SECOND_MICROS;
    }

    /** A node that is offered nothing keeps promise 5 for free. */
    private void checkOffers(Event event, List<Fault> cut) {
        long due = drill.scenario.targets().stream()
                .filter(target -> event.atSeconds() + 0.5 <= target.atSeconds()
                        && target.atSeconds() <= drill.endSeconds(event) - 0.5)
                .count();
        long offers = journals.attempts().stream()
                .filter(attempt -> cut.stream()
                        .anyMatch(row -> row.node() == attempt.node()
                                && row.startMicros() <= attempt.sentMicros()
                                && attempt.sentMicros() <= row.endMicros()))
                .map(attempt -> new InPool(attempt.pool(), attempt.seq()))
                .distinct()
                .count();
        if (2 * offers < due) {
            summary.findings.doubt(
                    "offers", name(event) + ": only " + offers + " of " + due + " targets went to a cut-off node");
        }
    }

    /** While every majority of a pool spans a slow link, no target is accepted in much less than a round trip. */
    private void checkLag(Event event, NodeFault.Lag lag, List<Fault> slow) {
        double sinceMicros = slow.stream().mapToDouble(Fault::startMicros).max().orElseThrow() + Reach.GRACE_MICROS;
        double untilMicros = slow.stream().mapToDouble(Fault::endMicros).min().orElseThrow() - Reach.GRACE_MICROS;
        double leastMicros = 1_800 * lag.delayMillis() - 5_000;
        for (Offered offer : targets) {
            if (drill.scenario.replicas() > 1
                    && sinceMicros <= offer.dueMicros()
                    && offer.answeredMicros() <= Math.min(untilMicros, offer.dueMicros() + leastMicros)
                    && !hasQuickMajority(offer.target().pool(), slow)) {
                summary.findings.doubt(
                        "lag",
                        Offered.name(offer.target()) + " was accepted in less than the round trip of the "
                                + name(event));
            }
        }
    }

    private boolean hasQuickMajority(String pool, List<Fault> slow) {
        long quick = journals.replicas(pool).stream()
                .filter(node -> slow.stream().noneMatch(row -> row.node() == node))
                .count();
        return 2 * quick > drill.scenario.replicas();
    }

    /** The selected units must have refused old commands, and not just copies of fresh ones. */
    private void checkReplay(int index, Event event, UnitFault.Replay replay) {
        double now = drill.clock(event.atSeconds());
        LogSummary.Span unseen = new LogSummary.Span(now, now);
        boolean refusedOld = summary.pools.values().stream()
                .flatMap(pool -> pool.logs.values().stream())
                .flatMap(log -> log.refusedInReplay.getOrDefault(index, List.of()).stream()
                        .map(revision -> log.arrivals.getOrDefault(revision, unseen)))
                .anyMatch(span -> span.firstMicros() <= now - replay.ageSeconds() * SECOND_MICROS / 2);
        if (!refusedOld) {
            summary.findings.doubt("replay", "no old command was refused in the " + name(event));
        }
    }

    private static String name(Event event) {
        return event.action() + " at " + Numbers.plain(event.atSeconds()) + " s";
    }
}
