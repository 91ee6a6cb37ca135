package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.node.TestCluster.json;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.common.Folders;

@Timeout(120)
@Tag("slow")
class OldClusterTest {
    private static final int OLD_NODE = 3;

    /** The catalog sits on the first three, so they can found it again without the fourth. */
    @Test
    void aNodeOfTheOldClusterIsKeptOutOfTheNewOneAndNamed(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder, 4, null)) {
            cluster.start(0, 1, 2, OLD_NODE);
            for (int change = 1; change <= 30; change++) {
                sell(cluster, "old", change);
            }
            Eventually.holds(
                    "the old node has it all",
                    () -> cluster.get(OLD_NODE, "/v1/pools").body().contains("\"sold_kw\":30"));
            for (int node = 0; node <= OLD_NODE; node++) {
                cluster.stop(node);
            }
            for (int node = 0; node < OLD_NODE; node++) {
                Folders.delete(folder.resolve("data" + node));
            }
            cluster.start(0, 1, 2);
            sell(cluster, "new", 100);
            assertThat(cluster.accepted(0, "new", 1, 0)).isOne();

            cluster.start(OLD_NODE);
            for (int node = 0; node < OLD_NODE; node++) {
                cluster.stop(node);
            }
            cluster.start(0, 1, 2);

            Eventually.holds(
                    "both sides say so",
                    () -> cluster.get(0, "/v1/status").body().contains("node 3 belongs to another founding")
                            && cluster.get(OLD_NODE, "/v1/status").body().contains("node 0 belongs to another"));
            assertThat(cluster.accepted(0, "new", 2, 0)).isEqualTo(2);
            sell(cluster, "new", 200);
            assertThat(json(cluster.get(0, "/v1/pools")).path("pools").findValuesAsString("pool"))
                    .containsExactly("new");
        }
    }

    private static void sell(TestCluster cluster, String pool, int kilowatts) throws Exception {
        String table = "pool,sold_kw\n" + pool + "," + kilowatts + "\n";
        Eventually.holds(
                "the change is made",
                () -> cluster.send(0, "POST", "/v1/pools", "text/csv", table).statusCode() == 200);
    }
}
