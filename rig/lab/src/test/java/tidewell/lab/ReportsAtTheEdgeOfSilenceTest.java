package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.testkit.ManySeeds;

@Tag("slow")
class ReportsAtTheEdgeOfSilenceTest {
    @ParameterizedTest
    @ValueSource(doubles = {3.5, 3.9, 4})
    void aSteadyPoolDoesNotOvershootWhenAllReportsAreAboutFourSecondsLate(double seconds) {
        ManySeeds.upTo(6).allPass(seed -> {
            String keys = "seed: " + seed + ", units: 150, duration_s: 44, "
                    + "events: [{at_s: 14, do: delay, delay_s: " + seconds + ", direction: up}]";

            assertThat(Hearing.of(keys, _ -> 0.8).run().score().overshoot()).isLessThan(0.03);
        });
    }
}
