package tidewell.dispatch.planning;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.planner.model.Outlook;
import tidewell.protocol.log.Allocation;

class UnfollowedPartTest {
    @Test
    void aShortHasEvenACutThatIsTooSmallToBeOneByItself() {
        var revision = Allocation.newBuilder();
        revision.getPhaseBuilder().setBandW(1_500);

        Outlook whole = UnfollowedPart.of(revision.build(), 2_700, "cut").with(new Outlook.Shortfall(1_700, "weak"));

        assertThat(whole).isEqualTo(new Outlook.Shortfall(4_400, "cut, and weak"));
    }
}
