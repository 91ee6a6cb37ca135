package tidewell.node.oncall;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Shard;

class UnitsOfASplitPoolTest {
    /** The last shard's figures have yet to come then. */
    @Test
    void theCatalogStillCountsThemOnceAllShardsOwnTheirs() {
        var row = PoolRow.newBuilder()
                .setSettings(Pools.defaults("p", 5_000))
                .setSlots(60)
                .setUnits(60);
        var tree = new ShardTree(row.build()).split(2);
        for (Shard shard : tree.shards()) {
            tree = tree.with(shard.toBuilder().setStage(Shard.Stage.OWNING).build());
        }

        assertThat(PoolView.unitsIfSplit(tree.pool())).isEqualTo(60);
    }
}
