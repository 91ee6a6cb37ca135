package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.testkit.ExpectedToFail;
import tidewell.testkit.ManySeeds;

class ReportsAtTheEdgeOfSilenceTest {
    @Test
    @ExpectedToFail("P1g")
    void aSteadyPoolDoesNotOvershootWhenAllReportsAreFourSecondsLate() {
        ManySeeds.upTo(6).allPass(seed -> {
            String keys = "seed: " + seed + ", units: 150, duration_s: 44, "
                    + "events: [{at_s: 14, do: delay, delay_s: 4, direction: up}]";

            assertThat(Hearing.of(keys, _ -> 0.8).run().score().overshoot()).isLessThan(0.03);
        });
    }
}
