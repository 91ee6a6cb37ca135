package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Welcome;

/** Each of three shards is on a node of its own. The unit p-0 leaves the slot 0, and returns in the slot 4 of shard 1. */
@Timeout(120)
class NewSlotOutOfReachTest extends BackupFixture {
    /** Tells the bug from a wait that ran out. */
    private static final class ToldItsRetiredSlot extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    @Override
    int[] nodes() {
        return new int[] {0, 1, 2};
    }

    /** An agent takes the slot of any Welcome, so this one undoes those of the nodes that know better. */
    @Test
    void aNodeThatCannotReachTheNewSlotsShardDoesNotNameTheRetiredOne() throws Exception {
        apply("pools", "pool,sold_kw,shards,replicas\np,10,3,1\n");
        apply("units", UNITS + units("p", 0, 4));
        awaitWelcome(0, welcome -> names(welcome, "p-0", 0));
        apply("units", "unit,standing\np-0,retired\n");
        apply("units", "unit,standing\np-0,active\n");
        Welcome layout = awaitWelcome(0, welcome -> names(welcome, "p-0", 4));
        List<Integer> nodeByShard =
                IntStream.range(0, 3).mapToObj(shard -> holder(layout, shard)).toList();
        assertThat(nodeByShard).doesNotHaveDuplicates();

        cluster.stop(nodeByShard.get(1));
        // Both names are looked up together, and p-3 is in service in shard 0.
        Welcome answer = awaitWelcome(nodeByShard.get(2), welcome -> names(welcome, "p-3", 3));

        if (names(answer, "p-0", 0)) {
            throw new ToldItsRetiredSlot();
        }
    }

    private int holder(Welcome layout, int shard) {
        String address = layout.getShards(shard).getAddresses(0);
        return IntStream.of(nodes())
                .filter(node -> address.endsWith(":" + cluster.mqttPort(node)))
                .findAny()
                .orElseThrow();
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
