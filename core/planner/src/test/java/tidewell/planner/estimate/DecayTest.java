package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class DecayTest {
    @Test
    void itIsTheExponentialUntilNothingIsLeft() {
        for (double taus = 0; taus < 20; taus += 0.0123) {
            assertThat(Decay.after(taus)).isCloseTo(Math.exp(-taus), within(taus < 12 ? 1e-9 : 1e-5));
        }
        assertThat(Decay.after(Double.POSITIVE_INFINITY)).isZero();
    }
}
