package tidewell.verification;

import static tidewell.verification.world.Timeline.FIRST_KEEPING_SEED;

import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.node.NodeSeeds;
import tidewell.verification.world.Check;

/** The world of {@link WholeNodeTest}, with agents that die, and inverters that then keep their setpoints. */
@Tag("slow")
class NodesWithKeptSetpointsTest {
    private static final int QUICK_SEEDS = 30;

    @Test
    void noSeedBreaksACheck() {
        Seeds seeds = Seeds.run(
                "nodes with kept setpoints",
                seed -> NodeSeeds.SHIPPED.apply(FIRST_KEEPING_SEED + seed % FIRST_KEEPING_SEED),
                QUICK_SEEDS);

        Stream.of(Check.values()).forEach(seeds::assertKept);
        Stream.of("agents that died", "splits", "restores").forEach(seeds::assertSaw);
    }
}
