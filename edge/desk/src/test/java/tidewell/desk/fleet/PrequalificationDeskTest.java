package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.common.InputException;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;
import tools.jackson.databind.JsonNode;

@Tag("slow")
class PrequalificationDeskTest extends DeskFixture {
    private static final String ROUTE = "/v1/pools/north/test";
    private static final Map<String, Object> WHOLE_POOL = Map.of("seconds", List.of(900), "kw", List.of(5));

    @BeforeEach
    void enrol() throws IOException {
        run("units", "apply", file("""
                unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,group,standing
                a,north,m,cloud,10,6,20,new,active
                b,north,m,cloud,10,6,20,new,suspended
                c,north,m,cloud,10,6,20,old,active
                """));
    }

    @Test
    void whatCannotBeTestedIsRefusedAndChangesNothing() throws IOException {
        assertThat(post("", test("newer", 5))).contains("no active unit in group");
        assertThat(post("", test(" ", 5))).contains("group is empty");
        assertThat(post("", test("new", 11))).contains("rated to discharge 10 kW");
        assertThat(post("", test("new", -7))).contains("rated to charge 6 kW");
        assertThat(post("", Map.of("seconds", List.of(60, 60), "kw", List.of(5))))
                .contains("the same length");
        assertThat(post("?dry_run=true", WHOLE_POOL)).contains("test 2 units");
        assertThat(run("schedule", "apply", file("pool,from,up_kw,down_kw\nnorth,2027-01-05T09:15:00Z,5.0,5.0\n")))
                .endsWith("1 changed\n");
        assertThat(post("", WHOLE_POOL)).contains("has an award");
        assertThat(shown().has("from_s")).isFalse();
    }

    @Test
    void aPoolHasOneTestWhichCanBeTakenUpUntilItIsForgotten() {
        assertThat(post("", test("new", 5))).contains("begun");
        String forget = "/forget?from_s=" + shown().path("from_s");
        assertThat(post("", test("old", 5))).contains("has a test until 2027-01-05T09:06:49Z");
        assertThat(post(forget, Map.of())).contains("unchanged");

        now = now.plusSeconds(3_600);
        assertThat(post("", test("new", 5))).contains("unchanged");
        assertThat(post("", test("old", 5))).contains("group \"new\"", "has not been judged");
        assertThat(post(forget, Map.of())).contains("forgotten");
        assertThat(post("", test("new", 5))).contains("begun");
    }

    @Test
    void aStopEndsOnlyTheTestThatItNames() {
        post("", test("new", 5));
        now = now.plusSeconds(40);
        assertThat(post("/stop?from_s=1", Map.of())).contains("unchanged");
        assertThat(post("/stop?from_s=" + shown().path("from_s"), Map.of())).contains("stopped");
        assertThat(shown().path("back_s").asLong()).isEqualTo(now.getEpochSecond() + 21);
    }

    @Test
    void aStoppedPoolBeginsNoTestButKeepsTheOneThatItHas() {
        stopped = true;
        assertThat(post("", test("new", 5))).contains("pool north is stopped");
        assertThat(shown().has("from_s")).isFalse();

        stopped = false;
        assertThat(post("", test("new", 5))).contains("begun");
        stopped = true;
        assertThat(post("", test("new", 5))).contains("unchanged");
    }

    @Test
    void aWholePoolsTestAndItsMarketExcludeEachOther() throws IOException {
        asked = true;
        assertThat(post("", WHOLE_POOL)).contains("was asked for power in the last minute");
        assertThat(post("?dry_run=true", test("new", 5))).contains("begun");

        asked = false;
        assertThat(post("", WHOLE_POOL)).contains("begun");
        for (String column : List.of("up_kw", "scheduled_kw")) {
            assertThat(run("schedule", "apply", file("pool,from," + column + "\nnorth,2027-01-05T09:15:00Z,5.0\n")))
                    .contains("are under test until");
        }
        assertThat(run("schedule", "apply", file("pool,from,scheduled_kw\nnorth,2027-01-05T09:30:00Z,5.0\n")))
                .endsWith("1 changed\n");
    }

    private static Map<String, Object> test(String group, double kw) {
        return Map.of("group", group, "seconds", List.of(60), "kw", List.of(kw));
    }

    private String post(String below, Map<String, Object> body) {
        try (NodeClient client = client()) {
            return client.change(ROUTE + below, body, JsonNode.class).toString();
        } catch (InputException refusal) {
            return String.valueOf(refusal.getMessage());
        }
    }

    private JsonNode shown() {
        try (NodeClient client = client()) {
            return client.get(ROUTE, JsonNode.class);
        }
    }

    private NodeClient client() {
        return NodeOptions.client("127.0.0.1:" + server.port(), null);
    }

    @Test
    void aGroupThatHasEveryActiveUnitIsRefusedUnderAnAwardToo() throws IOException {
        run(
                "units",
                "apply",
                file("unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,group\nc,north,m,cloud,10,6,20,new\n"));
        run("schedule", "apply", file("pool,from,up_kw,down_kw\nnorth,2027-01-05T09:15:00Z,5.0,5.0\n"));

        assertThat(post("", Map.of("group", "new", "seconds", List.of(900), "kw", List.of(5))))
                .contains("has an award");
    }
}
