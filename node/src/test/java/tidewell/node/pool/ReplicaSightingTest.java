package tidewell.node.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.status.LingeringLack;
import tidewell.dispatch.status.MeterSumQuality;
import tidewell.dispatch.status.PoolStatus;
import tidewell.planner.model.Figures;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Order;
import tidewell.replication.ReplicaStatus;

class ReplicaSightingTest {
    @Test
    void theFiguresOfAReplicaThatIsHeldUpAreNotGoodForLong() {
        ReplicaSighting seen = takenAt(10_000, MeterSumQuality.GOOD);

        assertThat(seen.shown(11_900).map(PoolStatus::quality)).contains(MeterSumQuality.GOOD);
        assertThat(seen.shown(12_000).map(PoolStatus::quality)).contains(MeterSumQuality.LACKS_POWER);
        assertThat(seen.current(14_500).map(PoolStatus::quality)).contains(MeterSumQuality.LACKS_POWER);
        assertThat(takenAt(10_000, MeterSumQuality.SILENT).shown(12_000).map(PoolStatus::quality))
                .contains(MeterSumQuality.SILENT);
    }

    private static ReplicaSighting takenAt(long millis, MeterSumQuality quality) {
        var status = new PoolStatus(
                Pools.defaults("north", 100_000),
                1,
                List.of(0),
                0,
                1,
                true,
                0,
                0,
                false,
                0,
                0,
                0,
                0,
                0,
                0,
                Figures.NONE,
                quality,
                Optional.empty(),
                Optional.empty(),
                false,
                false,
                true,
                0,
                Order.getDefaultInstance(),
                LingeringLack.Troubles.NONE);
        var log = new ReplicaStatus(
                ReplicaStatus.Phase.CURRENT,
                List.of(),
                ReplicaStatus.Need.NOTHING,
                Optional.empty(),
                0,
                Optional.empty(),
                1,
                0,
                List.of(0),
                1,
                1);
        return new ReplicaSighting(
                Optional.of(status), log, List.of(0), true, false, List.of(), 0, Optional.empty(), false, 1, millis);
    }
}
