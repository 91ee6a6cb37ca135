package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.protocol.Stamp;

class SteadyTargetTest {
    @Test
    void aTargetThatNeedsNoMoveCarriesAFewRenewals() {
        assertThat(Run.of("").recording().revisions)
                .filteredOn(revision -> Stamp.revision(revision.stamp()) == 0)
                .hasSize(20)
                .allMatch(first -> first.plan().setpoints().getSlotsCount() > 0);
    }
}
