package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.catalog.directory.ShardTree;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;

/** A shard has lost its log, and with it the stamps that it gave out. The pool's coordinator has stayed up. */
@Tag("slow")
class LeapUnderAStandingTargetTest extends ShardsOnOneNode {
    private static final long LEAP = 1_000;

    private final List<Allocation> ofTheShard = new ArrayList<>();

    @BeforeEach
    void loseTheShardsLog() {
        var row = tree.pool().toBuilder();
        row.getSettingsBuilder().setKeepTargetMs(600_000);
        tree = new ShardTree(row.build());
        start(Shards.NONE);
        split();
        target();
        assertThat(ofTheShard).isNotEmpty();
        ofTheShard.clear();

        replica(owner()).stop();
        row = tree.pool().toBuilder();
        row.getSettingsBuilder().setLeap(LEAP);
        tree = new ShardTree(row.build());
        start(owner());
    }

    @Test
    void itMakesNoRevisionOfTheOldEpochWhileThePoolsLogHasYetToLeap() {
        time.pass(10_000);

        assertThat(ofTheShard).isEmpty();
    }

    @Test
    void theTargetGoesOnAsAnEpochBeyondTheLeap() {
        leap = LEAP;
        time.pass(2_000);

        assertThat(ofTheShard)
                .isNotEmpty()
                .allMatch(revision -> revision.getEpoch() > LEAP && revision.getPoolTargetW() == 3_000);
    }

    @Override
    void logged(int log, Entry entry) {
        if (log != Shards.NONE && log == owner() && entry.hasAllocation()) {
            ofTheShard.add(entry.getAllocation());
        }
    }
}
