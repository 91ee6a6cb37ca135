package tidewell.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.log.Shard;

class ShardHandoverTest {
    /** The first heir has no leader from 10 s on, and the parent takes its load back. */
    @ParameterizedTest
    @CsvSource({"0, 16000", "20000, 36000"})
    void aParentIsReleasedOnlyOnceItsHeirsHaveHadTheWholeShift(long awayUntilMillis, long releasedMillis) {
        ShardTree split = new ShardTree(PoolRow.newBuilder().setSlots(10).build()).split(2);
        ShardTree tree = split.with(split.shards().getFirst().toBuilder()
                .setStage(Shard.Stage.OWNING)
                .build());
        var handover = new ShardHandover();

        assertThat(LongStream.rangeClosed(0, 60)
                        .map(seconds -> 1_000 * seconds)
                        .filter(now -> {
                            boolean away = now >= 10_000 && now <= awayUntilMillis;
                            return handover.next(tree, log -> Optional.of(1L).filter(_ -> log != 0 || !away), now)
                                    .isPresent();
                        })
                        .findFirst())
                .hasValue(releasedMillis);
    }
}
