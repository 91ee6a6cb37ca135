package tidewell.dispatch.shares;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.dispatch.wire.ShardNews;
import tidewell.dispatch.wire.ShardStatus;
import tidewell.protocol.Pools;
import tidewell.protocol.Shards;

class UnheardShardTest {
    private final ShardTable table = new ShardTable(1);

    UnheardShardTest() {
        var pool = Pools.defaults("north", 100_000).toBuilder();
        pool.addShardsBuilder().setNumber(0).setParent(Shards.NONE);
        pool.addShardsBuilder().setNumber(1).setParent(Shards.NONE);
        table.list(pool.build(), 0);
    }

    private static ShardNews.Builder news(long sentMillis) {
        var news = ShardNews.newBuilder().setShard(0).setTerm(1);
        news.getClockBuilder().setProcessId(7).setClockMs(sentMillis);
        return news;
    }

    @Test
    void aShardThatIsHeardAgainDoesNotBringItsOldFiguresBack() {
        var status = ShardStatus.newBuilder();
        status.addMakersBuilder().setName("m").setAnswering(10);
        table.heard(0, news(1_000).setStatus(status).build(), 1_000);

        table.heard(0, news(23_000).build(), 23_000);
        assertThat(Statuses.sum(table.statuses(23_000), 0).answering()).isZero();

        table.heard(0, news(23_500).setStatus(status).build(), 23_500);
        assertThat(Statuses.sum(table.statuses(23_500), 0).answering()).isEqualTo(10);
    }

    @Test
    void theSumsMayLackItsPower() {
        assertThat(Statuses.sum(table.statuses(60_000), 0).mayLack(3_000)).isTrue();
    }
}
