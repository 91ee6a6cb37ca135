package tidewell.verification.node;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tidewell.verification.machine.Network;
import tidewell.verification.machine.Program;
import tidewell.verification.machine.WebCall;
import tidewell.web.Json;
import tools.jackson.databind.JsonNode;

/** Follows every node's streams of verdicts and alarms, as the operators are told to. */
final class Ears {
    private static final long RECONNECT_MILLIS = 250;

    /** A node that has just started or woken needs this long to miss the others. */
    private static final long SETTLED_MILLIS = 3_500;

    private final Town town;
    private final Program program;
    private final Map<Integer, Stream> streams = new TreeMap<>();
    private final Map<Integer, Stream> alarmStreams = new TreeMap<>();
    private final AlarmChecker alarms;

    Ears(Town town) {
        this.town = town;
        alarms = new AlarmChecker(town, this);
        program = town.program("the listener");
        town.timeline.every(500, this::lookForWitnesses);
        town.timeline.every(RECONNECT_MILLIS, () -> town.nodes.ids().forEach(this::keepListening));
    }

    private void keepListening(int node) {
        streams.computeIfAbsent(node, _ -> new Stream(node, "/v1/verdicts", () -> event -> note(node, event)))
                .keepOpen();
        alarmStreams
                .computeIfAbsent(node, _ -> new Stream(node, "/v1/alarms", () -> alarms.listenTo(node)))
                .keepOpen();
        if (hasHeardSince(node, town.timeline.nowMicros())) {
            alarms.noteStanding(node);
        }
    }

    private void lookForWitnesses() {
        long nowMicros = town.timeline.nowMicros();
        for (Books books : town.pools.values()) {
            List<Integer> knowing = town.nodes.ids().stream()
                    .filter(node -> town.nodes.knows(node, books.name))
                    .toList();
            town.timeline.after(books.deadlineMillis + SETTLED_MILLIS, () -> {
                if (knowing.stream().anyMatch(node -> hasHeardSince(node, nowMicros))) {
                    books.witnessedMicros.add(town.timeline.nowMicros());
                }
            });
        }
    }

    /** The node has run without a stop since then, and its stream has been open. */
    boolean hasHeardSince(int node, long trueMicros) {
        return Optional.ofNullable(streams.get(node))
                        .filter(stream -> stream.openedMicros <= trueMicros)
                        .isPresent()
                && town.nodes
                        .find(node)
                        .filter(running -> running.program().ranSince(trueMicros))
                        .isPresent();
    }

    private final class Stream {
        private final int node;
        private final String path;
        private final Supplier<Consumer<JsonNode>> listeners;
        private final StringBuilder unread = new StringBuilder();
        private String lastId = "";
        private boolean dialled;
        private long openedMicros = Books.NEVER;

        /** @param listeners gives one for each connection */
        Stream(int node, String path, Supplier<Consumer<JsonNode>> listeners) {
            this.node = node;
            this.path = path;
            this.listeners = listeners;
        }

        void keepOpen() {
            if (!dialled) {
                dialled = true;
                unread.setLength(0);
                Map<String, List<String>> headers =
                        lastId.isEmpty() ? Map.of() : Map.of("Last-Event-ID", List.of(lastId));
                var call = new WebCall(program, "GET", Nodes.address(node, path), headers, new byte[0]);
                Consumer<JsonNode> listener = listeners.get();
                var _ = call.streamTo(bytes -> read(bytes.toStringUtf8(), listener))
                        .reply
                        .whenComplete((_, _) -> {
                            dialled = false;
                            openedMicros = Books.NEVER;
                        });
            }
        }

        private void read(String text, Consumer<JsonNode> listener) {
            openedMicros = Math.min(openedMicros, town.timeline.nowMicros());
            unread.append(text);
            for (int end = unread.indexOf("\n"); end >= 0; end = unread.indexOf("\n")) {
                String line = unread.substring(0, end);
                unread.delete(0, end + 1);
                if (line.startsWith("id: ")) {
                    lastId = line.substring("id: ".length());
                } else if (line.startsWith("data: ")) {
                    listener.accept(Json.MAPPER.readTree(line.substring("data: ".length())));
                }
            }
        }
    }

    private static Optional<Books.Bounds> bounds(JsonNode event, Books books) {
        double scale = books.offtakePositive ? -1e3 : 1e3;
        double oneWatts = scale * event.path("least_kw").asDouble(0);
        double otherWatts = scale * event.path("most_kw").asDouble(0);
        return Optional.of(event)
                .filter(_ -> event.hasNonNull("least_kw"))
                .map(_ -> new Books.Bounds(
                        Math.min(oneWatts, otherWatts), Math.max(oneWatts, otherWatts), micros(event, "as_of")));
    }

    private static long micros(JsonNode event, String field) {
        return ChronoUnit.MICROS.between(
                        Instant.EPOCH, Instant.parse(event.path(field).asString()))
                - Network.START_MICROS;
    }

    private void note(int node, JsonNode event) {
        Books books = town.books(event.path("pool").asString());
        var told = new Books.Told(
                town.timeline.nowMicros(),
                micros(event, "raised"),
                node,
                event.path("epoch").asLong(),
                event.hasNonNull("seq") ? event.path("seq").asLong() : null,
                event.path("kind").asString(),
                event.path("repeat").asInt(),
                event.path("kw").asDouble(0),
                event.path("cause").asString(),
                event.path("awaiting_meters").asBoolean(),
                bounds(event, books));
        town.count("notices " + told.kind());
        books.notices.add(told);
    }
}
