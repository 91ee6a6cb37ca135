package tidewell.node;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class WaitingShardsTest {
    @Test
    void shardsThatLackAFounderKeepNoRecordFromBeingReadAndNoNodeFromBeingReady(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder, 3, null)) {
            cluster.start(0, 1, 2);
            cluster.enrol(null);
            long epoch = cluster.accepted(0, "up", 1, 5);
            cluster.stop(2);
            Eventually.holds(
                    "a split is asked for",
                    () -> cluster.send(0, "POST", "/v1/pools", "text/csv", "pool,shards\nup,2\n")
                                    .statusCode()
                            == 200);
            for (String standing : new String[] {"suspended", "active"}) {
                Eventually.holds(
                        "the pool has logged a later change",
                        () -> cluster.send(0, "POST", "/v1/units", "text/csv", "unit,standing\nu1," + standing + "\n")
                                        .statusCode()
                                == 200);
            }

            for (String path : new String[] {"/v1/pools/up/epochs/" + epoch, "/v1/ready"}) {
                Eventually.holds(path + " answers", () -> cluster.get(0, path).statusCode() == 200);
            }
        }
    }
}
