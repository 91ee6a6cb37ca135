package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Welcome;

/** Each of three shards is on a node of its own. The unit p-0 leaves the slot 0, and returns in the slot 4 of shard 1. */
@Timeout(120)
@Tag("slow")
class NewSlotOutOfReachTest extends BackupFixture {
    /** Tells the bug from a wait that ran out. */
    private static final class ToldItsRetiredSlot extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    @Override
    int[] nodes() {
        return IntStream.range(0, 9).toArray();
    }

    /** An agent takes the slot of any Welcome, so this one undoes those of the nodes that know better. */
    @Test
    void aNodeThatCannotReachTheNewSlotsShardDoesNotNameTheRetiredOne() throws Exception {
        apply("pools", "pool,sold_kw,shards\np,10,3\n");
        apply("units", UNITS + units("p", 0, 4));
        awaitWelcome(0, welcome -> names(welcome, "p-0", 0));
        apply("units", "unit,standing\np-0,retired\n");
        apply("units", "unit,standing\np-0,active\n");
        awaitWelcome(0, welcome -> names(welcome, "p-0", 4));
        List<Integer> ofNewSlot = holders(1);
        int asked = holders(2).stream()
                .filter(Predicate.not(ofNewSlot::contains).and(Predicate.not(holders(0)::contains)))
                .findFirst()
                .orElseThrow();
        assertThat(holders(0)).doesNotContainAnyElementsOf(ofNewSlot);

        cluster.stop(ofNewSlot.stream().mapToInt(node -> node).toArray());
        // Both names are looked up together, and p-3 is in service in shard 0.
        Welcome answer = awaitWelcome(asked, welcome -> names(welcome, "p-3", 3));

        if (names(answer, "p-0", 0)) {
            throw new ToldItsRetiredSlot();
        }
    }

    private List<Integer> holders(int shard) throws Exception {
        return TestCluster.json(cluster.get(0, "/v1/nodes"))
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("pools").toString().contains("p~" + shard))
                .map(node -> node.path("id").asInt())
                .toList();
    }

    private static boolean names(Welcome welcome, String unit, int slot) {
        return welcome.getUnitsList()
                .contains(Admission.newBuilder().setUnit(unit).setSlot(slot).build());
    }

    private Welcome awaitWelcome(int node, Predicate<Welcome> awaited) throws Exception {
        var found = new ArrayList<Welcome>();
        try (var client = new StockClient(cluster.mqttPort(node))) {
            Eventually.holds("the Welcome comes", () -> {
                client.publish(
                        "tidewell/v1/p/hello",
                        Hello.newBuilder().addUnits("p-0").addUnits("p-3").build());
                client.received().stream()
                        .map(Downlink::getWelcome)
                        .filter(awaited)
                        .forEach(found::add);
                return !found.isEmpty();
            });
        }
        return found.getFirst();
    }
}
