package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.common.Folders;
import tidewell.web.NodeClient;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;
import tools.jackson.databind.JsonNode;

/** Another authority calls two clients admins, and the table makes them an operator and a maker. */
@Timeout(90)
@Tag("slow")
class ChangedRightsTest {
    private final Path pki;
    private final String issuer;
    private final Credentials scada;
    private final Credentials relay;
    private final TestCluster cluster;

    ChangedRightsTest(@TempDir Path folder) throws Exception {
        pki = folder.resolve("pki");
        Authority own = Authority.create(pki);
        Authority grid = Authority.create(folder.resolve("grid"));
        Path theirs = folder.resolve("grid/authority/ca.pem");
        try (var in = Files.newInputStream(theirs)) {
            issuer = ((X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in))
                    .getSubjectX500Principal()
                    .getName();
        }
        String both = Files.readString(pki.resolve("authority/ca.pem")) + Files.readString(theirs);
        scada = trusting(both, grid.issue(new Identity(Role.ADMIN, "scada", Set.of()), List.of()));
        relay = trusting(both, grid.issue(new Identity(Role.ADMIN, "relay", Set.of()), List.of()));
        for (int node = 0; node < 3; node++) {
            trusting(both, own.issue(Identity.node(node), List.of("127.0.0.1")));
            writeTable(node, "up", "acme");
        }
        cluster = new TestCluster(folder, 3, pki);
        cluster.start(0, 1, 2);
        cluster.enrol(own.credentials(new Identity(Role.ADMIN, "desk", Set.of())));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aChangedRowEndsTheStreamsAndLinksOfItsCertificate() throws IOException {
        try (var operator = new NodeClient(cluster.address(0), scada);
                var notices = operator.open("/v1/notices");
                var cloud = new RawClient(relay.sslContext().getSocketFactory(), cluster.mqttPort(0))) {
            assertThat(cloud.connect(RawClient.connecting("")).variableHeader().connectReturnCode())
                    .isEqualTo(MqttConnectReturnCode.CONNECTION_ACCEPTED);

            writeTable(0, "offtake", "other");

            assertThatThrownBy(cloud::receive)
                    .isInstanceOf(IOException.class)
                    .isNotInstanceOf(SocketTimeoutException.class);
            assertThatThrownBy(notices::readAllBytes).isInstanceOf(IOException.class);
        }
    }

    @Test
    void aNodeThatHasLostTheTableAndItsDiskMakesNoAdmin() throws IOException {
        cluster.stop(2);
        Files.delete(table(2));
        Folders.delete(NodeConfig.read(cluster.config(2)).data());
        cluster.start(2);

        assertNobodyOn(2);
    }

    @Test
    void norDoNodesThatHaveAllLostTheTable() throws Exception {
        cluster.stop(0, 1, 2);
        for (int node = 0; node < 3; node++) {
            Files.delete(table(node));
        }
        cluster.start(0, 1, 2);

        assertNobodyOn(0);
        try (var own = new NodeClient(cluster.address(0), Credentials.load(pki.resolve("node-0")))) {
            Eventually.holds(
                    "the status says why",
                    () -> own.get("/v1/status", JsonNode.class).toString().contains("has lost its identities.csv"));
        }
    }

    private void assertNobodyOn(int node) {
        try (var client = new NodeClient(cluster.address(node), scada)) {
            assertThatThrownBy(() -> client.get("/v1/health", JsonNode.class))
                    .hasMessageContaining("names no known role");
        }
    }

    private static Credentials trusting(String authorities, Path identity) throws IOException {
        Files.writeString(identity.resolve("ca.pem"), authorities);
        return Credentials.load(identity);
    }

    private Path table(int node) {
        return pki.resolve("node-" + node).resolve("identities.csv");
    }

    private void writeTable(int node, String pool, String maker) throws IOException {
        Files.writeString(table(node), """
                issuer;subject;role;name;pools
                %s;CN=scada,O=admin;operator;tso;%s
                %s;CN=relay,O=admin;maker;%s;
                """.formatted(issuer, pool, issuer, maker));
    }
}
