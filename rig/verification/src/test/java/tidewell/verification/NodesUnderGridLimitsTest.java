package tidewell.verification;

import static tidewell.verification.world.Timeline.FIRST_LIMITED_SEED;

import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.node.NodeSeeds;
import tidewell.verification.world.Check;

/** The world of {@link WholeNodeTest}, with most units in two areas that span its pools, and whose limits keep changing. */
@Tag("slow")
class NodesUnderGridLimitsTest {
    private static final int QUICK_SEEDS = 30;

    @Test
    void noSeedBreaksALimitOrAnyOtherCheck() {
        Seeds seeds = Seeds.run(
                "nodes under grid limits",
                seed -> NodeSeeds.SHIPPED.apply(FIRST_LIMITED_SEED + seed % FIRST_LIMITED_SEED),
                QUICK_SEEDS);

        Stream.of(Check.values()).forEach(seeds::assertKept);
        Stream.of("looks at an area at its limit", "grid limits of zero", "splits", "restores")
                .forEach(seeds::assertSaw);
    }
}
