package tidewell.planner.survey;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CountedSumTest {
    private final CountedSum sum = new CountedSum();

    /** At 2 kW, a counter of whole watt-hours shows 0 or 7.2 kW for half a second. */
    @Test
    void coarseCountersShowNoFault() {
        IntStream.range(0, 60).forEach(unit -> sum.add(1, unit % 3 == 0 ? 5_200 : -2_000));

        assertThat(sum.sureWatts()).isZero();
    }

    @Test
    void aFewFineOnesShowAllOfIt() {
        IntStream.range(0, 60).forEach(unit -> sum.add(1, unit < 3 ? -2_000 : unit % 2 == 0 ? 15 : -15));

        assertThat(sum.sureWatts()).isBetween(-6_000.0, -5_500.0);
    }
}
