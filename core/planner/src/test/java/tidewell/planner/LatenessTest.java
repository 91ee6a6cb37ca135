package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Pools;

class LatenessTest {
    private final Lateness lateness = new Lateness();

    private void commands(int lostInTen, double othersSeconds) {
        IntStream.range(0, 500)
                .forEach(i -> lateness.took(i % 10 < lostInTen ? Double.POSITIVE_INFINITY : othersSeconds));
    }

    @Test
    void theWindowIsWideOnlyWhileNearlyAllCommandsNeedIt() {
        commands(5, 0.1);
        assertThat(lateness.wantedFenceMillis()).isZero();

        commands(10, 0);
        assertThat(lateness.wantedFenceMillis()).isEqualTo(3_000);

        commands(0, 2);
        assertThat(lateness.wantedFenceMillis()).isEqualTo(3_000);

        commands(0, 0.1);
        assertThat(lateness.wantedFenceMillis()).isZero();
    }

    @Test
    void theWindowStaysBelowTheDeadline() {
        lateness.settings(
                Pools.defaults("p", 1).toBuilder().setDeadlineMs(2_400).build());
        commands(10, 0);

        assertThat(lateness.wantedFenceMillis()).isEqualTo(1_800);
    }

    @Test
    void aWideWindowOfAnotherReplicaCountsUntilItsCommandsHaveRunOut() {
        lateness.sent(3_000, 10);
        lateness.sent(0, 18);
        assertThat(lateness.fenceSeconds()).isEqualTo(3);

        lateness.sent(0, 19);
        assertThat(lateness.fenceSeconds()).isEqualTo(1.5);
    }
}
