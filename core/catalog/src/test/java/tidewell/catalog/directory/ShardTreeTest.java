package tidewell.catalog.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;

class ShardTreeTest {
    /** That mark earns an owner its availability, so a unit that is out of service must not have it. */
    @Test
    void onlyAParentMarksAUnitAsHandedOverAndOnlyAnActiveOne() {
        var standings = List.of(Unit.Standing.ACTIVE, Unit.Standing.SUSPENDED, Unit.Standing.RETIRED);
        List<Unit> units = IntStream.range(0, 6)
                .mapToObj(slot -> Unit.newBuilder()
                        .setSlot(slot)
                        .setStanding(standings.get(slot / 2))
                        .build())
                .toList();
        var tree = new ShardTree(PoolRow.newBuilder()
                        .setSettings(Pools.defaults("p", 5_000))
                        .setSlots(6)
                        .build())
                .split(2);
        Shard first = tree.shards().getFirst().toBuilder()
                .setStage(Shard.Stage.DRAINING)
                .build();
        tree = tree.with(first);

        assertThat(tree.unitsOf(tree.pool().getSettings(), units))
                .filteredOn(Unit::getHandedOver)
                .extracting(Unit::getSlot)
                .containsExactly(0);
        assertThat(tree.unitsOf(tree.settingsOf(first), units)).noneMatch(Unit::getHandedOver);
    }
}
