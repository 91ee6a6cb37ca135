package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import picocli.CommandLine;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.QueryCommand;
import tidewell.desk.record.cli.VerifyCommand;
import tidewell.node.alarms.AlarmsCommand;
import tools.jackson.databind.JsonNode;

/** Three real nodes, and two pools whose one maker is silent. */
@Timeout(240)
@Tag("slow")
class AcknowledgedAlarmTest extends BackupFixture {
    private static final List<String> POOLS = List.of("a", "b");

    @Override
    int[] nodes() {
        return new int[] {0, 1, 2};
    }

    @Test
    void anOutageIsOneIncidentWhoseAcknowledgementOutlivesEveryNodeAndIsSealed() throws Exception {
        apply("pools", "pool,sold_kw,keep_target_ms\na,20,600000\nb,20,600000\n");
        apply("units", UNITS + units("a", 0, 6) + units("b", 0, 6));
        assertThat(succeed(new AlarmsCommand(), "list")).contains("No pool has had an alarm");
        for (String pool : POOLS) {
            cluster.accepted(0, pool, 1, 10);
        }
        for (String pool : POOLS) {
            Eventually.holds(
                    "it is logged as dark, and its units have had time to report",
                    () -> read("/v1/pools/" + pool + "/alarms.csv").contains(",critical,dark,maker acme,"));
        }
        Eventually.holds(
                "one incident has both",
                () -> succeed(new AlarmsCommand(), "list").matches("(?s).*CRITICAL.*acme.*a, b:.*"));
        String id = incidents(1).path(0).path("id").asString();
        assertThat(succeed(new AlarmsCommand(), "list"))
                .contains(id + "  CRITICAL  dark (maker acme), up to 20.0 kW  standing", "not acknowledged");

        assertThat(fail(new AlarmsCommand(), "ack", "a-1")).contains("no recent alarm is called");
        assertThat(fail(new AlarmsCommand(), "ack", id, "--note", "two\nlines")).contains("one line");
        for (int sent = 0; sent < 2; sent++) {
            assertThat(succeed(new AlarmsCommand(), "ack", id, "--note", "called acme, \"at once\""))
                    .contains("is acknowledged in a, b");
        }

        cluster.stop(1, 2);
        Eventually.holds(
                "a node with no majority still lists it",
                () -> cluster.get(0, "/v1/ready").statusCode() == 503
                        && incidents(0).toString().contains("called acme"));
        String refused = cluster.send(
                        0, "POST", "/v1/incidents/" + id + "/ack", "application/json", "{\"note\":\"never stored\"}")
                .body();
        assertThat(refused).contains("no pool of this incident has confirmed");
        cluster.stop(0);
        cluster.start(nodes());
        Eventually.holds("it is listed again", () -> incidents(2).toString().contains("called acme"));

        succeed(new BackupCommand(), backup());
        succeed(new VerifyCommand(), backup());
        for (String pool : POOLS) {
            Path table = folder.resolve(pool + ".csv");
            new CommandLine(new QueryCommand())
                    .execute("ALARMS", "--pool=" + pool, "--archive=" + backup(), "--out=" + table);
            assertThat(Files.readAllLines(table))
                    .anyMatch(row -> row.contains(",raised,"))
                    .filteredOn(row -> row.contains(",acknowledged,"))
                    .singleElement()
                    .asString()
                    .contains(
                            ",critical,dark,maker acme,10,", ",a local client,\"called acme, \"\"at once\"\"\"," + id);
        }
    }

    @Test
    void aLostMajorityIsListedWithItsNodesWhileItLastsAndIsInTheHistoryAfterAllWereDown() throws Exception {
        apply("pools", "pool,sold_kw,keep_target_ms\na,20,600000\n");
        apply("units", UNITS + units("a", 0, 6));
        var units = new LiveUnits(
                "a", IntStream.of(nodes()).mapToObj(cluster::mqttPort).toList());
        try {
            IntStream.range(0, 6).forEach(number -> units.add("a-" + number));
            Eventually.holds("all answer", () -> read("/v1/status").contains("\"answering\":6"));
            cluster.accepted(0, "a", 1, 10);
            Eventually.holds("they deliver", units::anyDelivers);

            cluster.stop(1, 2);
            Eventually.holds(
                    "it is critical",
                    () -> run(new AlarmsCommand(), "list").text().contains("CRITICAL  no_coordinator (nodes 1, 2)"));
            cluster.stop(0);
            // Until the last commands are well past their longest hold.
            Thread.sleep(6_000);
            cluster.start(nodes());
            cluster.accepted(0, "a", 2, 10);

            Eventually.holds(
                    "the record has it",
                    () -> read("/v1/pools/a/alarms.csv").contains(",ended,critical,no_coordinator,"));
        } finally {
            units.close();
        }
    }

    private JsonNode incidents(int node) throws Exception {
        return TestCluster.json(cluster.get(node, "/v1/incidents")).path("incidents");
    }
}
