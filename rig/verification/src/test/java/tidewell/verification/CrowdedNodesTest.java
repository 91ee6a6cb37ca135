package tidewell.verification;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.node.NodeSeeds;
import tidewell.verification.world.Check;

/** The node world again, with ticks as long as those of nodes that have hundreds of pools. */
@Tag("slow")
class CrowdedNodesTest {
    @Test
    void noSeedBreaksAnyCheck() {
        Seeds seeds = Seeds.run("crowded nodes", seed -> NodeSeeds.SHIPPED.apply(seed < 0 ? seed : -1 - seed), 40);
        for (Check check : Check.values()) {
            seeds.assertKept(check);
        }
    }
}
