package tidewell.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.protocol.unit.Hello;
import tidewell.testkit.TestPorts;
import tidewell.web.NodeClient;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;
import tools.jackson.databind.JsonNode;

/** Each role goes to its limits at once, on a node with a small heap and with the JDK's TLS, which takes the most of that. */
@Timeout(600)
@Tag("slow")
class EveryLimitTest extends RealAgents {
    private static final int HEAP_MB = 80;
    private static final int LINKS = HEAP_MB * 1_024 / 18;
    private static final String UNITS = "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh\n";

    private final int peerPort = TestPorts.claim();
    private final int httpPort = TestPorts.claim();
    private final int mqttPort = TestPorts.claim();
    private long seq;

    @Test
    void theNodeLivesAndAnotherPoolDelivers() throws Exception {
        String[] agent = example();
        var pki = Authority.create(folder.resolve("pki"));
        Process node = startNode(pki.issue(Identity.node(0), List.of("127.0.0.1")));
        var address = URI.create("https://127.0.0.1:" + httpPort);
        try (var crowd = new Crowd(httpPort, mqttPort);
                var desk = new NodeClient(address, credentials(pki, Role.ADMIN, "desk"));
                var operator =
                        new NodeClient(address, pki.credentials(new Identity(Role.OPERATOR, "tso", Set.of("calm"))))) {
            await(node, () -> desk.get("/v1/ready", JsonNode.class) != null);
            desk.change("/v1/pools", "text/csv", "pool,sold_kw\ncalm,3\nbusy,3\n".getBytes(UTF_8), JsonNode.class);
            desk.change(
                    "/v1/units", "text/csv", (UNITS + "garage,calm,m,direct,5,5,10\n").getBytes(UTF_8), JsonNode.class);
            Path garage = pki.issue(new Identity(Role.UNIT, "garage", Set.of()), List.of());
            startFor(agent, "--nodes=127.0.0.1:" + mqttPort, "--pool=calm", "--tls=" + garage);
            await(node, () -> delivers(operator, 1));

            fillTheLinks(crowd, pki);
            fillTheRequests(crowd, pki);

            await(node, () -> delivers(operator, 2));
        } finally {
            node.destroyForcibly().waitFor();
            assertThat(folder.resolve("node.log")).content().doesNotContain("OutOfMemory");
        }
    }

    @Test
    void unfinishedHandshakesGetASixteenthOfTheHeap() throws Exception {
        var pki = Authority.create(folder.resolve("pki"));
        Process node = startNode(pki.issue(Identity.node(0), List.of("127.0.0.1")));
        Credentials unit = credentials(pki, Role.UNIT, "garage");
        int most = HEAP_MB * 1_024 / 384;
        try (var strangers = new Crowd(httpPort, mqttPort);
                var known = new Crowd(httpPort, mqttPort)) {
            await(node, () -> known.link(unit, List.of(), new byte[0]));
            for (int stranger = 0; stranger < 2 * most; stranger++) {
                strangers.beginAHandshake();
            }

            assertThat(known.link(unit, List.of(), new byte[0]))
                    .as("let in after all of them")
                    .isTrue();
            assertThat(strangers.silentAndOpen()).isLessThanOrEqualTo(most);
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    private static void fillTheLinks(Crowd crowd, Authority pki) throws IOException {
        Credentials maker = credentials(pki, Role.MAKER, "greedy");
        byte[] hello = Hello.newBuilder()
                .addAllUnits(Collections.nCopies(399_000, "unknown"))
                .build()
                .toByteArray();
        for (int link = 0; link < 8; link++) {
            crowd.link(maker, List.of("busy"), hello);
            crowd.link(
                    maker,
                    IntStream.range(0, 1_024).mapToObj(pool -> "x" + pool).toList(),
                    new byte[0]);
        }
        int linked = 0;
        for (int number = 0; linked == 8 * number && linked < LINKS; number++) {
            Credentials unit = credentials(pki, Role.UNIT, "u" + number);
            linked += (int) IntStream.range(0, 8)
                    .boxed()
                    .gather(Gatherers.mapConcurrent(8, _ -> crowd.link(unit, List.of("busy", "former"), new byte[0])))
                    .filter(taken -> taken)
                    .count();
            if (number % 50 == 0) {
                crowd.keepLinksAlive();
            }
        }
        assertThat(linked).isGreaterThan(LINKS / 4);
        for (int stranger = 0; stranger < LINKS / 4; stranger++) {
            crowd.beginAHandshake();
        }
        crowd.keepLinksAlive();
    }

    private static void fillTheRequests(Crowd crowd, Authority pki) throws IOException {
        String head = "GET /" + "x".repeat(32_000) + " HTTP/1.1\r\n" + ("h: " + "y".repeat(320) + "\r\n").repeat(95);
        var places = Map.of(
                Role.OPERATOR, 2_000, Role.ADMIN, 500, Role.VIEWER, 500, Role.NODE, 500, Role.MAKER, 50, Role.UNIT, 50);
        for (var role : places.entrySet()) {
            Credentials client = credentials(pki, role.getKey(), "7");
            for (int place = 0; place < role.getValue() * HEAP_MB / 2_048; place++) {
                crowd.beginARequest(client, head);
            }
        }
        String table = UNITS
                + IntStream.range(0, HEAP_MB * 800)
                        .mapToObj(row -> "n" + row + ",busy,m,cloud,5,5,10\n")
                        .collect(Collectors.joining());
        crowd.beginARequest(
                credentials(pki, Role.ADMIN, "7"),
                "POST /v1/units?dry_run=true HTTP/1.1\r\nHost: x\r\nContent-Type: text/csv\r\nContent-Length: "
                        + table.length() + "\r\n\r\n" + table);
    }

    private boolean delivers(NodeClient operator, int kw) {
        operator.post("/v1/pools/calm/targets", Map.of("seq", ++seq, "target_kw", kw), JsonNode.class);
        JsonNode pool = operator.get("/v1/status", JsonNode.class).path("pools").path(0);
        return Math.abs(pool.path("delivered_kw").asDouble(0) - kw) < 0.1;
    }

    private static void await(Process node, BooleanSupplier condition) throws InterruptedException {
        while (!holds(condition)) {
            assertThat(node.isAlive()).isTrue();
            Thread.sleep(1_000);
        }
    }

    private static boolean holds(BooleanSupplier condition) {
        try {
            return condition.getAsBoolean();
        } catch (RuntimeException notYet) {
            return false;
        }
    }

    private static Credentials credentials(Authority pki, Role role, String name) {
        return pki.credentials(new Identity(role, name, role == Role.OPERATOR ? Set.of("busy") : Set.of()));
    }

    private Process startNode(Path identity) throws IOException {
        Path config =
                Files.writeString(folder.resolve("node.yaml"), """
                node: 0
                data: data
                tls: %s
                nodes: [{id: 0, host: 127.0.0.1, peer_port: %d, http_port: %d, mqtt_port: %d}]
                """.formatted(identity, peerPort, httpPort, mqttPort));
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx" + HEAP_MB + "m",
                        "-XX:+UseG1GC",
                        "-XX:+UseCompactObjectHeaders",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-Dio.netty.handler.ssl.noOpenSsl=true",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "node",
                        config.toString())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("node.log").toFile())
                .start();
    }
}
