package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.web.NodeClient;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;
import tools.jackson.databind.JsonNode;

@Timeout(90)
@Tag("slow")
class ForeignRowsTest {
    @Test
    void theStatusNamesAMistypedPoolAndAUnitThatWillSoonBeLockedOut(@TempDir Path folder) throws Exception {
        Authority authority = Authority.create(folder.resolve("pki"));
        Path own = authority.issue(Identity.node(0), List.of("127.0.0.1"));
        Path foreign = Authority.create(folder.resolve("grid")).issue(Identity.node(0), List.of());
        Files.write(own.resolve("ca.pem"), Files.readAllBytes(foreign.resolve("ca.pem")), StandardOpenOption.APPEND);
        Files.writeString(
                own.resolve("identities.csv"),
                "issuer,subject,role,name,pools\n%s,CN=scada,operator,tso,UP offtake\n"
                        .formatted(Credentials.load(foreign)
                                .authorities()
                                .getFirst()
                                .getSubjectX500Principal()));
        Credentials admin = authority.credentials(new Identity(Role.ADMIN, "bob", Set.of()));
        Credentials unit = Credentials.load(
                authority.issue(new Identity(Role.UNIT, "u1", Set.of()), List.of(), Duration.ofDays(2)));
        try (var cluster = new TestCluster(folder, 1, folder.resolve("pki"));
                var client = new NodeClient(cluster.address(0), admin)) {
            cluster.start(0);
            cluster.enrol(admin);
            try (var link =
                    (SSLSocket) unit.sslContext().getSocketFactory().createSocket("127.0.0.1", cluster.mqttPort(0))) {
                link.startHandshake();
                Eventually.holds("the unit is named", () -> findings(client).contains("u1 at " + unit.expiry()));
            }

            assertThat(findings(client)).contains("1 has a certificate", "operator tso pools that do not exist: UP\"");
        }
    }

    private static String findings(NodeClient client) {
        return client.get("/v1/status", JsonNode.class).path("findings").toString();
    }
}
