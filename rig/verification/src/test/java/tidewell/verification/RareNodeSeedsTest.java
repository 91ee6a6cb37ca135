package tidewell.verification;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.node.NodeSeeds;

/** Seeds of the node world, beyond those that are searched, whose faults no smaller test shows. */
@Tag("slow")
class RareNodeSeedsTest {
    @Test
    void anOwnersEnergyLiesWithinItsBoundsBehindLateReadings() {
        assertThat(NodeSeeds.SHIPPED.apply(1_000_700_010).findings()).isEmpty();
    }
}
