package tidewell.drill.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import tidewell.common.TableWriter;
import tidewell.drill.support.Tasks;
import tidewell.drill.support.WallClock;
import tidewell.web.Json;
import tidewell.web.NodeClient;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Listens to every node's notices, since any node may be lost, and keeps the first copy of each. */
final class Notices implements AutoCloseable {
    private static final List<String> COLUMNS =
            List.of("pool", "epoch", "kind", "kw", "received_us", "node", "cause", "awaiting_meters");
    private static final Set<String> KINDS_ABOUT_TARGETS = Set.of("short", "unconfirmed");
    private static final Duration RECONNECT_GAP = Duration.ofMillis(100);
    /** Nodes send a heartbeat. A stream without one may lead to a machine that has lost its power. */
    private static final Duration SILENCE_LIMIT = Duration.ofSeconds(3);

    private static final long MISSED_HEARTBEAT_MICROS = 1_300_000;
    /** In the node column. */
    private static final int OPERATOR = -1;

    /** A shortfall that lasts, or comes back, is told again with a higher {@code repeat}. */
    private record Subject(String pool, long epoch, String kind, long repeat) {}

    private record Notice(
            Subject subject, double kw, long receivedMicros, int node, String cause, boolean awaitingMeters) {}

    private final Map<Subject, Notice> heard = new ConcurrentHashMap<>();
    private final AtomicLongArray heardMicros;
    /** A notice counts from when it is read, so reading waits behind no other task. */
    private final Tasks tasks = Tasks.dedicated("notices");

    Notices(List<NodeClient> nodes) {
        heardMicros = new AtomicLongArray(nodes.size());
        for (int node = 0; node < nodes.size(); node++) {
            tasks.start(new Subscription(node, nodes.get(node))::keepUp);
        }
    }

    /** The operator's own word on a target that no node can speak of. Each {@code round} makes one notice at most. */
    void doubt(String pool, long epoch, long round) {
        var subject = new Subject(pool, epoch, "unconfirmed", -round);
        heard.putIfAbsent(
                subject, new Notice(subject, Double.NaN, WallClock.nowMicros(), OPERATOR, "no_replica", false));
    }

    /** Its stream has missed a heartbeat. */
    boolean isSilent(int node) {
        return WallClock.nowMicros() - heardMicros.get(node) > MISSED_HEARTBEAT_MICROS;
    }

    void write(Path file) {
        try (var table = TableWriter.create(file, COLUMNS)) {
            heard.values().stream()
                    .sorted(Comparator.comparingLong(Notice::receivedMicros))
                    .forEach(notice -> table.text(notice.subject.pool)
                            .whole(notice.subject.epoch)
                            .text(notice.subject.kind)
                            .number(notice.kw)
                            .whole(notice.receivedMicros)
                            .whole(notice.node)
                            .text(notice.cause)
                            .whole(notice.awaitingMeters ? 1 : 0)
                            .endRow());
        }
    }

    @Override
    public void close() {
        tasks.close();
    }

    /** One node's stream of server-sent events, resumed where it broke off. */
    private final class Subscription {
        private final int node;
        private final NodeClient client;
        private final AtomicLong silentAtMicros = new AtomicLong();
        private String lastEventId = "";

        Subscription(int node, NodeClient client) {
            this.node = node;
            this.client = client;
        }

        void keepUp() throws InterruptedException {
            while (true) {
                var request = client.request("/v1/notices").timeout(SILENCE_LIMIT);
                if (!lastEventId.isEmpty()) {
                    request.header("Last-Event-ID", lastEventId);
                }
                try (InputStream stream = client.send(request.build()).body()) {
                    read(stream);
                } catch (IOException | JacksonException _) {
                    // The node is down or out of reach, for now.
                }
                Thread.sleep(RECONNECT_GAP);
            }
        }

        private void read(InputStream stream) throws IOException {
            silentAtMicros.set(WallClock.after(SILENCE_LIMIT));
            try (var watchdog = Tasks.light("notice-watchdog")) {
                watchdog.start(() -> closeWhenSilent(stream));
                var lines = new BufferedReader(new InputStreamReader(stream, UTF_8));
                for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                    silentAtMicros.set(WallClock.after(SILENCE_LIMIT));
                    heardMicros.set(node, WallClock.nowMicros());
                    if (line.startsWith("id:")) {
                        lastEventId = line.substring("id:".length()).strip();
                    } else if (line.startsWith("data:")) {
                        hear(Json.MAPPER.readTree(line.substring("data:".length())));
                    }
                }
            }
        }

        private void closeWhenSilent(InputStream stream) throws IOException, InterruptedException {
            while (WallClock.nowMicros() < silentAtMicros.get()) {
                WallClock.sleepUntil(silentAtMicros.get());
            }
            stream.close();
        }

        private void hear(JsonNode json) {
            String kind = json.path("kind").asString("");
            if (KINDS_ABOUT_TARGETS.contains(kind)) {
                var subject = new Subject(
                        json.required("pool").asString(),
                        json.required("epoch").asLong(),
                        kind,
                        json.path("repeat").asLong(0));
                double kw = json.path("kw").asDouble(Double.NaN);
                String cause = json.path("cause").asString("");
                boolean awaiting = json.path("awaiting_meters").asBoolean(false);
                heard.putIfAbsent(subject, new Notice(subject, kw, WallClock.nowMicros(), node, cause, awaiting));
            }
        }
    }
}
