package tidewell.dispatch.shares;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.dispatch.wire.ShardStatus;
import tidewell.planner.model.Figures;

class StatusesTest {
    @ParameterizedTest
    @CsvSource({"5, 900, 4000, 2000", "5, 700, 3500, 1750", "11, 900, 9900, 4950", "3, 900, 2700, 1350"})
    void firmPowerSurvivesTheWorstMakerAndAnyOneOfEnoughShards(
            int shards, long firmWattsEach, long firmWatts, long sellableWatts) {
        var up = ShardStatus.Direction.newBuilder()
                .setUsableW(1_000)
                .setFirmW(firmWattsEach)
                .setSellableFourHoursW(firmWattsEach / 2);

        Figures pool = Statuses.sum(
                Collections.nCopies(shards, ShardStatus.newBuilder().setUp(up).build()), 0);

        assertThat(pool.up().firmWatts()).isEqualTo(firmWatts);
        assertThat(pool.up().sellableFourHoursWatts()).isEqualTo(sellableWatts);
    }
}
