package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tidewell.common.CheckedLines;
import tidewell.common.Folders;
import tidewell.common.InputException;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.RestoreCommand;
import tidewell.web.NodeClient;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;
import tidewell.web.identity.Serials;
import tools.jackson.databind.JsonNode;

@Timeout(60)
@Tag("slow")
class RevocationTest {
    @Test
    void aRestartRevivesNobodyWhetherTheListIsGoneOrOld(@TempDir Path folder) throws IOException {
        Authority authority = Authority.create(folder.resolve("pki"));
        Path list = authority.issue(Identity.node(0), List.of("127.0.0.1")).resolve("crl.pem");
        Credentials viewer = Credentials.load(authority.issue(new Identity(Role.VIEWER, "ann", Set.of()), List.of()));
        String older = Files.readString(list);
        authority.revoke(Role.VIEWER, "ann", false);
        try (var cluster = new TestCluster(folder, 1, folder.resolve("pki"));
                var client = new NodeClient(cluster.address(0), viewer)) {
            cluster.start(0);
            cluster.stop(0);

            Files.delete(list);
            assertThatThrownBy(() -> cluster.start(0))
                    .isInstanceOf(InputException.class)
                    .hasMessageContaining("has lost its crl.pem");

            Files.writeString(list, older);
            cluster.start(0);
            assertThatThrownBy(() -> client.get("/v1/health", JsonNode.class)).hasMessageContaining("is revoked");
        }
    }

    @Test
    void aRestoreRevivesNobodyThoughTheListIsOld(@TempDir Path folder) throws Exception {
        Authority authority = Authority.create(folder.resolve("pki"));
        var olderLists = new HashMap<Path, String>();
        for (int node = 0; node < 3; node++) {
            Path list =
                    authority.issue(Identity.node(node), List.of("127.0.0.1")).resolve("crl.pem");
            olderLists.put(list, Files.readString(list));
        }
        Path admin = authority.issue(new Identity(Role.ADMIN, "bob", Set.of()), List.of());
        Credentials viewer = Credentials.load(authority.issue(new Identity(Role.VIEWER, "ann", Set.of()), List.of()));
        authority.revoke(Role.VIEWER, "ann", false);
        try (var cluster = new TestCluster(folder, 3, folder.resolve("pki"))) {
            String[] arguments = {folder.resolve("backup").toString(), "--node=" + cluster.address(0), "--tls=" + admin
            };
            cluster.start(0, 1, 2);
            cluster.enrol(Credentials.load(admin));
            var odd = new Serials(List.of("-75bcd15", "f".repeat(60)), null);
            try (var client = new NodeClient(cluster.address(0), Credentials.load(admin))) {
                client.post("/v1/revocations", odd, JsonNode.class);
            }
            assertThat(new CommandLine(new BackupCommand()).execute(arguments)).isZero();
            cluster.stop(0, 1, 2);
            for (int node = 0; node < 3; node++) {
                Folders.delete(NodeConfig.read(cluster.config(node)).data());
            }
            for (var list : olderLists.entrySet()) {
                Files.writeString(list.getKey(), list.getValue());
            }
            cluster.start(0, 1, 2);

            assertThat(new CommandLine(new RestoreCommand()).execute(arguments)).isZero();

            for (int node = 0; node < 3; node++) {
                assertThat(new RevokedSerials(
                                        NodeConfig.read(cluster.config(node)).data())
                                .stored()
                                .revoked())
                        .containsAll(odd.revocations());
                try (var client = new NodeClient(cluster.address(node), viewer)) {
                    assertThatThrownBy(() -> client.get("/v1/health", JsonNode.class))
                            .hasMessageContaining("is revoked");
                }
            }
        }
    }

    @Test
    void numbersThatWereStoredWithoutTheirIssuersStayRevoked(@TempDir Path folder) throws IOException {
        Authority authority = Authority.create(folder.resolve("pki"));
        Path own = authority.issue(Identity.node(0), List.of("127.0.0.1"));
        Credentials viewer = Credentials.load(authority.issue(new Identity(Role.VIEWER, "ann", Set.of()), List.of()));
        String older = Files.readString(own.resolve("crl.pem"));
        authority.revoke(Role.VIEWER, "ann", false);
        String serial =
                Serials.of(Credentials.load(own).distrust().revoked()).serials().getFirst();
        Files.writeString(own.resolve("crl.pem"), older);
        try (var cluster = new TestCluster(folder, 1, folder.resolve("pki"));
                var client = new NodeClient(cluster.address(0), viewer)) {
            cluster.start(0);
            cluster.stop(0);
            Path stored = NodeConfig.read(cluster.config(0)).data().resolve("revoked.txt");
            Files.writeString(stored, "tidewell-revoked 1\n-75bcd15\n" + serial + "\n");

            cluster.start(0);

            assertThatThrownBy(() -> client.get("/v1/health", JsonNode.class)).hasMessageContaining("is revoked");
            String issue = Credentials.load(own).distrust().lines().findFirst().orElseThrow();
            assertThat(stored)
                    .hasContent(
                            CheckedLines.text(List.of("tidewell-revoked 3", "any:-75bcd15", "any:" + serial, issue)));
        }
    }
}
