package tidewell.dispatch.shares;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.wire.ShardNews;
import tidewell.dispatch.wire.Sums;
import tidewell.protocol.Pools;
import tidewell.protocol.Shards;
import tidewell.protocol.log.ClockEcho;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Shard;

class ShardAllocatorTest {
    private static final long TARGET_WATTS = 120_000;
    private static final double BAND_WATTS = 3_600;
    private static final long SILENT = -1;

    private final ShardTable table = new ShardTable(1);
    private final ShardAllocator allocator = new ShardAllocator(table);
    private final RunDown runDown = new RunDown();
    private long nowMillis;

    @BeforeEach
    void threeShardsAlike() {
        var settings = Pools.defaults("p", TARGET_WATTS).toBuilder();
        IntStream.range(0, 3)
                .forEach(number -> settings.addShards(Shard.newBuilder()
                        .setNumber(number)
                        .setModulus(3)
                        .setResidue(number)
                        .setParent(Shards.NONE)));
        table.list(settings.build(), 0);
        pass(30_000, 100_000, 100_000, 100_000);
        allocator.drawUp(1, TARGET_WATTS, nowMillis);
    }

    /** Each shard tells what it can give, and the shares are reviewed. */
    private void pass(long millis, long... usableWatts) {
        for (long end = nowMillis + millis; nowMillis < end; nowMillis += 200) {
            for (int shard = 0; shard < usableWatts.length; shard++) {
                long watts = usableWatts[shard];
                var side = Sums.Side.newBuilder()
                        .setUsableW(watts)
                        .setLastingW(watts)
                        .setAvailableW(watts);
                var news = ShardNews.newBuilder()
                        .setShard(shard)
                        .setClock(ClockEcho.newBuilder().setProcessId(7).setClockMs(nowMillis))
                        .setSums(Sums.newBuilder().setUp(side).setDown(side).addAllRunDownW(runDown.watts(nowMillis)));
                if (watts != SILENT) {
                    table.heard(shard, news.build(), nowMillis);
                }
            }
            allocator.review(1, TARGET_WATTS, BAND_WATTS, nowMillis);
        }
    }

    private List<Long> shares() {
        return table.steering().stream().map(allocator::wattsOf).toList();
    }

    @Test
    void noiseInWhatShardsCanGiveMovesNoShare() {
        pass(5_000, 104_000, 95_000, 100_000);
        assertThat(shares()).containsExactly(40_000L, 40_000L, 40_000L);
    }

    @Test
    void theOthersCoverForAWeakShard() {
        pass(200, 100_000, 10_000, 100_000);
        assertThat(shares().get(1)).isLessThanOrEqualTo(10_000);
        assertThat(shares().stream().mapToLong(Long::longValue).sum()).isCloseTo(TARGET_WATTS, within(2L));
    }

    @Test
    void aTargetBeyondThemAllAsksEachForAllThatItHas() {
        allocator.drawUp(2, -600_000, nowMillis);
        assertThat(shares()).containsExactly(-200_000L, -200_000L, -200_000L);
    }

    @Test
    void aSilentShardKeepsItsShareForAGrantAndIsThenCoveredAsItsHoldsRunOut() {
        var holds = Setpoints.newBuilder().addSlots(0).addWatts(30_000).addHoldMs(2_500);
        runDown.commanded(holds.addSlots(1).addWatts(10_000).addHoldMs(4_500).build(), nowMillis);
        pass(200, 100_000, 100_000, 100_000);
        pass(1_400, 100_000, 100_000, SILENT);
        assertThat(shares()).containsExactly(40_000L, 40_000L, 40_000L);
        pass(1_800, 100_000, 100_000, SILENT);
        // The last 120 W of this step are too few to move any share for, until the shares are next drawn up.
        assertThat(shares()).containsExactly(54_940L, 54_940L, 10_000L);
        allocator.drawUp(1, TARGET_WATTS, nowMillis);
        assertThat(shares()).containsExactly(55_000L, 55_000L, 10_000L);
        pass(2_000, 100_000, 100_000, SILENT);
        assertThat(shares()).containsExactly(59_980L, 59_980L, 0L);
        allocator.drawUp(1, TARGET_WATTS, nowMillis);
        assertThat(shares()).containsExactly(60_000L, 60_000L, 0L);
    }

    @Test
    void aShardThatIsBackGetsItsShareByDegrees() {
        pass(6_000, 100_000, 100_000, SILENT);
        pass(2_000, 100_000, 100_000, 100_000);
        allocator.drawUp(2, TARGET_WATTS, nowMillis);
        assertThat(shares().get(2)).isBetween(5_000L, 15_000L);
        pass(40_000, 100_000, 100_000, 100_000);
        allocator.drawUp(3, TARGET_WATTS, nowMillis);
        assertThat(shares().get(2)).isBetween(39_000L, 40_000L);
    }

    @Test
    void thePowerOfSlowUnitsOutlastsTheirHolds() {
        var holds = Setpoints.newBuilder().addSlots(0).addWatts(300).addHoldMs(0);
        runDown.commanded(holds.addSlots(1).addWatts(100).addHoldMs(250).build(), nowMillis);

        assertThat(runDown.watts(nowMillis, new double[] {200, 40}, 400)).containsExactly(400L, 250L, 80L, 10L);
    }

    @Test
    void aShardThatCancelsItsTailKeepsItsShareUntilThatLoadHasEnded() {
        var cancelling = Setpoints.newBuilder().addSlots(0).addWatts(-300).addHoldMs(250);
        runDown.commanded(cancelling.build(), nowMillis);

        List<Long> watts = runDown.watts(nowMillis, new double[10], 40);

        assertThat(watts.subList(0, 10)).containsOnly(40L);
        assertThat(watts.subList(10, 12)).containsOnly(0L);
    }

    @Test
    void aCommandReplacesItsUnitsEarlierOneInTheRunDown() {
        runDown.commanded(
                Setpoints.newBuilder()
                        .addSlots(4)
                        .addWatts(900)
                        .addHoldMs(9_000)
                        .build(),
                nowMillis);
        runDown.commanded(
                Setpoints.newBuilder().addSlots(4).addWatts(-200).addHoldMs(500).build(), nowMillis);
        assertThat(runDown.watts(nowMillis)).containsExactly(-200L, -200L, -200L);
    }
}
