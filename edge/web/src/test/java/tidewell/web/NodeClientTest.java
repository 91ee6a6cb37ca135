package tidewell.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.common.InputException;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tools.jackson.databind.JsonNode;

/** Every request ends, and names the true cause. */
@Timeout(60)
@Tag("slow")
class NodeClientTest {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final int SENT_BYTES = 1 << 20;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{",
                "HTTP/1.1 400 No\r\nContent-Length: 9\r\n\r\n{"
            })
    void aNodeThatFallsSilentIsNamed(String sent) throws IOException {
        try (var node = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                var client = client(node.getLocalPort())) {
            var answer = CompletableFuture.supplyAsync(
                    () -> client.get("/v1/pools", JsonNode.class), Thread::startVirtualThread);
            try (Socket link = node.accept()) {
                link.getOutputStream().write(sent.getBytes(UTF_8));

                assertThatThrownBy(answer::join)
                        .hasCauseInstanceOf(InputException.class)
                        .hasMessageContaining(node.getLocalPort() + " fell silent");
            }
        }
    }

    @Test
    void eachAttemptAtAChangeBearsANewTicket() throws IOException {
        var issued = new AtomicInteger();
        var borne = new CopyOnWriteArrayList<String>();
        var router = new Router().post("/change", Access.ADMINISTER, request -> {
            borne.add(request.header(NodeClient.TICKET_HEADER).orElse("none"));
            return borne.size() == 1 ? Response.error(503, "overtaken") : Response.json(borne);
        });
        router.get(
                NodeClient.TICKET_ROUTE,
                Access.ADMINISTER,
                _ -> Response.json(Map.of("ticket", "t" + issued.incrementAndGet())));
        try (var node = WebServer.bind(ANY_PORT, null).serve(router);
                var client = new NodeClient(URI.create("http://127.0.0.1:" + node.port()), null)) {
            assertThat(client.change("/change", Map.of(), String[].class)).containsExactly("t1", "t2");
        }
    }

    @Test
    void aCommandThatWaitsLongerOutlastsALongOutageAndSaysSo() throws IOException {
        var asked = new AtomicInteger();
        var router = new Router()
                .get(
                        "/slow",
                        Access.READ,
                        _ -> asked.incrementAndGet() < 4 ? Response.error(503, "no leader") : Response.json("done"));
        var told = new CopyOnWriteArrayList<String>();
        try (var node = WebServer.bind(ANY_PORT, null).serve(router);
                var client = withNoPatience(node.port())) {
            client.waitForLogs(1_300, told::add);

            assertThat(client.get("/slow", String.class)).isEqualTo("done");
            assertThat(told).singleElement().asString().contains("no leader");
        }
    }

    @Test
    void itWaitsSoLongInVainOnlyOnce() throws IOException {
        var asked = new AtomicInteger();
        var router = new Router().get("/never", Access.READ, _ -> Response.error(503, "no " + asked.incrementAndGet()));
        try (var node = WebServer.bind(ANY_PORT, null).serve(router);
                var client = withNoPatience(node.port())) {
            client.waitForLogs(1, _ -> {});
            assertThatThrownBy(() -> client.open("/never")).isInstanceOf(InputException.class);

            int next = asked.get() + 1;
            assertThatThrownBy(() -> client.open("/never")).hasMessage("no " + next);
        }
    }

    private static NodeClient withNoPatience(int port) {
        return new NodeClient(URI.create("http://127.0.0.1:" + port), null, Duration.ofSeconds(5), Duration.ZERO);
    }

    @Test
    void aCommandThatGoesOnAsksASilentNodeNoMore() throws IOException {
        var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        try (var client = client(paused.getLocalPort()).givingUpOnce()) {
            try (paused) {
                assertThatThrownBy(() -> client.open("/first")).hasMessageContaining("fell silent");
            }

            assertThatThrownBy(() -> client.open("/second"))
                    .as("the port would now refuse it")
                    .hasMessageContaining("fell silent");
        }
    }

    /** A paused node's kernel takes the connection, and the handshake then gets no answer. */
    @Test
    void itDoesSoWithTlsToo(@TempDir Path folder) throws IOException {
        var credentials =
                Credentials.load(Authority.create(folder.resolve("pki")).issue(Identity.node(0), List.of("127.0.0.1")));
        var node = credentials
                .sslContext()
                .getServerSocketFactory()
                .createServerSocket(0, 50, InetAddress.getLoopbackAddress());
        try (var client =
                new NodeClient(URI.create("https://127.0.0.1:" + node.getLocalPort()), credentials).givingUpOnce()) {
            try (node) {
                answerOnce(node, client);

                assertThatThrownBy(() -> client.open("/second")).hasMessageContaining("fell silent");
            }

            assertThatThrownBy(() -> client.open("/third"))
                    .as("the port would now refuse it")
                    .hasMessageContaining("fell silent");
        }
    }

    /** A process's first handshakes can take longer than a client waits. */
    private static void answerOnce(ServerSocket node, NodeClient client) {
        boolean answered = false;
        while (!answered) {
            var answer = CompletableFuture.supplyAsync(
                    () -> client.get("/first", Integer.class), Thread::startVirtualThread);
            try (Socket link = node.accept()) {
                new BufferedReader(new InputStreamReader(link.getInputStream(), UTF_8))
                        .lines()
                        .takeWhile(line -> !line.isEmpty())
                        .forEach(_ -> {});
                link.getOutputStream()
                        .write("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 1\r\n\r\n1".getBytes(UTF_8));
            } catch (IOException | UncheckedIOException _) {
                // The client has given up, or has closed first.
            }
            answered = answer.handle((_, failure) -> failure == null).join();
        }
    }

    @Test
    void aSlowAnswerIsAwaitedWhileItsNodeIsThere() throws IOException {
        var checks = new CountDownLatch(4);
        var router = new Router()
                .get("/v1/health", Access.ANYONE, _ -> {
                    checks.countDown();
                    return Response.json(Map.of());
                })
                .get("/quick", Access.ANYONE, _ -> Response.json(1))
                .get("/slow", Access.ANYONE, _ -> {
                    checks.await();
                    return Response.json(Map.of("rows", 1));
                });
        try (var server = WebServer.bind(ANY_PORT, null).serve(router);
                var client = client(server.port())) {
            // The first answer loads classes, which on a busy machine takes longer than a check may.
            try (var patient = new NodeClient(address(server.port()), null)) {
                assertThat(patient.get("/quick", Integer.class)).isOne();
            }
            assertThat(client.get("/slow", JsonNode.class).path("rows").asInt()).isOne();
        }
    }

    @Test
    void oneDeadConnectionToANodeThatIsThereIsGivenUp() throws IOException {
        var ended = new CountDownLatch(1);
        var checks = new AtomicInteger();
        var router = new Router()
                .get("/v1/health", Access.ANYONE, _ -> Response.json(Map.of("check", checks.incrementAndGet())))
                .get(
                        "/rows",
                        Access.ANYONE,
                        _ -> Response.stream(Response.CSV, out -> {
                            out.write(new byte[SENT_BYTES]);
                            out.flush();
                            ended.await();
                        }));
        try (var server = WebServer.bind(ANY_PORT, null).serve(router);
                var client = new NodeClient(address(server.port()), null, Duration.ofMillis(100))) {
            assertThat(checksUntilGivenUp(client, checks))
                    .as("at 5 s each, under 3 minutes")
                    .isLessThan(34);
            assertThat(checksUntilGivenUp(client, checks))
                    .as("a backup makes many requests")
                    .isLessThan(8);
            ended.countDown();
        }
    }

    @Test
    void aReplicaThatIsDownIsNamedAndNotTheNodeThatWasAsked() throws IOException {
        try (var down = new Socket()) {
            down.bind(ANY_PORT);
            var router = new Router()
                    .get(
                            "/rows",
                            Access.ANYONE,
                            request -> Response.redirect(request.at(address(down.getLocalPort()))));
            try (var server = WebServer.bind(ANY_PORT, null).serve(router);
                    var client = client(server.port())) {
                assertThatThrownBy(() -> client.send(client.request("/rows").build()))
                        .hasMessageContaining("the replica at 127.0.0.1:" + down.getLocalPort());
            }
        }
    }

    /** From the last byte on, since a busy machine causes checks before that. */
    private static int checksUntilGivenUp(NodeClient client, AtomicInteger checks) {
        var atLastByte = new AtomicInteger(Integer.MAX_VALUE);
        assertThatThrownBy(() -> {
                    try (var body = client.open("/rows")) {
                        assertThat(body.readNBytes(SENT_BYTES)).hasSize(SENT_BYTES);
                        atLastByte.set(checks.get());
                        body.readAllBytes();
                    }
                })
                .hasMessageContaining("fell silent");
        return checks.get() - atLastByte.get();
    }

    private static NodeClient client(int port) {
        return new NodeClient(address(port), null, Duration.ofMillis(500));
    }

    private static URI address(int port) {
        return URI.create("http://127.0.0.1:" + port);
    }
}
