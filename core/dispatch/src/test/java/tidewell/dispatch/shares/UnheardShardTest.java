package tidewell.dispatch.shares;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.protocol.Pools;
import tidewell.protocol.Shards;

class UnheardShardTest {
    @Test
    void theSumsMayLackItsPower() {
        var pool = Pools.defaults("north", 100_000).toBuilder();
        pool.addShardsBuilder().setNumber(0).setParent(Shards.NONE);
        pool.addShardsBuilder().setNumber(1).setParent(Shards.NONE);
        var table = new ShardTable(1);

        table.list(pool.build(), 0);

        assertThat(Statuses.sum(table.statuses(60_000), 0).mayLack(3_000)).isTrue();
    }
}
