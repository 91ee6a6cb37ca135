package tidewell.verification;

import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.node.NodeSeeds;
import tidewell.verification.world.Check;

/** The world of {@link WholeNodeTest}, with each pool under a market's settings. */
@Tag("slow")
class NodesInMarketsTest {
    private static final int QUICK_SEEDS = 12;

    @Test
    void noSeedBreaksAnyPromise() {
        Seeds seeds = Seeds.run("nodes in markets", NodeSeeds.SHIPPED::inMarkets, QUICK_SEEDS);

        Stream.of(Check.values()).forEach(seeds::assertKept);
        Stream.of("awards of several bids", "changes of a label", "exported series")
                .forEach(seeds::assertSaw);
    }
}
