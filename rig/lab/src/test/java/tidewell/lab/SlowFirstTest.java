package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.scenario.Recipe;

@Tag("slow")
class SlowFirstTest {
    @Test
    void underAHighSteadyTargetAQuickMakerTakesLittleWithIt() {
        assertThat(IntStream.rangeClosed(1, 6)
                        .parallel()
                        .mapToDouble(SlowFirstTest::bandsLost)
                        .average()
                        .orElseThrow())
                .isLessThan(2);
    }

    private static double bandsLost(int seed) {
        Recipe tight = Recipe.parse("""
                {units: 800, pools: 1, duration_s: 36, nameplate_ratio: 1.5, quick_makers: 2,
                 activations: [{from_s: 10, to_s: 40, level: 0.9}],
                 events: [{at_s: 30.3, do: trip, units: {maker: m1}}]}""");
        return Run.of(tight.with("seed", seed), Contender.TIDEWELL).score().verdicts().stream()
                .filter(verdict -> verdict.scored())
                .mapToDouble(verdict -> -verdict.offKw() / verdict.bandKw())
                .max()
                .orElseThrow();
    }
}
