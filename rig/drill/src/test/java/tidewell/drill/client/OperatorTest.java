package tidewell.drill.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.common.Table;
import tidewell.drill.support.DrillFailure;
import tidewell.drill.support.Tasks;
import tidewell.drill.support.WallClock;
import tidewell.scenario.Target;
import tidewell.web.Access;
import tidewell.web.NodeClient;
import tidewell.web.Response;
import tidewell.web.Router;
import tidewell.web.WebServer;

/** The operator against scripted nodes, which name node 0 as the coordinator, and a replica with no address. */
@Timeout(60)
@Tag("slow")
class OperatorTest {
    private static final Response ACCEPTED = Response.json(Map.of("answer", "accepted", "epoch", 7));
    private static final Response UNAVAILABLE = Response.json(503, Map.of("answer", "refused", "reason", "cut off"));
    private static final String STATUS = """
            {"pools": [{"pool": "p", "replicas": [0, 1, 9], "coordinator": 0, "ready": true}]}""";
    private static final String NOTICES = """
            id: 5
            data: {"pool": "p", "epoch": 7, "kind": "short", "kw": 12.5}

            data: {"pool": "p", "epoch": 7, "kind": "operator_silent", "kw": 0}

            """;

    record Offer(long seq, double targetKw, long ageMs) {}

    private interface Script {
        Response answer() throws InterruptedException;
    }

    @TempDir
    Path history;

    private final List<WebServer> servers = new ArrayList<>();
    private final List<NodeClient> clients = new ArrayList<>();
    private final Queue<Offer> offers = new ConcurrentLinkedQueue<>();
    private final CountDownLatch resumedStreams = new CountDownLatch(2);

    @AfterEach
    void stop() {
        clients.forEach(NodeClient::close);
        servers.forEach(WebServer::close);
    }

    private void node(Script script) throws IOException {
        Router router = new Router()
                .get("/v1/status", Access.ANYONE, _ -> Response.text(Response.JSON, STATUS))
                .get("/v1/notices", Access.ANYONE, request -> {
                    if (request.header("Last-Event-ID").equals(Optional.of("5"))) {
                        resumedStreams.countDown();
                    }
                    return Response.bytes("text/event-stream", NOTICES.getBytes(UTF_8));
                })
                .post("/v1/pools/{pool}/targets", Access.ANYONE, request -> {
                    offers.add(request.json(Offer.class));
                    return script.answer();
                });
        var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
        servers.add(WebServer.bind(address, null).serve(router));
        clients.add(new NodeClient(
                URI.create("http://127.0.0.1:" + servers.getLast().port()), null));
    }

    /** Sends one target, and returns the node and answer of each attempt. */
    private List<String> send(List<Set<Integer>> cutOff) throws IOException, InterruptedException {
        try (var watch = new ClusterWatch(clients);
                var operator = new Operator(clients, watch, () -> cutOff)) {
            DrillFailure.unlessSupplied(Duration.ofSeconds(20), watch::lackOfNodes);
            resumedStreams.await();
            assertThat(watch.replicas("p")).containsExactly(0, 1);
            operator.send(List.of(new Target(0, "p", 100)), WallClock.nowMicros());
            operator.writeHistory(history);
        }
        return rows("operator.csv", "node", "answer");
    }

    private List<String> rows(String file, String first, String second) {
        List<String> rows = new ArrayList<>();
        Table.read(history.resolve(file), List.of(first), row -> rows.add(row.text(first) + " " + row.text(second)));
        return rows;
    }

    @Test
    void aNodeThatHangsIsHedgedAndItsAttemptIsUnknown() throws Exception {
        var hedged = new CountDownLatch(1);
        node(() -> hedged.await(20, TimeUnit.SECONDS) ? Response.error(500, "woke too late") : ACCEPTED);
        node(() -> {
            hedged.countDown();
            return ACCEPTED;
        });
        assertThat(send(List.of())).startsWith("0 unknown", "1 accepted");
        assertThat(offers).anyMatch(offer -> offer.ageMs >= 150).allMatch(offer -> offer.seq == 1);
    }

    @Test
    void retriesAtASlowNodeTakeABoundedNumberOfSockets() throws Exception {
        var never = new CountDownLatch(1);
        node(() -> never.await(3, TimeUnit.SECONDS) ? ACCEPTED : UNAVAILABLE);
        var targets = IntStream.range(0, 100)
                .mapToObj(pool -> new Target(0, "p" + pool, 100))
                .toList();
        try (var watch = new ClusterWatch(clients);
                var operator = new Operator(clients, watch, List::of)) {
            operator.send(targets, WallClock.nowMicros());
            operator.writeHistory(history);
        }
        assertThat(rows("operator.csv", "pool", "answer"))
                .hasSizeBetween(targets.size(), Operator.BUSY_UNANSWERED + targets.size());
    }

    @Test
    void aRefusalIsRetriedElsewhere() throws Exception {
        node(() -> UNAVAILABLE);
        node(() -> ACCEPTED);
        assertThat(send(List.of())).startsWith("0 refused", "1 accepted");
    }

    @Test
    void theWarmUpOffersNoValidTargetAndStaysOutOfTheHistory() throws Exception {
        var warmed = new CountDownLatch(2);
        Script script = () -> {
            warmed.countDown();
            return ACCEPTED;
        };
        node(script);
        node(script);
        try (var watch = new ClusterWatch(clients);
                var operator = new Operator(clients, watch, List::of);
                var sender = Tasks.light("sender")) {
            sender.start(() -> operator.send(List.of(new Target(24, "p", 100)), WallClock.nowMicros()));
            warmed.await();
            operator.writeHistory(history);
        }
        assertThat(offers).hasSizeGreaterThan(1).allMatch(offer -> offer.seq < 0);
        assertThat(rows("operator.csv", "node", "answer")).isEmpty();
    }

    @Test
    void aCutOffNodeIsOfferedTheTargetToo() throws Exception {
        node(() -> ACCEPTED);
        node(() -> UNAVAILABLE);
        assertThat(send(List.of(Set.of(1)))).contains("0 accepted", "1 refused");
    }

    @Test
    void aNoticeFromEveryNodeAndEveryReconnectIsLoggedOnce() throws Exception {
        node(() -> ACCEPTED);
        node(() -> ACCEPTED);
        send(List.of());
        assertThat(rows("notices.csv", "kind", "kw")).containsExactly("short 12.5");
    }

    @Test
    void itRaisesANoticeOfItsOwnOnlyOnceEveryReplicaIsGone() throws Exception {
        node(() -> ACCEPTED);
        node(() -> ACCEPTED);
        try (var watch = new ClusterWatch(clients);
                var operator = new Operator(clients, watch, List::of)) {
            DrillFailure.unlessSupplied(Duration.ofSeconds(20), watch::lackOfNodes);
            operator.send(List.of(new Target(0, "p", 100)), WallClock.nowMicros());
            servers.removeFirst().close();
            Thread.sleep(2_000);
            operator.writeHistory(history);
            assertThat(rows("notices.csv", "kind", "epoch")).containsExactly("short 7");
            servers.removeFirst().close();
            while (!rows("notices.csv", "kind", "epoch").contains("unconfirmed 7")) {
                Thread.sleep(100);
                operator.writeHistory(history);
            }
        }
    }

    @Test
    void theSecondOperatorRepeatsAndContradictsAndObjectsWhenAConflictIsAccepted() throws Exception {
        node(() -> ACCEPTED);
        var targets = IntStream.range(0, 30)
                .mapToObj(i -> new Target(i / 100.0, "p", 100))
                .toList();
        try (var watch = new ClusterWatch(clients);
                var operator = new Operator(clients, watch, List::of);
                var second = new SecondOperator(operator, List.copyOf(clients), 1)) {
            long zeroMicros = WallClock.nowMicros() - 10_000_000;
            operator.send(targets, zeroMicros);
            second.meddle(targets, zeroMicros);
            operator.writeHistory(history);
            second.writeHistory(history);
            assertThat(second.breach().orElseThrow()).contains("accepted a second value");
            assertThat(rows("conflicts.csv", "pool", "target_kw")).containsOnly("p 101");
            assertThat(rows("operator.csv", "pool", "target_kw"))
                    .containsOnly("p 100")
                    .hasSizeGreaterThan(30);
        }
    }

    @Test
    void eachPoolsTargetsAreNumberedAndRetriedUntilItsNext() {
        var targets = List.of(new Target(0, "a", 1), new Target(1, "b", 2), new Target(2.5, "a", 3));
        assertThat(DueTarget.schedule(targets, 10))
                .containsExactly(
                        new DueTarget("a", 1, 1, 10, 2_500_010),
                        new DueTarget("b", 1, 2, 1_000_010, 3_000_010),
                        new DueTarget("a", 2, 3, 2_500_010, 4_500_010));
    }
}
