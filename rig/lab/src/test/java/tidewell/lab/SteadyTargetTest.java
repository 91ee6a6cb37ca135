package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SteadyTargetTest {
    @Test
    void aTargetThatNeedsNoMoveCarriesAFewRenewals() {
        assertThat(Run.of("").recording().revisions)
                .filteredOn(revision -> revision.allocation().getRevision() == 0)
                .hasSize(20)
                .allMatch(first -> first.commands() > 0);
    }
}
