package tidewell.verification.node;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidewell.verification.machine.Network;
import tidewell.verification.machine.Program;
import tidewell.verification.machine.WebCall;
import tidewell.web.Json;
import tools.jackson.databind.JsonNode;

/** Follows every node's stream of verdicts, as the operators are told to. */
final class Ears {
    private static final long RECONNECT_MILLIS = 250;
    /** A node that has just started or woken needs this long to miss the others. */
    private static final long SETTLED_MILLIS = 3_500;

    private final Town town;
    private final Program program;
    private final Map<Integer, Stream> streams = new TreeMap<>();

    Ears(Town town) {
        this.town = town;
        program = town.program("the listener");
        town.timeline.every(500, this::lookForWitnesses);
        town.timeline.every(
                RECONNECT_MILLIS,
                () -> town.nodes
                        .ids()
                        .forEach(node ->
                                streams.computeIfAbsent(node, Stream::new).keepOpen()));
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
        private final StringBuilder unread = new StringBuilder();
        private String lastId = "";
        private boolean dialled;
        private long openedMicros = Books.NEVER;

        Stream(int node) {
            this.node = node;
        }

        void keepOpen() {
            if (!dialled) {
                dialled = true;
                unread.setLength(0);
                Map<String, List<String>> headers =
                        lastId.isEmpty() ? Map.of() : Map.of("Last-Event-ID", List.of(lastId));
                var call = new WebCall(program, "GET", Nodes.address(node, "/v1/verdicts"), headers, new byte[0]);
                var _ = call.streamTo(bytes -> read(bytes.toStringUtf8())).reply.whenComplete((_, _) -> {
                    dialled = false;
                    openedMicros = Books.NEVER;
                });
            }
        }

        private void read(String text) {
            openedMicros = Math.min(openedMicros, town.timeline.nowMicros());
            unread.append(text);
            for (int end = unread.indexOf("\n"); end >= 0; end = unread.indexOf("\n")) {
                String line = unread.substring(0, end);
                unread.delete(0, end + 1);
                if (line.startsWith("id: ")) {
                    lastId = line.substring("id: ".length());
                } else if (line.startsWith("data: ")) {
                    note(Json.MAPPER.readTree(line.substring("data: ".length())));
                }
            }
        }

        private void note(JsonNode event) {
            var told = new Books.Told(
                    town.timeline.nowMicros(),
                    ChronoUnit.MICROS.between(
                                    Instant.EPOCH,
                                    Instant.parse(event.path("raised").asString()))
                            - Network.START_MICROS,
                    node,
                    event.path("epoch").asLong(),
                    event.hasNonNull("seq") ? event.path("seq").asLong() : null,
                    event.path("kind").asString(),
                    event.path("repeat").asInt(),
                    event.path("kw").asDouble(0),
                    event.path("cause").asString());
            town.count("notices " + told.kind());
            town.books(event.path("pool").asString()).notices.add(told);
        }
    }
}
