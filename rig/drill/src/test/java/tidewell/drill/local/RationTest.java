package tidewell.drill.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RationTest {
    private static final long MILLI = 1_000_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 32})
    void aGreedyProcessGetsItsShareHoweverManyThreadsItHas(int threads) {
        var ration = new Ration(0.05, 0);
        long usedMillis = 0;
        long lastMillis = 0;
        for (long now = 0; now < 60_000; now++) {
            lastMillis = ration.restNanos(lastMillis * MILLI, now * MILLI) == 0 ? threads : 0;
            usedMillis += lastMillis;
        }

        assertThat(usedMillis).isBetween(3_000L, 3_000L + threads);
    }

    @Test
    void nothingIsSavedUp() {
        var ration = new Ration(0.05, 0);

        assertThat(ration.restNanos(0, 10_000 * MILLI)).isZero();
        assertThat(ration.restNanos(5 * MILLI, 10_005 * MILLI)).isEqualTo(95 * MILLI);
    }

    @Test
    void theClockOfAProcessAgreesWithTheJdks() {
        var self = ProcessHandle.current();
        long beforeNanos = self.info().totalCpuDuration().orElseThrow().toNanos();
        long readNanos = CpuClock.nanos(self.pid()).orElseThrow();

        assertThat(readNanos)
                .isBetween(
                        beforeNanos - 100 * MILLI,
                        self.info().totalCpuDuration().orElseThrow().toNanos() + 100 * MILLI);
    }
}
