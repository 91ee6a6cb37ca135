package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The catalog's listing and a pool's record name the same time for a sale. */
@Timeout(120)
@Tag("slow")
class SaleTest {
    @Test
    void theListingHasThePoolsTime(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder, 1, null)) {
            cluster.start(0);
            cluster.enrol(null);
            cluster.accepted(0, "up", 1, 5);
            Instant asked = Instant.now();

            Eventually.holds(
                    "the sale is confirmed",
                    () -> cluster.send(0, "POST", "/v1/units", "text/csv", "unit,owner\nu1,Buyer\n")
                                    .statusCode()
                            == 200);

            Eventually.holds(
                    "it is dated", () -> !cluster.get(0, "/v1/units/u1").body().contains("\"pending\":true"));
            JsonNode unit = TestCluster.json(cluster.get(0, "/v1/units/u1"))
                    .path("units")
                    .path(0);
            Instant since = Instant.parse(unit.path("owner_since").asString());
            assertThat(since).isAfter(asked.minusSeconds(1));
            assertThat(cluster.get(0, "/v1/pools/up/roster.csv").body())
                    .contains(since.truncatedTo(ChronoUnit.SECONDS).toString());
        }
    }
}
