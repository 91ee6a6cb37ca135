package tidewell.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tidewell.node.runtime.NodeCounters;
import tidewell.node.runtime.ProcessClock;
import tidewell.protocol.Clock;
import tidewell.testkit.TestPorts;
import tidewell.web.Json;
import tidewell.web.NodeClient;
import tidewell.web.identity.Credentials;
import tools.jackson.databind.JsonNode;

/** Real nodes on loopback, inside the test's process. */
final class TestCluster implements AutoCloseable {
    static final String POOLS = "pool,sold_kw,offtake_positive\nup,100,false\nofftake,100,true\n";
    static final String UNITS = """
            unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh
            u1,up,acme,cloud,10,10,20
            u2,up,bolt,cloud,10,10,20
            """;

    private final Path folder;
    private final List<Integer> ports = new ArrayList<>();
    private final Map<Integer, Node> running = new TreeMap<>();
    private final String scheme;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private volatile long aheadMicros;

    /** With {@code pki}, each node takes its identity from there. No node is started. */
    TestCluster(Path folder, int size, @Nullable Path pki) throws IOException {
        this.folder = folder;
        this.scheme = pki == null ? "http" : "https";
        var nodes = new StringBuilder("nodes:\n");
        for (int id = 0; id < size; id++) {
            nodes.append("  - {id: %d, host: 127.0.0.1, peer_port: %d, http_port: %d, mqtt_port: %d}\n"
                    .formatted(id, freePort(), freePort(), freePort()));
        }
        for (int id = 0; id < size; id++) {
            String tls = pki == null ? "" : "tls: " + pki.resolve("node-" + id) + "\n";
            Files.writeString(config(id), "node: " + id + "\ndata: data" + id + "\n" + tls + nodes);
        }
    }

    int freePort() {
        ports.add(TestPorts.claim());
        return ports.getLast();
    }

    /** Writes the config of the next node, as one that joins the founders, and returns the options that describe it. */
    List<String> configureJoiner(int id) throws IOException {
        List<Integer> own = List.of(freePort(), freePort(), freePort());
        String founder = Files.readString(config(0));
        Files.writeString(
                config(id),
                "node: %d\ndata: data%d\njoins: {host: 127.0.0.1, peer_port: %d, http_port: %d, mqtt_port: %d}\n%s"
                        .formatted(
                                id,
                                id,
                                own.get(0),
                                own.get(1),
                                own.get(2),
                                founder.substring(founder.indexOf("nodes:"))));
        return List.of(
                "--host=127.0.0.1",
                "--peer-port=" + own.get(0),
                "--http-port=" + own.get(1),
                "--mqtt-port=" + own.get(2));
    }

    static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    Path config(int id) {
        return folder.resolve("node" + id + ".yaml");
    }

    int peerPort(int id) {
        return ports.get(3 * id);
    }

    int mqttPort(int id) {
        return ports.get(3 * id + 2);
    }

    URI address(int id) {
        return URI.create(scheme + "://127.0.0.1:" + ports.get(3 * id + 1));
    }

    void start(int... ids) {
        for (int id : ids) {
            startAhead(id, Duration.ZERO);
        }
    }

    /** With a clock that is so far ahead of the others'. */
    void startAhead(int id, Duration error) {
        running.put(id, Node.start(NodeConfig.read(config(id)), machineClock(error)));
    }

    /** On every machine. They run on from there. */
    void setClocks(Instant now) {
        aheadMicros = ChronoUnit.MICROS.between(Instant.now(), now);
    }

    private Clock machineClock(Duration error) {
        var real = new ProcessClock();
        return new Clock() {
            @Override
            public long nowMillis() {
                return real.nowMillis();
            }

            @Override
            public long wallMicros() {
                return real.wallMicros() + aheadMicros + error.toMillis() * 1_000;
            }
        };
    }

    Node node(int id) {
        return Objects.requireNonNull(running.get(id));
    }

    /** Stops them all at once, so that none has the time to see another go. */
    void stop(int... ids) {
        CompletableFuture.allOf(Arrays.stream(ids)
                        .mapToObj(id -> Objects.requireNonNull(running.remove(id)))
                        .map(node -> CompletableFuture.runAsync(() -> close(node), Thread.ofPlatform()::start))
                        .toArray(CompletableFuture[]::new))
                .join();
    }

    /** Enrols {@link #POOLS} and {@link #UNITS}, and waits until every replica has them. */
    void enrol(@Nullable Credentials admin) throws Exception {
        try (var client = new NodeClient(address(0), admin)) {
            client.call("POST", "/v1/pools", "text/csv", POOLS.getBytes(UTF_8), JsonNode.class);
            client.call("POST", "/v1/units", "text/csv", UNITS.getBytes(UTF_8), JsonNode.class);
            Eventually.holds("all is ready", () -> {
                JsonNode overview = client.get("/v1/overview", JsonNode.class);
                return overview.path("pools")
                                        .valueStream()
                                        .mapToInt(pool -> pool.path("units").asInt())
                                        .sum()
                                == 2
                        && overview.path("pools").size() == 2
                        && overview.path("nodes")
                                .valueStream()
                                .allMatch(node -> node.at("/status/ready").asBoolean(false));
            });
        }
    }

    /** Without TLS. It follows no redirect. */
    HttpResponse<String> send(int id, String method, String path, String contentType, String body) throws Exception {
        var request = HttpRequest.newBuilder(address(id).resolve(path))
                .header("Content-Type", contentType)
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    HttpResponse<String> get(int id, String path) throws Exception {
        return send(id, "GET", path, "application/json", "");
    }

    HttpResponse<String> target(int id, String pool, String json) throws Exception {
        return send(id, "POST", "/v1/pools/" + pool + "/targets", "application/json", json);
    }

    /** Tries again as an operator would, since a busy machine can cause an election at any time. */
    long accepted(int id, String pool, long seq, double kilowatts) throws Exception {
        String target = "{\"seq\":" + seq + ",\"target_kw\":" + kilowatts + "}";
        long[] epoch = {0};
        Eventually.holds("the target is accepted", () -> {
            epoch[0] = json(target(id, pool, target)).path("epoch").asLong(0);
            return epoch[0] > 0;
        });
        return epoch[0];
    }

    /** The status of the first answer to a target that is not one to try again after. */
    int finalStatus(int id, String pool, String json) throws Exception {
        int[] status = {0};
        Eventually.holds("the target gets a final answer", () -> {
            status[0] = target(id, pool, json).statusCode();
            return status[0] < 500;
        });
        return status[0];
    }

    static JsonNode json(HttpResponse<String> response) {
        return Json.MAPPER.readTree(response.body());
    }

    @Override
    public void close() {
        http.shutdownNow();
        running.values().forEach(Node::close);
        running.values().forEach(TestCluster::assertNoPlannerFailed);
    }

    private static void close(Node node) {
        node.close();
        assertNoPlannerFailed(node);
    }

    private static void assertNoPlannerFailed(Node node) {
        assertThat(node.counters().get(NodeCounters.Count.PLANNER_FAILURES))
                .as("failures of planners")
                .isZero();
    }
}
