package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.web.Json;
import tools.jackson.databind.JsonNode;

@Timeout(120)
@Tag("slow")
class StatusInASplitTest extends BackupFixture {
    /** Half of the units belong to no log for the 16 s of their handover. */
    @Test
    void aPoolKeepsAllItsUnitsAndTheSplitIsAFinding() throws Exception {
        apply("pools", "pool,sold_kw\np,10\n");
        apply("units", UNITS + units("p", 0, 4));
        Eventually.holds("all are listed", () -> steered(status()) == 4);

        apply("pools", "pool,shards\np,2\n");
        var seen = new ArrayList<JsonNode>();
        Eventually.holds("two are handed over", () -> seen.add(status()) && steered(seen.getLast()) == 2);

        assertThat(seen.getLast().at("/pools/0/units").asInt()).isEqualTo(4);
        assertThat(seen.getLast().path("findings").toString()).contains("a split is under way");
    }

    private JsonNode status() throws Exception {
        return Json.MAPPER.readTree(read("/v1/overview"));
    }

    private static int steered(JsonNode status) {
        return status.at("/pools/0/makers")
                .valueStream()
                .mapToInt(maker -> maker.path("silent").asInt())
                .sum();
    }
}
