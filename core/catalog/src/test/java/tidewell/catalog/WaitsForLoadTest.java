package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.PoolEdits;
import tidewell.catalog.wire.UnitEdit;
import tidewell.protocol.Shards;
import tidewell.protocol.log.LastingLoads;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;

/** A move, a split and a rising share of a limit wait until the logs say that the loads in their way have ended. */
@Tag("slow")
class WaitsForLoadTest {
    private static final long LONG_MILLIS = 120_000;

    private Cluster cluster;

    @BeforeEach
    void enrol(@TempDir Path root) {
        cluster = new Cluster(root, 3, 1);
        cluster.insist(0, Edits.pools(100, 100));
        cluster.insist(
                0, Edits.units(Stream.of(inArea("a", "p0"), inArea("b", "p0"), inArea("c", "p0"), inArea("d", "p1"))));
        cluster.run(3_000);
        cluster.insist(0, Edits.limit("F7", 8_000, "first"));
    }

    private static UnitEdit.Builder inArea(String unit, String pool) {
        return Edits.unit(unit, pool).putLabels("area", "F7");
    }

    private static LastingLoads onRetiredSlot(int slot) {
        var slots = new BitSet();
        slots.set(slot);
        return LastingLoads.newBuilder()
                .setRetiredSlots(ByteString.copyFrom(slots.toByteArray()))
                .build();
    }

    private void split() {
        cluster.insist(
                0,
                CatalogRequest.newBuilder()
                        .setPools(PoolEdits.newBuilder()
                                .addEdits(Edits.pool("p0", 100).setShards(2))));
    }

    private List<Shard.Stage> stages() {
        return cluster.pool("p0").getSettings().getShardsList().stream()
                .map(Shard::getStage)
                .toList();
    }

    private double part(String pool) {
        return cluster.pool(pool).getSettings().getLimits(0).getUp().getPart();
    }

    @Test
    void aUnitGetsItsNewSlotOnlyOnceTheOldOneHasNoLoad() {
        cluster.loads.put("p0", onRetiredSlot(1));
        cluster.insist(0, Edits.move("a", "p1"));
        cluster.insist(0, Edits.move("b", "p1"));
        cluster.run(LONG_MILLIS);
        assertThat(cluster.pool("p1").getSlots()).isEqualTo(2);

        cluster.loads.clear();
        cluster.run(30_000);
        assertThat(cluster.pool("p1").getSlots()).isEqualTo(3);
    }

    @Test
    void inAPoolWithShardsTheShardOfTheSlotIsAsked() {
        split();
        cluster.run(LONG_MILLIS);
        cluster.loads.put(Shards.group("p0", 0), onRetiredSlot(1));
        cluster.insist(0, Edits.move("b", "p1"));
        cluster.insist(0, Edits.move("c", "p1"));
        cluster.run(LONG_MILLIS);
        assertThat(cluster.pool("p1").getSlots()).isEqualTo(2);

        cluster.loads.clear();
        cluster.run(30_000);
        assertThat(cluster.pool("p1").getSlots()).isEqualTo(3);
    }

    @Test
    void noPartRisesWhileAnotherPoolMayGiveMoreThanItsOwn() {
        cluster.loads.put(
                "p0", LastingLoads.newBuilder().addOverdrawnAreas("F7").build());
        cluster.insist(
                0,
                Edits.units(Stream.of("a", "b")
                        .map(name -> UnitEdit.newBuilder().setName(name).setStanding(Unit.Standing.SUSPENDED))));
        cluster.run(LONG_MILLIS);
        assertThat(List.of(part("p0"), part("p1"))).containsExactly(0.25, 0.25);

        cluster.loads.clear();
        cluster.run(5_000);
        assertThat(List.of(part("p0"), part("p1"))).containsExactly(0.5, 0.5);
    }

    @Test
    void aSplitDoesNotBeginWhileAnHeirWouldInheritTooMuch() {
        cluster.loads.put("p0", LastingLoads.newBuilder().addUnevenSplits(2).build());
        cluster.run(2_000);
        split();
        cluster.run(LONG_MILLIS);
        assertThat(stages()).isEmpty();

        cluster.loads.put("p0", LastingLoads.newBuilder().addUnevenSplits(3).build());
        cluster.run(LONG_MILLIS);
        assertThat(stages()).containsExactly(Shard.Stage.OWNING, Shard.Stage.OWNING);
    }

    /** Agents may have died since it began. Until the heir owns the units, their parent counts the load. */
    @Test
    void norDoesAHandoverEnd() {
        split();
        cluster.await(() -> stages().contains(Shard.Stage.RELEASED), LONG_MILLIS);
        cluster.loads.put("p0", LastingLoads.newBuilder().addUnevenSplits(2).build());
        cluster.run(LONG_MILLIS);
        assertThat(stages()).containsExactly(Shard.Stage.RELEASED, Shard.Stage.WAITING);

        cluster.loads.clear();
        cluster.run(LONG_MILLIS);
        assertThat(stages()).containsExactly(Shard.Stage.OWNING, Shard.Stage.OWNING);
    }

    @Test
    void norBeforeTheHeirHasLoggedWhatItInherits() {
        split();
        cluster.await(() -> stages().contains(Shard.Stage.RELEASED), LONG_MILLIS);
        cluster.loads.put("p0", LastingLoads.newBuilder().setAwaitsHeir(true).build());

        cluster.run(LONG_MILLIS);
        assertThat(stages()).containsExactly(Shard.Stage.RELEASED, Shard.Stage.WAITING);

        cluster.loads.clear();
        cluster.run(LONG_MILLIS);
        assertThat(stages()).containsExactly(Shard.Stage.OWNING, Shard.Stage.OWNING);
    }

    @Test
    void norDoesItsNextHandover() {
        cluster.epoch = 1;
        split();
        cluster.await(() -> stages().contains(Shard.Stage.OWNING), LONG_MILLIS);
        cluster.loads.put("p0", LastingLoads.newBuilder().addUnevenSplits(2).build());
        cluster.run(LONG_MILLIS);
        assertThat(stages()).containsExactly(Shard.Stage.OWNING, Shard.Stage.WAITING);

        cluster.loads.clear();
        cluster.run(LONG_MILLIS);
        assertThat(stages()).containsExactly(Shard.Stage.OWNING, Shard.Stage.OWNING);
    }
}
