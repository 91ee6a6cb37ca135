package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import picocli.CommandLine;
import tidewell.desk.fleet.NodesCommand;

@Timeout(180)
@Tag("slow")
class RestartOfTheOnlyNodeTest extends BackupFixture {
    @Test
    void theCommandWaitsWhileNobodyAnswersAndEndsTheRest() throws Exception {
        apply("pools", "pool,sold_kw\na,100\n");
        target("a");
        var printed = new StringWriter();
        var command = new CommandLine(new NodesCommand()).setOut(new PrintWriter(printed, true));
        var restart = CompletableFuture.supplyAsync(
                () -> command.execute("restart", "--node=" + cluster.address(0)), Thread::startVirtualThread);
        Eventually.holds("it is time", () -> printed.toString().contains("Restart node 0 now"));

        cluster.stop(0);
        Eventually.holds(
                "the node is missed",
                () -> restart.isDone() || printed.toString().contains("waiting for the cluster"));
        cluster.start(0);

        assertThat(restart.get()).isZero();
        assertThat(TestCluster.json(cluster.get(0, "/v1/nodes")).findValuesAsString("state"))
                .containsExactly("active");
    }
}
