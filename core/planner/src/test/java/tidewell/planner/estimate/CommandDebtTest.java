package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class CommandDebtTest {
    private static final double BURST_SECONDS = LinkEstimate.BURST_COMMANDS * LinkEstimate.SECONDS_PER_COMMAND;

    private final LinkEstimate link = new LinkEstimate(new CommandDelays());

    @Test
    void eachCommandOfABurstIsPaidFor() {
        for (int command = 0; command < LinkEstimate.BURST_COMMANDS; command++) {
            link.commandSent(100);
        }

        assertThat(link.paidUntilSeconds()).isCloseTo(100 + BURST_SECONDS, within(1e-9));
    }

    /** A restarted node would otherwise, as a successor, leave the quickest units without a command for 10 s. */
    @Test
    void commandsThatAReplicaCatchesUpOnAreNotChargedTwice() {
        link.charge(LinkEstimate.BURST_COMMANDS, 100);
        for (int second = 70; second < 100; second++) {
            link.commandSent(second);
        }

        assertThat(link.paidUntilSeconds()).isCloseTo(100 + BURST_SECONDS, within(1e-9));
    }
}
