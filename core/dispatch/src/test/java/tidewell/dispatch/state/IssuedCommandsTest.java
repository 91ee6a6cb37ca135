package tidewell.dispatch.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Setpoints;

class IssuedCommandsTest {
    @Test
    void aUnitWhoseRecordsAreSometimesLoggedTwiceNeverRunsOutOfBudget() {
        var issued = new IssuedCommands();
        issued.grow(1);
        for (int epoch = 1; epoch <= 10_000; epoch++) {
            issued.add(Allocation.newBuilder()
                    .setEpoch(epoch)
                    .setSetpoints(Setpoints.newBuilder().addSlots(0))
                    .build());
            issued.answered(0);
            if (epoch % 10 == 0) {
                issued.answered(0);
            }
        }

        assertThat(issued.budget(0, false)).isBetween(120L, 128L);
    }
}
