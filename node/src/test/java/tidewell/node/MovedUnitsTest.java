package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;

/** What a pool still says of the units that have left it. */
@Timeout(120)
@Tag("slow")
class MovedUnitsTest extends BackupFixture {
    private long clockMillis;

    @Test
    void theirRowsGoByTheLabelsOfTheirTime() throws Exception {
        apply("pools", "pool,sold_kw\np,10\nq,10\n");
        apply("units", UNITS + units("p", 0, 1));
        apply("units", "unit,connection_id\np-0,former\n");
        try (var client = new StockClient(cluster.mqttPort(0))) {
            Eventually.holds("it has had a command", () -> {
                client.publish(
                        "tidewell/v1/p/hello",
                        Hello.newBuilder().addUnits("p-0").build());
                var reports = Reports.newBuilder();
                reports.addReportsBuilder()
                        .setBootId(1)
                        .setClockMs(clockMillis += 500)
                        .setDeliveredW(0)
                        .setBaselineW(0)
                        .setChargePct(50)
                        .setDischargeLimitW(5_000)
                        .setChargeLimitW(5_000);
                client.publish("tidewell/v1/p/reports", reports.build());
                target("p");
                return read("/v1/pools/p/settlement.csv").contains("p-0");
            });
        }

        apply("units?move=true", "unit,pool,connection_id\np-0,q,second\n");
        Eventually.holds("it has arrived", () -> read("/v1/pools/q/units").contains("p-0"));
        apply("units", "unit,connection_id,group\np-0,third,later\n");

        assertThat(read("/v1/pools/p/settlement.csv?connection_id=former")).contains("p-0");
        assertThat(read("/v1/pools/p/settlement.csv?connection_id=third")).doesNotContain("p-0");
        assertThat(read("/v1/pools/p/settlement.csv?group=later")).doesNotContain("p-0");
    }

    @Test
    void aCloudIsToldAllTheirRetiredSlotsInShards() throws Exception {
        int count = 1_100;
        apply("pools", "pool,sold_kw,shards\np,10,2\n");
        apply("units", UNITS + units("p", 0, count));
        var slots = new HashSet<Integer>();
        var hello = Hello.newBuilder();
        IntStream.range(0, count).forEach(unit -> hello.addUnits("p-" + unit));
        apply("units", "unit,standing\n" + String.join(",retired\n", hello.getUnitsList()) + ",retired\n");
        Eventually.holds(
                "the shards have retired them",
                () -> cluster.get(0, "/v1/pools/p/roster.csv")
                                .body()
                                .lines()
                                .filter(line -> line.contains("retired"))
                                .count()
                        == count);

        try (var client = new StockClient(cluster.mqttPort(0))) {
            Eventually.holds("each has its slot", () -> {
                client.publish("tidewell/v1/p/hello", hello.build());
                client.received().stream()
                        .flatMap(message -> message.getWelcome().getUnitsList().stream())
                        .filter(Admission::hasSlot)
                        .forEach(admission -> slots.add(admission.getSlot()));
                return slots.size() == count;
            });
        }
    }
}
