package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.common.Folders;
import tidewell.web.NodeClient;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;
import tools.jackson.databind.JsonNode;

/** A viewer is revoked over HTTP, so no {@code crl.pem} names it. Then node 2 loses its disk. */
@Timeout(90)
@Tag("slow")
class SharedRevocationTest {
    private TestCluster cluster;
    private Credentials viewer;
    private Credentials admin;
    private Credentials operator;
    private Path pki;

    @BeforeEach
    void revoke(@TempDir Path folder) throws Exception {
        pki = folder.resolve("pki");
        Authority authority = Authority.create(pki);
        for (int node = 0; node < 3; node++) {
            authority.issue(Identity.node(node), List.of("127.0.0.1"));
        }
        admin = Credentials.load(authority.issue(new Identity(Role.ADMIN, "bob", Set.of()), List.of()));
        Path ann = authority.issue(new Identity(Role.VIEWER, "ann", Set.of()), List.of());
        viewer = Credentials.load(ann);
        operator = Credentials.load(authority.issue(new Identity(Role.OPERATOR, "tso", Set.of("up")), List.of()));
        cluster = new TestCluster(folder, 3, pki);
        cluster.start(0, 1, 2);
        cluster.enrol(admin);
        try (var client = new NodeClient(cluster.address(0), admin);
                var pem = Files.newInputStream(ann.resolve("cert.pem"))) {
            var certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
            var serials =
                    Map.of("serials", List.of(certificate.getSerialNumber().toString(16)));
            assertThat(client.post("/v1/revocations", serials, JsonNode.class).path("not_on"))
                    .isEmpty();
        }
        cluster.stop(2);
        Folders.delete(NodeConfig.read(cluster.config(2)).data());
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void itIsTurnedAwayFromTheNodesFirstAnswerOn() {
        cluster.start(2);
        assertTurnedAway();
    }

    @Test
    void aNodeThatStartedAloneLearnsOfItFromThePeerThatReturns() throws InterruptedException {
        cluster.stop(0, 1);
        cluster.start(2, 1);
        while (!isRevokedOnDisk()) {
            Thread.sleep(20);
        }
        assertTurnedAway();
    }

    /** As the founder of a cluster that has grown since, whose config names no other node. */
    @Test
    void aNodeThatKnowsOfNoPeerYetWaitsToBeFound(@TempDir Path folder) throws Exception {
        try (var alone = new TestCluster(folder, 1, pki);
                var client = new NodeClient(alone.address(0), viewer)) {
            long startNanos = System.nanoTime();

            alone.start(0);
            client.get("/v1/status", JsonNode.class);

            assertThat(System.nanoTime() - startNanos).isGreaterThan(1_900_000_000L);
        }
    }

    @Test
    void untilThenItServesOnlyWhatCannotWait() throws Exception {
        cluster.stop(0, 1);
        cluster.start(2);

        assertThat(send(viewer, "GET", "/v1/status").statusCode()).isEqualTo(503);
        assertThat(send(viewer, "GET", "/v1/pools?stale=true").statusCode()).isEqualTo(503);
        assertThat(send(admin, "POST", "/v1/nodes/2/vouch").statusCode()).isEqualTo(503);
        assertThat(send(admin, "POST", "/v1/nodes/refound").statusCode()).isEqualTo(503);
        assertThat(send(viewer, "GET", "/v1/health").statusCode()).isEqualTo(200);
        assertThat(send(viewer, "GET", "/v1/notices").statusCode()).isEqualTo(200);
        assertThat(send(node(2), "GET", "/v1/status").statusCode()).isEqualTo(200);
        try (HttpClient http = NodeClient.httpClient(operator)) {
            var target = HttpRequest.newBuilder(cluster.address(2).resolve("/v1/pools/up/targets"))
                    .header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofString("{\"seq\": 1, \"target_kw\": 1}"));
            assertThat(http.send(target.build(), HttpResponse.BodyHandlers.ofString())
                            .body())
                    .contains("\"answer\":\"refused\"", "which certificates are revoked");
        }
        try (var units =
                (SSLSocket) viewer.sslContext().getSocketFactory().createSocket("127.0.0.1", cluster.mqttPort(2))) {
            units.setSoTimeout(1_000);
            assertThatThrownBy(units::startHandshake).isInstanceOf(SocketTimeoutException.class);
        }
    }

    /** Node 1 has its disk, and with it the pool. */
    @ParameterizedTest
    @ValueSource(strings = {"/v1/notices", "/v1/verdicts"})
    void itsWarningsAreBare(String stream) throws Exception {
        cluster.stop(0, 1);
        cluster.start(1);

        try (var listener = new NoticeListener(new NodeClient(cluster.address(1), operator), stream, null)) {
            JsonNode warning = listener.next();

            assertThat(warning.path("cause").asString()).contains("has not heard its peers");
            assertThat(warning.path("kind").asString()).isEqualTo("unconfirmed");
            assertThat(warning.path("epoch").asLong()).isZero();
            assertThat(warning.path("kw").asDouble()).isZero();
        }
    }

    @Test
    void soIsItsAlarm() throws Exception {
        cluster.stop(0, 1);
        cluster.start(1);

        try (var listener = new NoticeListener(new NodeClient(cluster.address(1), operator), "/v1/alarms", null)) {
            JsonNode alarm = listener.next();

            assertThat(alarm.path("cause").asString()).isEqualTo("no_coordinator");
            assertThat(alarm.path("detail").asString()).contains("has not heard its peers");
            assertThat(alarm.path("kw").asDouble()).isZero();
        }
    }

    /** All disks are lost, and node 0 for good. An admin whom only the lost nodes knew to be revoked could found a cluster. */
    @Test
    void aRestoreWithoutAFounderBeginsOnlyAfterAWordOnTheNodesMachine() throws Exception {
        cluster.stop(0, 1);
        Folders.delete(NodeConfig.read(cluster.config(1)).data());
        cluster.start(1, 2);
        try (var client = new NodeClient(cluster.address(2), admin)) {
            assertThatThrownBy(() -> client.post("/v1/nodes/refound", Map.of(), JsonNode.class))
                    .hasMessageContaining("tidewell vouch 2");

            assertThat(send(node(2), "POST", "/v1/nodes/2/vouch").statusCode()).isEqualTo(200);

            client.post("/v1/nodes/refound", Map.of(), JsonNode.class);
            assertThat(client.get("/v1/nodes", JsonNode.class).toString())
                    .contains(String.valueOf(cluster.address(1).getPort()));
        }
    }

    @Test
    void thatWordMayBeForTheNodeThatThenFoundsTheCatalog() throws Exception {
        cluster.stop(0, 1);
        Folders.delete(NodeConfig.read(cluster.config(1)).data());
        cluster.start(1, 2);
        try (var own = new NodeClient(cluster.address(1), node(1))) {
            own.post("/v1/nodes/1/vouch", Map.of(), JsonNode.class);
        }

        try (var client = new NodeClient(cluster.address(1), admin)) {
            client.post("/v1/nodes/refound", Map.of(), JsonNode.class);
            assertThat(client.get("/v1/nodes", JsonNode.class).toString())
                    .contains(String.valueOf(cluster.address(2).getPort()));
        }
    }

    @Test
    void aPeerThatHasLostItsDiskTooDoesNotEndThat() throws Exception {
        cluster.stop(0, 1);
        Folders.delete(NodeConfig.read(cluster.config(1)).data());
        cluster.start(1, 2);

        assertThat(send(viewer, "GET", "/v1/status").statusCode()).isEqualTo(503);

        cluster.start(0);
        Eventually.holds("it serves", () -> send(admin, "GET", "/v1/status").statusCode() == 200);
        assertTurnedAway();
    }

    @Test
    void aWordUnderItsOwnIdentityDoes() throws Exception {
        cluster.stop(0, 1);
        cluster.start(2);
        assertThat(send(node(1), "POST", "/v1/nodes/2/vouch").statusCode()).isEqualTo(503);

        assertThat(send(node(2), "POST", "/v1/nodes/2/vouch").statusCode()).isEqualTo(200);

        assertThat(send(admin, "GET", "/v1/status").statusCode()).isEqualTo(200);
        assertThat(send(node(1), "POST", "/v1/nodes/2/vouch").statusCode()).isEqualTo(403);
        assertThat(send(node(2), "POST", "/v1/nodes/1/vouch").statusCode()).isEqualTo(403);
        assertThat(send(viewer, "POST", "/v1/nodes/2/vouch").statusCode()).isEqualTo(403);
    }

    private Credentials node(int id) {
        return Credentials.load(pki.resolve("node-" + id));
    }

    /** To node 2. Only the head is waited for. */
    private HttpResponse<InputStream> send(Credentials as, String method, String path) throws Exception {
        HttpClient http = NodeClient.httpClient(as);
        try {
            var request = HttpRequest.newBuilder(cluster.address(2).resolve(path))
                    .method(method, HttpRequest.BodyPublishers.noBody());
            return http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
        } finally {
            http.shutdownNow();
        }
    }

    private boolean isRevokedOnDisk() {
        return !new RevokedSerials(NodeConfig.read(cluster.config(2)).data())
                .stored()
                .revoked()
                .isEmpty();
    }

    private void assertTurnedAway() {
        try (var client = new NodeClient(cluster.address(2), viewer)) {
            assertThatThrownBy(() -> client.get("/v1/health", JsonNode.class)).hasMessageContaining("is revoked");
        }
    }
}
