package tidewell.dispatch.shares;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.wire.ShardNews;
import tidewell.dispatch.wire.Steering;
import tidewell.dispatch.wire.Sums;
import tidewell.protocol.Pools;
import tidewell.protocol.Shards;
import tidewell.protocol.log.ClockEcho;
import tidewell.protocol.log.Shard;

/** A pool's own log shares the target with the first of its two shards. */
class FirstHeirTest {
    private static final long TARGET_WATTS = 60_000;
    private static final long BAND_WATTS = 2_000;

    private final ShardTable table = new ShardTable(1);
    private final ShardAllocator allocator = new ShardAllocator(table);

    @BeforeEach
    void theFirstTakesOver() {
        var shard = Shard.newBuilder().setModulus(2).setParent(Shards.NONE);
        table.list(
                Pools.defaults("p", TARGET_WATTS).toBuilder()
                        .addShards(shard.setStage(Shard.Stage.OWNING))
                        .addShards(shard.setNumber(1).setResidue(1).setStage(Shard.Stage.WAITING))
                        .build(),
                0);
        allocator.ownLogPlanned(0);
    }

    /** Its sums have no power and no offer, though its units still carry what the heir does not. */
    @Test
    void theHeirGetsNoMoreWhileARestartedParentHasNotHeardItsUnits() {
        var successor = new ShardAllocator(table);
        var steering = Steering.newBuilder().setLowestW(20_000).setHighestW(20_000);
        table.heard(0, news(0, 100_000).setSteering(steering).build(), 0);
        table.ownLog().orElseThrow().heard(0, news(0, 0).build(), 1, 0);
        successor.drawUp(1, TARGET_WATTS, 0);

        assertThat(successor.grantable(TARGET_WATTS, BAND_WATTS, 0)).containsEntry(0, 20_000L);
        successor.ownLogPlanned(100_000);
        assertThat(successor.grantable(TARGET_WATTS, BAND_WATTS, 0)).containsEntry(0, 20_000L);
        successor.ownLogPlanned(0);
        assertThat(successor.grantable(TARGET_WATTS, BAND_WATTS, 0)).containsEntry(0, TARGET_WATTS);
    }

    @Test
    void theParentKeepsItsLoadAtFirst() {
        assertThat(granted(0, 0, 0)).containsEntry(Shards.NONE, TARGET_WATTS);
        assertThat(granted(200, 100_000, 0).get(0)).isBetween(1L, TARGET_WATTS / 20);
    }

    @Test
    void theParentTakesLoadBackOnlyOnceTheHeirHasGivenItUp() {
        assertThat(granted(0, 100_000, 0)).containsEntry(0, 30_000L);

        assertThat(granted(200, 0, 30_000)).containsEntry(0, 0L).containsEntry(Shards.NONE, 30_000 + BAND_WATTS / 2);
        assertThat(granted(400, 0, 0)).containsEntry(Shards.NONE, TARGET_WATTS);
    }

    @Test
    void anHeirThatWasLostGetsTheLoadBackByARamp() {
        long nowMillis = 0;
        for (; nowMillis <= 11_000; nowMillis += 200) {
            granted(nowMillis, 100_000, 1);
        }
        assertThat(allocator.wattsOf(table.ownLog().orElseThrow())).isZero();
        for (; nowMillis <= 15_000; nowMillis += 200) {
            table.ownLog().orElseThrow().heard(0, news(nowMillis, 100_000).build(), 1, nowMillis);
            allocator.drawUp(1, TARGET_WATTS, nowMillis);
        }

        granted(nowMillis, 100_000, 1);
        granted(nowMillis + 200, 100_000, 1);

        assertThat(allocator.wattsOf(table.ownLog().orElseThrow())).isGreaterThan(TARGET_WATTS * 2 / 5);
    }

    private Map<Integer, Long> granted(long nowMillis, long heirsWatts, long steeredWatts) {
        var steering = Steering.newBuilder().setLowestW(steeredWatts).setHighestW(steeredWatts);
        table.heard(0, news(nowMillis, heirsWatts).setSteering(steering).build(), nowMillis);
        table.ownLog().orElseThrow().heard(0, news(nowMillis, 100_000).build(), 1, nowMillis);
        allocator.drawUp(1, TARGET_WATTS, nowMillis);
        return allocator.grantable(TARGET_WATTS, BAND_WATTS, nowMillis);
    }

    private static ShardNews.Builder news(long nowMillis, long watts) {
        var side = Sums.Side.newBuilder().setUsableW(watts).setLastingW(watts).setAvailableW(watts);
        return ShardNews.newBuilder()
                .setClock(ClockEcho.newBuilder().setProcessId(7).setClockMs(nowMillis))
                .setSums(Sums.newBuilder().setUp(side).setDown(side));
    }
}
