package tidewell.verification.pool;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidewell.verification.Seeds;
import tidewell.verification.world.Check;

/** All five promises, in a pool whose shards fail and are split while it runs. */
@Tag("slow")
class ShardsKeepThePromisesTest {
    private static final Seeds RUNS = Seeds.run("shards", ShardWorld::run, 90);

    @ParameterizedTest
    @EnumSource
    void noSeedBreaks(Check check) {
        RUNS.assertKept(check);
    }

    @Test
    void theHardCasesComeUp() {
        RUNS.assertSaw("fenced-out commands at units that had not heard the successor");
        RUNS.assertSaw("commands of a shard's deposed leader");
        RUNS.assertSaw("targets accepted with a shard in doubt");
        RUNS.assertSaw("units that moved");
        RUNS.assertSaw("logs that moved");
        RUNS.assertSaw("chains of several segments that were read back");
        RUNS.assertSaw("records that were passed back");
        RUNS.assertSaw("targets said to be met");
    }
}
