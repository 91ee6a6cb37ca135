package tidewell.dispatch.lead;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.planner.model.Plan;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Shard;

class RevisionsAddUpTest {
    @ParameterizedTest
    @CsvSource({"-157900, 4900", "-175900, 0", "-500000, 0"})
    void aShardsRevisionAddsUpWithinItsPoolsBandToo(long poolWatts, long shortWatts) {
        PoolSettings shard = Pools.defaults("pool~0", 200_000).toBuilder()
                .setShard(Shard.newBuilder().setModulus(2))
                .build();
        var revision = Allocation.newBuilder().setTargetW(-175_900).setPoolTargetW(poolWatts);
        var plan = new Plan(Setpoints.getDefaultInstance(), -180_800, 0, 0);

        assertThat(Reviser.shortWatts(shard, revision, plan, 0)).isEqualTo(shortWatts);
    }
}
