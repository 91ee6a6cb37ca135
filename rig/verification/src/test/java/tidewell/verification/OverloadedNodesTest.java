package tidewell.verification;

import static tidewell.verification.world.Timeline.FIRST_OVERLOADED_SEED;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.node.NodeSeeds;
import tidewell.verification.world.Check;

/** The node world again, with nodes whose routine work often waits for up to seconds. */
@Tag("slow")
class OverloadedNodesTest {
    @Test
    void noSeedBreaksAnyCheck() {
        Seeds seeds = Seeds.run(
                "overloaded nodes",
                seed -> NodeSeeds.SHIPPED.apply(FIRST_OVERLOADED_SEED + seed % FIRST_OVERLOADED_SEED),
                80);
        for (Check check : Check.values()) {
            seeds.assertKept(check);
        }
        seeds.assertSaw("looks at a starved node");
        seeds.assertSaw("looks at a blind cluster");
    }
}
