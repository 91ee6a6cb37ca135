package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.planner.Outlook;
import tidewell.protocol.log.Allocation;

class UnfollowedTest {
    @Test
    void aShortHasEvenACutThatIsTooSmallToBeOneByItself() {
        var revision = Allocation.newBuilder();
        revision.getPhaseBuilder().setBandW(1_500);

        Outlook whole = Unfollowed.of(revision.build(), 2_700, "cut").with(new Outlook.Shortfall(1_700, "weak"));

        assertThat(whole).isEqualTo(new Outlook.Shortfall(4_400, "cut, and weak"));
    }
}
