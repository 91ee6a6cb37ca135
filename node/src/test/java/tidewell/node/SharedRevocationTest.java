package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.input.Folders;
import tidewell.node.peer.Calls;
import tidewell.node.peer.SocketPeers;
import tidewell.node.runtime.ProcessClock;
import tidewell.node.runtime.RealMachine;
import tidewell.node.runtime.SerialLoop;
import tidewell.node.runtime.Sockets;
import tidewell.node.runtime.Tally;
import tidewell.testkit.ExpectedToFail;
import tidewell.web.NodeClient;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;
import tools.jackson.databind.JsonNode;

/** A viewer is revoked over HTTP, so no {@code crl.pem} names it. Then node 2 loses its disk. */
@Timeout(90)
class SharedRevocationTest {
    private TestCluster cluster;
    private Credentials viewer;

    @BeforeEach
    void revoke(@TempDir Path folder) throws Exception {
        Authority authority = Authority.create(folder.resolve("pki"));
        for (int node = 0; node < 3; node++) {
            authority.issue(Identity.node(node), List.of("127.0.0.1"));
        }
        Credentials admin = Credentials.load(authority.issue(new Identity(Role.ADMIN, "bob", Set.of()), List.of()));
        Path ann = authority.issue(new Identity(Role.VIEWER, "ann", Set.of()), List.of());
        viewer = Credentials.load(ann);
        cluster = new TestCluster(folder, 3, folder.resolve("pki"));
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
    void aNodeThatKnowsOfNoPeerYetWaitsToBeFound(@TempDir Path data) throws Exception {
        var loop = new SerialLoop("test");
        try (var sockets = new Sockets("peer", 1, null);
                var watch = new CredentialsWatch(viewer, new RevokedSerials(data), List.of())) {
            var calls = new Calls(
                    new SocketPeers("test", 0, sockets, new ProcessClock(), new Tally()),
                    new RealMachine(new ProcessClock()));
            long startNanos = System.nanoTime();
            new RevocationPoll(watch, calls, () -> List.of(0)).catchUp(loop);
            assertThat(System.nanoTime() - startNanos).isGreaterThan(1_900_000_000L);
        } finally {
            loop.stop(() -> {});
        }
    }

    @Test
    @ExpectedToFail("I13")
    void andEvenBefore() {
        cluster.stop(0, 1);
        cluster.start(2);
        assertTurnedAway();
    }

    private boolean isRevokedOnDisk() {
        return !new RevokedSerials(NodeConfig.read(cluster.config(2)).data())
                .stored()
                .isEmpty();
    }

    private void assertTurnedAway() {
        try (var client = new NodeClient(cluster.address(2), viewer)) {
            assertThatThrownBy(() -> client.get("/v1/health", JsonNode.class)).hasMessageContaining("is revoked");
        }
    }
}
