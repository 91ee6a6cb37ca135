package tidewell.node;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;

@Timeout(120)
@Tag("slow")
class EarlyHelloTest extends BackupFixture {
    /** As after a restore. It would go on reporting by the buckets that it remembers. */
    @Test
    void aLinkThatWasGreetedBeforeItsPoolExistedGetsTheLayoutWithItsNextReport() throws Exception {
        try (var client = new StockClient(cluster.mqttPort(0))) {
            client.publish(
                    "tidewell/v1/p/hello", Hello.newBuilder().addUnits("p-3").build());
            Eventually.holds("it is greeted", () -> client.received().stream().anyMatch(Downlink::hasWelcome));
            apply("pools", "pool,sold_kw,shards\np,10,4\n");
            apply("units", UNITS + units("p", 0, 4));
            Eventually.holds(
                    "all shards run",
                    () -> cluster.get(0, "/v1/pools/p/roster.csv").body().contains("p-3"));

            var reports = Reports.newBuilder().setShard(1);
            reports.addReportsBuilder().setSlot(3).setBootId(1).setClockMs(500);
            client.publish("tidewell/v1/p/reports", reports.build());

            Eventually.holds(
                    "it has the layout",
                    () -> client.received().stream()
                            .anyMatch(message -> message.getWelcome().getShardsCount() == 4));
        }
    }
}
