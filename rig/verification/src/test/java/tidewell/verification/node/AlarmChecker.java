package tidewell.verification.node;

import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tidewell.dispatch.notices.AlarmEpisode;
import tidewell.verification.world.Check;
import tools.jackson.databind.JsonNode;

/** Checks the streams of alarms: an episode has one id, and its end is final. */
final class AlarmChecker {
    private record Id(String pool, long number) {}

    private record Judged(long startMillis, long heardMicros) {}

    private final Town town;
    private final Ears ears;
    /** Those that coordinators have given. */
    private final Map<Id, Judged> judged = new HashMap<>();

    /** The pools whose alarm stands, by each node's newest connection. */
    private final Map<Integer, Set<String>> standing = new HashMap<>();

    AlarmChecker(Town town, Ears ears) {
        this.town = town;
        this.ears = ears;
    }

    void noteStanding(int node) {
        standing.getOrDefault(node, Set.of())
                .forEach(pool -> town.books(pool).alarmedMicros.add(town.timeline.nowMicros()));
    }

    /** For the events of one connection. */
    Consumer<JsonNode> listenTo(int node) {
        Set<Id> ended = new HashSet<>();
        Set<String> pools = new HashSet<>();
        standing.put(node, pools);
        return event -> {
            var id = new Id(event.path("pool").asString(), event.path("id").asLong());
            if (event.hasNonNull("end")) {
                ended.add(id);
                pools.remove(id.pool);
                return;
            }
            pools.add(id.pool);
            noteStanding(node);
            town.timeline.require(
                    !ended.contains(id),
                    Check.TRUE_NOTICES,
                    "on node %d an alarm had ended, and stood again: %s",
                    node,
                    event);
            if (!event.path("cause").asString().equals("no_coordinator")) {
                checkIsTheOnlyOne(id, node, event);
            }
        };
    }

    /** No episode ends before a calm. Ids rise, so after a clock that was ahead they are no times. A node that stops may forget or miss one. */
    private void checkIsTheOnlyOne(Id id, int node, JsonNode event) {
        // Each timer that hears no coordinator has an alarm of its own, whose id is older than its start.
        long startMillis = Instant.parse(event.path("start").asString()).toEpochMilli();
        boolean timers = startMillis > id.number;
        if (timers || judged.putIfAbsent(id, new Judged(startMillis, town.timeline.nowMicros())) != null) {
            return;
        }
        town.count("episodes");
        List<Id> twins = judged.entrySet().stream()
                .filter(other -> town.nodes.ids().stream()
                        .allMatch(each -> ears.hasHeardSince(each, other.getValue().heardMicros)))
                .filter(other -> Math.abs(other.getValue().startMillis - startMillis)
                        < AlarmEpisode.CALM_MILLIS - Books.CLOCKS_APART_MICROS / 1_000)
                .map(Map.Entry::getKey)
                .filter(other -> other.pool.equals(id.pool) && !other.equals(id))
                .toList();
        town.timeline.require(
                twins.isEmpty(), Check.TRUE_NOTICES, "node %d gave the episode %s another id: %s", node, twins, event);
    }
}
