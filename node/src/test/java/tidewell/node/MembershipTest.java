package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tidewell.common.Folders;
import tidewell.desk.fleet.NodesCommand;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.RestoreCommand;
import tidewell.node.oncall.VouchCommand;
import tidewell.web.NodeClient;

/** The membership commands against three real nodes. */
@Timeout(180)
@Tag("slow")
class MembershipTest {
    private final TestCluster cluster;
    private final StringWriter printed = new StringWriter();

    MembershipTest(@TempDir Path folder) throws Exception {
        cluster = new TestCluster(folder, 3, null);
        cluster.start(0, 1, 2);
        cluster.enrol(null);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    private boolean hasTwoVoters(int node) throws Exception {
        return TestCluster.json(cluster.get(node, "/v1/status"))
                .path("pools")
                .valueStream()
                .allMatch(pool -> pool.path("voters").size() == 2);
    }

    private int nodes(int asked, List<String> options, String... words) {
        var arguments = Stream.of(List.of(words), options, List.of("--node=" + cluster.address(asked)))
                .flatMap(List::stream);
        return new CommandLine(new NodesCommand())
                .setOut(new PrintWriter(printed, true))
                .execute(arguments.toArray(String[]::new));
    }

    @Test
    void theSuccessorOfADeadNodeHasTheRecordAndCountsTowardTheMajority() throws Exception {
        long epoch = cluster.accepted(0, "up", 1, 12.5);
        cluster.stop(0);
        List<String> address = cluster.configureJoiner(3);
        cluster.start(3);

        assertThat(nodes(1, address, "replace", "0", "3")).isZero();
        assertThat(printed.toString()).contains("up: units are leaving node 0").endsWith("Done.\n");

        cluster.stop(1);
        assertThat(cluster.accepted(3, "up", 1, 12.5)).isEqualTo(epoch);
        assertThat(cluster.accepted(3, "up", 2, 13)).isEqualTo(epoch + 1);
        assertThat(nodes(3, List.of(), "list")).isZero();
    }

    @Test
    void aRemovedNodeThatKeepsRunningEndsItsStreams() throws Exception {
        try (var listener = new NoticeListener(new NodeClient(cluster.address(0), null), null)) {
            assertThat(nodes(1, List.of(), "remove", "0")).isZero();

            assertThatThrownBy(() -> listener.until(_ -> false)).hasMessage("the stream ended");
        }
        assertThat(cluster.get(0, "/v1/alarms").statusCode()).isEqualTo(410);
    }

    @Test
    void aBackupIsRestoredWithTheConfigsThatAReplacementLeft(@TempDir Path backup) throws Exception {
        long epoch = cluster.accepted(0, "up", 1, 12.5);
        cluster.stop(0);
        List<String> address = cluster.configureJoiner(3);
        cluster.start(3);
        assertThat(nodes(1, address, "replace", "0", "3")).isZero();
        assertThat(new CommandLine(new BackupCommand()).execute(backup.toString(), "--node=" + cluster.address(1)))
                .isZero();
        for (int node : List.of(1, 2, 3)) {
            cluster.stop(node);
            Folders.delete(NodeConfig.read(cluster.config(node)).data());
        }
        cluster.start(1, 2, 3);

        assertThat(new CommandLine(new RestoreCommand()).execute(backup.toString(), "--node=" + cluster.address(3)))
                .isZero();

        assertThat(cluster.accepted(3, "up", 2, 13)).isGreaterThan(epoch);
        assertThat(TestCluster.json(cluster.get(3, "/v1/nodes")).findValuesAsString("id"))
                .containsExactly("1", "2", "3");
    }

    @Test
    void withOneNodeDeadASecondRestartsAndIfTheThirdThenDiesForGoodAWordIsEnough() throws Exception {
        long epoch = cluster.accepted(0, "up", 1, 12.5);
        cluster.stop(0);
        Eventually.holds("the dead node is off the roster", () -> hasTwoVoters(1) && hasTwoVoters(2));
        // These commit after the change of roster, so that has too.
        cluster.accepted(1, "offtake", 1, 0);
        cluster.accepted(1, "up", 2, 12);
        cluster.stop(1);
        cluster.start(1);
        assertThat(cluster.accepted(1, "up", 3, 13)).isGreaterThan(epoch);

        cluster.stop(2);
        cluster.start(0);
        Eventually.holds(
                "the status says what to do",
                () -> cluster.get(1, "/v1/status")
                        .body()
                        .contains("cannot take a returned replica back into its pools without node 2"));
        assertThat(cluster.get(1, "/v1/status").body()).contains("`tidewell vouch 1 --gone 2`");
        assertThat(vouch("1")).contains("was not waiting for this word");
        assertThat(vouch("1", "--gone=2")).contains("Nothing has changed", "loses every target", "--yes");
        assertThat(cluster.get(1, "/v1/status").body()).contains("cannot take");
        Eventually.holds("the word is taken for both pools", () -> {
            vouch("1", "--gone=2", "--yes");
            return !cluster.get(1, "/v1/status").body().contains("cannot take");
        });

        assertThat(cluster.accepted(0, "up", 4, 14)).isGreaterThan(epoch + 1);
    }

    @Test
    void aRollingRestartRestsTheNodeFirstAndOutlastsTheNodeThatItAsked() throws Exception {
        var restart =
                CompletableFuture.supplyAsync(() -> nodes(0, List.of(), "restart", "0"), Thread::startVirtualThread);
        Eventually.holds("it is time", () -> printed.toString().contains("Restart node 0 now"));
        assertThat(TestCluster.json(cluster.get(0, "/v1/nodes"))
                        .at("/nodes/0/state")
                        .asString())
                .isEqualTo("resting");
        cluster.stop(0);
        Eventually.holds("the node is missed", () -> printed.toString().contains("node 0 is silent"));
        assertThat(restart).isNotDone();

        cluster.start(0);
        assertThat(restart.get()).isZero();
        assertThat(TestCluster.json(cluster.get(0, "/v1/nodes"))
                        .at("/nodes/0/state")
                        .asString())
                .isEqualTo("active");
    }

    @Test
    void aFailedRestartCommandStopsTheRound() throws Exception {
        assertThat(nodes(0, List.of("--with", "exit $NODE_ID"), "restart", "2", "1"))
                .isNotZero();
        assertThat(TestCluster.json(cluster.get(0, "/v1/nodes")).findValuesAsString("state"))
                .containsExactly("active", "active", "resting");
    }

    private String vouch(String... words) {
        var out = new StringWriter();
        var writer = new PrintWriter(out, true);
        new CommandLine(new VouchCommand())
                .setOut(writer)
                .setErr(writer)
                .execute(Stream.concat(
                                Stream.of(words),
                                Stream.of(
                                        "--node=127.0.0.1:" + cluster.address(1).getPort()))
                        .toArray(String[]::new));
        return out.toString();
    }
}
