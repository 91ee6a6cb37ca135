package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.node.TestCluster.json;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tidewell.desk.fleet.NodesCommand;
import tidewell.node.oncall.StatusCommand;
import tidewell.node.oncall.VouchCommand;
import tidewell.protocol.unit.Hello;
import tidewell.web.NodeClient;
import tools.jackson.databind.JsonNode;

/** Four nodes and three replicas, so that each pool has a node that does not hold it. */
@Timeout(120)
@Tag("slow")
class ClusterTest {
    private final TestCluster cluster;

    ClusterTest(@TempDir Path folder) throws Exception {
        cluster = new TestCluster(folder, 4, null);
        cluster.start(0, 1, 2, 3);
        cluster.enrol(null);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aNodeWithoutThePoolForwardsTargetsAndPointsOthersOnward() throws Exception {
        List<Integer> replicas = replicas("up");
        int outsider = outsiderTo(replicas);

        long epoch = cluster.accepted(outsider, "up", 1, 12.5);
        assertThat(cluster.accepted(replicas.getLast(), "up", 1, 12.5)).isEqualTo(epoch);
        assertThat(cluster.get(outsider, "/v1/pools/up/epochs/1?limit=1")
                        .headers()
                        .firstValue("Location"))
                .contains(cluster.address(replicas.getFirst()) + "/v1/pools/up/epochs/1?limit=1");
        assertThat(cluster.get(replicas.getFirst(), "/v1/pools/up/statement.csv?day=2027-03-28&tz=CET")
                        .body())
                .contains("unknown key", "tz");
        try (var unit = new StockClient(cluster.mqttPort(outsider))) {
            unit.publish(
                    "tidewell/v1/up/hello", Hello.newBuilder().addUnits("u1").build());
            assertThat(unit.receive().getWelcome().getShards(0).getAddressesList())
                    .contains("127.0.0.1:" + cluster.mqttPort(replicas.getFirst()));
        }

        cluster.stop(replicas.getFirst());
        assertThat(cluster.accepted(outsider, "up", 2, 13)).isGreaterThan(epoch);
    }

    @Test
    void aNodeWithoutThePoolWarnsWhenNoReplicaIsLeft() throws Exception {
        List<Integer> replicas = replicas("up");
        int outsider = outsiderTo(replicas);
        cluster.accepted(outsider, "up", 1, 12.5);
        for (int node : replicas) {
            cluster.stop(node);
        }

        try (var listener = listen(outsider, "none yet")) {
            JsonNode notice =
                    listener.until(event -> event.path("pool").asString().equals("up"));
            assertThat(notice.path("kind").asString()).isEqualTo("unconfirmed");
        }
    }

    @Test
    void aNodeThatCannotAskTheCatalogDoesNotDenyAPoolItsTroubles() throws Exception {
        assertThat(cluster.get(3, "/v1/pools/new/troubles").statusCode()).isEqualTo(404);

        cluster.stop(0, 1, 2);

        assertThat(cluster.get(3, "/v1/pools/new/troubles").statusCode()).isEqualTo(503);
    }

    private static int outsiderTo(List<Integer> replicas) {
        return IntStream.range(0, 4)
                .filter(id -> !replicas.contains(id))
                .findAny()
                .orElseThrow();
    }

    @Test
    void everyReplicaStreamsAVerdictThatNamesTheSeq() throws Exception {
        List<Integer> replicas = replicas("up");
        long epoch = cluster.accepted(replicas.getFirst(), "up", 41, 50);

        for (int node : replicas) {
            try (var listener = new NoticeListener(new NodeClient(cluster.address(node), null), "/v1/verdicts", null)) {
                JsonNode verdict = listener.until(event -> event.path("epoch").asLong() == epoch);
                assertThat(verdict.path("seq").asLong()).isEqualTo(41);
            }
        }
    }

    @Test
    void aListenerGetsAPoolsConditionsAndThenTheirChanges() throws Exception {
        int node = replicas("up").getFirst();
        Predicate<JsonNode> ofThePool = event -> event.path("pool").asString().equals("up");
        try (var listener = new NoticeListener(new NodeClient(cluster.address(node), null), "/v1/conditions", null)) {
            assertThat(listener.until(ofThePool).path("conditions").toString()).doesNotContain("short");
            cluster.accepted(node, "up", 1, 50);
            JsonNode changed =
                    listener.until(ofThePool.and(event -> event.toString().contains("short")));
            assertThat(changed.path("epoch").asLong()).isPositive();
        }
    }

    @Test
    void aListenerIsToldWhenThePoolHasLeftItsNode() throws Exception {
        int node = replicas("up").getFirst();
        try (var listener = new NoticeListener(new NodeClient(cluster.address(node), null), "/v1/conditions", null)) {
            Predicate<JsonNode> ofThePool =
                    event -> event.path("pool").asString().equals("up");
            assertThat(listener.until(ofThePool).path("conditions")).isNotEmpty();

            assertThat(new CommandLine(new NodesCommand())
                            .execute("drain", "" + node, "--node=" + cluster.address(node)))
                    .isZero();

            listener.until(ofThePool.and(event -> event.path("conditions").isEmpty()));
        }
    }

    @Test
    void noticesResumeOnAnyNodeInTheOperatorsOwnSign() throws Exception {
        List<Integer> replicas = replicas("offtake");
        int first = replicas.getFirst();
        long epoch = cluster.accepted(first, "offtake", 1, 50);
        String place;
        try (var listener = listen(first, "none yet")) {
            assertThat(listener.until(notice -> notice.path("epoch").asLong() == epoch)
                            .path("kw")
                            .asDouble())
                    .isEqualTo(50);
            place = listener.lastId();
        }
        try (var client = new NodeClient(cluster.address(first), null)) {
            assertThat(client.get("/v1/pools/offtake/epochs/" + epoch, JsonNode.class)
                            .path("target_kw")
                            .asDouble())
                    .isEqualTo(-50);
        }

        long missed = cluster.accepted(first, "offtake", 2, -60);
        for (int node : replicas) {
            try (var listener = listen(node, place)) {
                assertThat(listener.until(notice -> notice.path("epoch").asLong() == missed)
                                .path("kw")
                                .asDouble())
                        .isEqualTo(-60);
            }
        }
        try (var listener = listen(first, place)) {
            listener.next();
            assertThat(number(listener.lastId())).isEqualTo(number(place) + 1);
        }
    }

    @Test
    void statusLeadsFromAStuckRestartToVouchAndBackToDispatch() throws Exception {
        List<Integer> replicas = replicas("up");
        int healthy = replicas.get(0);
        int restarted = replicas.get(1);
        int dead = replicas.get(2);
        cluster.accepted(healthy, "up", 1, 0);
        cluster.stop(dead, restarted);
        cluster.start(restarted);

        Eventually.holds("status explains it", () -> {
            String screen = run(new StatusCommand(), healthy, "--all");
            return screen.contains("CRITICAL  no coordinator")
                    && screen.contains("node " + dead + " (127.0.0.1:" + cluster.peerPort(dead) + ") does not answer")
                    && screen.contains("its pools until it hears from node " + dead)
                    && screen.contains("`tidewell vouch " + restarted + "`");
        });
        assertThat(cluster.get(restarted, "/v1/ready").statusCode()).isEqualTo(503);
        assertThat(cluster.get(restarted, "/v1/health").statusCode()).isEqualTo(200);

        assertThat(run(new VouchCommand(), healthy, "" + restarted)).contains("no longer waits in", "up");
        assertThat(cluster.accepted(restarted, "up", 2, 0)).isEqualTo(2);
    }

    private List<Integer> replicas(String pool) throws Exception {
        return json(cluster.get(0, "/v1/pools"))
                .path("pools")
                .valueStream()
                .filter(listed -> listed.path("pool").asString().equals(pool))
                .flatMap(listed -> listed.path("nodes").valueStream())
                .map(JsonNode::asInt)
                .toList();
    }

    private NoticeListener listen(int node, String after) throws Exception {
        return new NoticeListener(new NodeClient(cluster.address(node), null), after);
    }

    private static long number(String eventId) {
        return Long.parseLong(eventId.substring(eventId.indexOf('-') + 1));
    }

    private String run(Object command, int node, String argument) {
        var out = new StringWriter();
        new CommandLine(command)
                .setOut(new PrintWriter(out))
                .execute("--node", cluster.address(node).toString(), argument);
        return out.toString();
    }
}
