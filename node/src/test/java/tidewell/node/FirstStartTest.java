package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.common.CheckedLines;
import tidewell.common.InputException;

@Timeout(60)
class FirstStartTest {
    private static final String EARLIER_LABEL = CheckedLines.text(List.of("{format: 1, cluster: 'tidewell', node: 0}"));

    private final BlockingQueue<String> warnings = new LinkedBlockingQueue<>();

    @TempDir
    Path folder;

    /** The peer port of 0.5.0: it answers its own greeting with a 1, and hangs up on any other. */
    private static ServerSocket earlierNode(int port) throws IOException {
        var listener = new ServerSocket(port, 10, InetAddress.getLoopbackAddress());
        Thread.ofPlatform().daemon().start(() -> {
            while (!listener.isClosed()) {
                try (Socket socket = listener.accept()) {
                    var greeting = new DataInputStream(socket.getInputStream());
                    greeting.skipNBytes(Integer.BYTES);
                    int version = greeting.readInt();
                    greeting.skipNBytes(3 * Integer.BYTES);
                    if (version == 1) {
                        socket.getOutputStream().write(1);
                    }
                } catch (IOException closed) {
                    // One of the two ends has gone.
                }
            }
        });
        return listener;
    }

    private FutureTask<Boolean> firstStart(TestCluster cluster) {
        var start = new FutureTask<>(() -> {
            FirstStart.awaitOtherNodes(NodeConfig.read(cluster.config(0)), warnings::add);
            return true;
        });
        Thread.ofPlatform().daemon().start(start);
        return start;
    }

    @Test
    void amongEarlierNodesItChangesNothingSaysWhatToDoAndGoesOnOnceTheyHaveStopped() throws Exception {
        Path label = Files.createDirectory(folder.resolve("data0")).resolve("label.yaml");
        Files.writeString(label, EARLIER_LABEL);
        try (var cluster = new TestCluster(folder, 3, null)) {
            FutureTask<Boolean> start;
            try (var _ = earlierNode(cluster.peerPort(2))) {
                start = firstStart(cluster);

                assertThat(warnings.take()).contains("nodes [2]", "Restart all nodes");
                assertThat(start).isNotDone();
                assertThat(folder.resolve("data0").toFile().list()).containsExactly("label.yaml");
                assertThat(label).hasContent(EARLIER_LABEL);
            }
            assertThat(start.get()).isTrue();

            cluster.start(0);
            assertThat(label).content().as("0.8.0 refuses any above 4").contains("format: 5");
        }
    }

    @Test
    void aStragglerDoesNotKeepItFromANodeOfItsOwnRelease() throws Exception {
        try (var cluster = new TestCluster(folder, 3, null);
                var _ = earlierNode(cluster.peerPort(2))) {
            cluster.start(1);

            assertThat(firstStart(cluster).get()).isTrue();
            assertThat(warnings).isEmpty();
        }
    }

    @Test
    void aStragglerThatGreetsARunningNodeIsAFinding() throws Exception {
        try (var cluster = new TestCluster(folder, 3, null)) {
            cluster.start(0);

            Eventually.holds("the status names it", () -> {
                try (var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.peerPort(0))) {
                    var greeting = ByteBuffer.allocate(5 * Integer.BYTES);
                    greeting.asIntBuffer().put(new int[] {0x54494445, 1, "tidewell".hashCode(), 2, 0});
                    socket.getOutputStream().write(greeting.array());
                    socket.getInputStream().readAllBytes();
                }
                return cluster.get(0, "/v1/status").body().contains("node 2 runs a release that cannot work");
            });
        }
    }

    @Test
    void itStartsAmongThemOnceItHasUpgradedItsFolder() throws Exception {
        try (var cluster = new TestCluster(folder, 3, null)) {
            cluster.start(0);
            cluster.stop(0);
            try (var _ = earlierNode(cluster.peerPort(2))) {
                assertThat(firstStart(cluster).get()).isTrue();
                assertThat(warnings).isEmpty();
            }
        }
    }

    @Test
    void twoNodesFoundNoCluster() throws Exception {
        try (var cluster = new TestCluster(folder, 2, null)) {
            assertThatThrownBy(() -> firstStart(cluster).get())
                    .cause()
                    .isInstanceOf(InputException.class)
                    .hasMessageContaining("founded with one node, or with three or more");
            assertThat(folder.resolve("data0")).doesNotExist();
        }
    }

    @Test
    void aClusterThatTwoNodesOnceFoundedOpensOnItsDisks() throws Exception {
        Files.writeString(Files.createDirectory(folder.resolve("data0")).resolve("label.yaml"), EARLIER_LABEL);
        try (var cluster = new TestCluster(folder, 2, null)) {
            assertThat(firstStart(cluster).get()).isTrue();
        }
    }

    @Test
    void oneOfThoseTwoStartsOnANewDiskWhileTheOtherRuns() throws Exception {
        try (var cluster = new TestCluster(folder, 2, null)) {
            cluster.start(1);

            assertThat(firstStart(cluster).get()).isTrue();
        }
    }
}
