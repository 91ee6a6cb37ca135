package tidewell.node;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class MetricsTest {
    @Test
    void aShardHasTheSeriesThatTheAlertForALostCoordinatorReads(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder, 1, null)) {
            cluster.start(0);
            Eventually.holds(
                    "the pool is created",
                    () -> cluster.send(0, "POST", "/v1/pools", "text/csv", "pool,sold_kw,shards\np,100,2\n")
                                    .statusCode()
                            == 200);
            Eventually.holds(
                    "a shard is in the metrics",
                    () -> cluster.get(0, "/metrics").body().contains("tidewell_pool_coordinator{pool=\"p~1\"} 1"));
        }
    }
}
