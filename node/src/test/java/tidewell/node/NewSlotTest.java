package tidewell.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;

/** A unit says Hello only while it has no slot, and on a new connection. */
@Timeout(120)
@Tag("slow")
class NewSlotTest extends BackupFixture {
    private static final List<String> POOLS = List.of("plain", "split");

    private long clockMillis;

    /** In the pool with shards, its new slot is the other shard's. */
    @Test
    void aUnitThatStaysLinkedIsToldTheSlotThatItIsEnrolledInAgain() throws Exception {
        apply("pools", "pool,sold_kw,shards\nplain,10,1\nsplit,10,2\n");
        apply("units", UNITS + units("plain", 0, 1) + units("split", 0, 1));
        var slots = new HashMap<String, Integer>();
        try (var client = new StockClient(cluster.mqttPort(0))) {
            Eventually.holds("both are admitted", () -> {
                POOLS.forEach(pool -> client.publish(
                        "tidewell/v1/" + pool + "/hello",
                        Hello.newBuilder().addUnits(pool + "-0").build()));
                return noteSlots(client, slots).equals(Map.of("plain-0", 0, "split-0", 0));
            });

            apply("units", "unit,standing\nplain-0,retired\nsplit-0,retired\n");
            apply("units", "unit,standing\nplain-0,active\nsplit-0,active\n");
            Eventually.holds(
                    "both are enrolled again",
                    () -> fleet().getPoolsList().stream().allMatch(pool -> pool.getSlotsCount() == 2));

            Eventually.holds("both have their new slots", () -> {
                var reports = Reports.newBuilder();
                reports.addReportsBuilder().setSlot(0).setBootId(1).setClockMs(++clockMillis);
                POOLS.forEach(pool -> client.publish("tidewell/v1/" + pool + "/reports", reports.build()));
                return noteSlots(client, slots).equals(Map.of("plain-0", 1, "split-0", 1));
            });
        }
    }

    private static Map<String, Integer> noteSlots(StockClient client, Map<String, Integer> slots) throws Exception {
        for (Downlink message : client.received()) {
            message.getWelcome().getUnitsList().stream()
                    .filter(Admission::hasSlot)
                    .forEach(admission -> slots.put(admission.getUnit(), admission.getSlot()));
        }
        return slots;
    }
}
