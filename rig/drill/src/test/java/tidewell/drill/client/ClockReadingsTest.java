package tidewell.drill.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.drill.client.ClockReadings.Reading;

class ClockReadingsTest {
    private final ClockReadings clock = new ClockReadings();

    @Test
    void theQuickestExchangeOfEachWindowIsKept() {
        exchange(0, 8_000, 1_000, 30_000);
        exchange(1_000_000, 300, 100, 30_000);
        exchange(2_000_000, 100, 9_000, 30_000);
        exchange(10_000_000, 500, 500, 31_000);

        assertThat(clock.kept())
                .containsExactly(new Reading(1_000_200, 30_100, 200), new Reading(10_000_500, 31_000, 500));
    }

    @Test
    void bothSidesOfAStepAreKept() {
        exchange(0, 100, 100, 0);
        exchange(1_000_000, 900, 900, -300_000_000);

        assertThat(clock.kept()).extracting(Reading::aheadMicros).containsExactly(0L, -300_000_000L);
    }

    private void exchange(long askedMicros, long outMicros, long backMicros, long aheadMicros) {
        clock.take(askedMicros, askedMicros + outMicros + aheadMicros, askedMicros + outMicros + backMicros);
    }
}
