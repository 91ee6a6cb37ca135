package tidewell.node.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.Lingering;
import tidewell.dispatch.PoolStatus;
import tidewell.dispatch.Quality;
import tidewell.planner.Figures;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Order;
import tidewell.replication.ReplicaStatus;

class SightingTest {
    @Test
    void theFiguresOfAReplicaThatIsHeldUpAreNotGoodForLong() {
        Sighting seen = takenAt(10_000, Quality.GOOD);

        assertThat(seen.shown(11_900).map(PoolStatus::quality)).contains(Quality.GOOD);
        assertThat(seen.shown(12_000).map(PoolStatus::quality)).contains(Quality.LACKS_POWER);
        assertThat(seen.current(14_500).map(PoolStatus::quality)).contains(Quality.LACKS_POWER);
        assertThat(takenAt(10_000, Quality.SILENT).shown(12_000).map(PoolStatus::quality))
                .contains(Quality.SILENT);
    }

    private static Sighting takenAt(long millis, Quality quality) {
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
                Lingering.Troubles.NONE);
        var log = new ReplicaStatus(
                ReplicaStatus.Phase.CURRENT,
                List.of(),
                ReplicaStatus.Need.NOTHING,
                Optional.empty(),
                Optional.empty(),
                1,
                0,
                List.of(0),
                1,
                1);
        return new Sighting(Optional.of(status), log, List.of(0), true, false, List.of(), false, 1, millis);
    }
}
