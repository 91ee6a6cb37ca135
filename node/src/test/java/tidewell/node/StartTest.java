package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.common.CheckedLines;
import tidewell.common.InputException;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Identity;

/** A node that cannot start says why, and leaves nothing half started. */
class StartTest {
    private static final String CONFIG = """
            node: 0
            data: ./data
            nodes:
              - {id: 0, host: 127.0.0.1, peer_port: 7100, http_port: 7200, mqtt_port: 7300}
              - {id: 1, host: 127.0.0.1, peer_port: 7101, http_port: 7201, mqtt_port: 7301}
            """;

    @TempDir
    private Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            node: 0      | node: 5                          | line 1, node: 5 is not among the ids
            data:        | date:                            | line 2: unknown key
            id: 1        | id: 0                            | line 5, nodes: two nodes have the id 0
            7201         | 7200                             | line 5, nodes: 127.0.0.1:7200 is used twice
            7301         | 7301, site: a b                  | line 5, site
            7301         | 73010                            | line 5, mqtt_port
            127.0.0.1    | 192.0.2.1                        | is not a loopback address, so this node needs TLS
            127.0.0.1    | 127.0.0.1:80                     | is not a host and a port
            node: 0      | node: 0;listen: 0.0.0.0          | line 2, listen: 0.0.0.0 is not a loopback address
            node: 0      | node: 0;replicas: 3              | line 2, replicas: 3 replicas need as many nodes
            node: 0      | node: 0;replicas: 1              | line 2, replicas: a pool needs at least 2 replicas
            node: 0      | node: 0;witness: data/w          | line 2, witness: this is inside the data folder
            node: 0      | node: 0;replicas: 9              | line 2, replicas: 9 is out of range
            node: 0      | node: 0;routes: {1: 127.0.0.1}   | is not a host and a port
            node: 0      | node: 0;joins: {host: 127.0.0.1} | node 0 is a founding node
            """)
    void aWrongConfigIsNamed(String right, String wrong, String complaint) throws IOException {
        Path file = Files.writeString(folder.resolve("n.yaml"), CONFIG.replace(right, wrong.replace(';', '\n')));
        assertThatThrownBy(() -> NodeConfig.read(file))
                .isInstanceOf(InputException.class)
                .hasMessageContainingAll("n.yaml", complaint);
    }

    @Test
    void aNodeAddedLaterHasItsOwnAddressAndPathsFollowTheFile() throws IOException {
        String joins = "node: 7\njoins: {host: 127.0.0.1, peer_port: 1, http_port: 2, mqtt_port: 3}";
        var config = NodeConfig.read(Files.writeString(folder.resolve("n.yaml"), CONFIG.replace("node: 0", joins)));
        assertThat(config.self().http()).isEqualTo("127.0.0.1:2");
        assertThat(config.founders()).hasSize(2);
        assertThat(config.data()).isEqualTo(folder.resolve("data"));
        assertThat(config.witness()).isEqualTo(folder.resolve("data.witness"));
    }

    @Test
    void aPortInUseIsNamedAndAllElseIsGivenBack() throws IOException {
        try (var cluster = new TestCluster(folder, 1, null)) {
            try (var _ = new ServerSocket(cluster.address(0).getPort(), 1, InetAddress.getLoopbackAddress())) {
                assertThatThrownBy(() -> cluster.start(0))
                        .isInstanceOf(InputException.class)
                        .hasMessageContainingAll("http_port", "in use");
            }
            assertThat(List.of(cluster.peerPort(0), cluster.mqttPort(0))).allMatch(TestCluster::isFree);
            assertThat(folder.resolve("data0").toFile().list()).containsExactly("lock");
            cluster.start(0);
        }
    }

    @Test
    void aFolderBelongsToOneNode() throws IOException {
        try (var cluster = new TestCluster(folder, 2, null)) {
            Files.writeString(
                    cluster.config(1), Files.readString(cluster.config(1)).replace("data1", "data0"));
            cluster.start(0);
            assertThatThrownBy(() -> cluster.start(1)).hasMessageContaining("is held by another node that is running");
            cluster.stop(0);
            assertThatThrownBy(() -> cluster.start(1)).hasMessageContaining("belongs to node 0");
            Files.writeString(folder.resolve("data0/label.yaml"), CheckedLines.text(List.of("{format: 6}")));
            assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("has format 6");
        }
    }

    @Test
    void noFlippedBitInTheLabelKeepsANodeFromStarting() throws IOException {
        try (var cluster = new TestCluster(folder, 1, null)) {
            NodeConfig config = NodeConfig.read(cluster.config(0));
            cluster.start(0);
            cluster.stop(0);
            Path label = folder.resolve("data0/label.yaml");
            byte[] intact = Files.readAllBytes(label);
            for (int place = 0; place < intact.length; place++) {
                byte[] damaged = intact.clone();
                damaged[place] ^= (byte) (1 << (place % Byte.SIZE));
                Files.write(label, damaged);
                try (DataFolder held = DataFolder.hold(config)) {
                    held.claim(config);
                }
                assertThat(label).hasBinaryContent(intact);
            }
        }
    }

    @Test
    void anotherNodesIdentityIsRefused() throws IOException {
        Path pki = folder.resolve("pki");
        Files.move(Authority.create(pki).issue(Identity.node(1), List.of("127.0.0.1")), pki.resolve("node-0"));
        try (var cluster = new TestCluster(folder, 1, pki)) {
            assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("is that of node 1");
            assertThat(folder.resolve("data0")).doesNotExist();
        }
    }
}
