package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Pools;

class CommandDelaysTest {
    private final CommandDelays delays = new CommandDelays();

    private void commands(int lostInTen, double othersSeconds) {
        IntStream.range(0, 500)
                .forEach(i -> delays.took(i % 10 < lostInTen ? Double.POSITIVE_INFINITY : othersSeconds));
    }

    @Test
    void theWindowIsWideOnlyWhileNearlyAllCommandsNeedIt() {
        commands(5, 0.1);
        assertThat(delays.wantedFenceMillis()).isEqualTo(1_500);

        commands(10, 0);
        assertThat(delays.wantedFenceMillis()).isEqualTo(3_000);

        commands(0, 2);
        assertThat(delays.wantedFenceMillis()).isEqualTo(3_000);

        commands(0, 0.1);
        assertThat(delays.wantedFenceMillis()).isEqualTo(1_500);
    }

    @Test
    void aLullInLateCommandsDoesNotNarrowIt() {
        commands(10, 0);
        delays.sent(3_000, 10);

        commands(0, 0.1);
        delays.sent(3_000, 15.5);
        commands(0, 0.1);
        assertThat(delays.wantedFenceMillis()).isEqualTo(3_000);

        delays.sent(3_000, 16.5);
        commands(0, 0.1);
        assertThat(delays.wantedFenceMillis()).isEqualTo(1_500);
    }

    @Test
    void theWindowStaysBelowTheDeadline() {
        delays.settings(Pools.defaults("p", 1).toBuilder().setDeadlineMs(2_400).build());
        commands(10, 0);

        assertThat(delays.wantedFenceMillis()).isEqualTo(1_800);
    }

    @Test
    void aWideWindowOfAnotherReplicaCountsUntilItsCommandsHaveRunOut() {
        delays.sent(3_000, 10);
        delays.sent(0, 22.5);
        assertThat(delays.fenceSeconds()).isEqualTo(3);

        delays.sent(0, 23.5);
        assertThat(delays.fenceSeconds()).isEqualTo(1.5);
    }
}
