package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.scenario.Recipe;

@Tag("slow")
class CoarseStepsTest {
    @ParameterizedTest
    @ValueSource(ints = {200, 300, 400})
    void aSmallPoolWhoseUnitsAllCutTheirSetpointsDownDelivers(int stepWatts) {
        Recipe recipe = Recipe.parse("""
                {units: 60, pools: 1, columns: {sim_setpoint_step_w: %d},
                 activations: [{from_s: 0, to_s: 60, level: 0.5}, {from_s: 60, to_s: 120, level: -0.2}]}
                """.formatted(stepWatts));
        var tally = new ScoreTally();

        for (int seed = 1; seed <= 16; seed++) {
            Run run = Run.of(recipe.with("seed", seed), Contender.TIDEWELL);
            tally.add(run.pool(), run.recording(), run.score());
        }

        assertThat(tally.deliveredPercent()).isGreaterThan(95);
        assertThat(tally.silentMisses() + tally.falseMet()).isZero();
    }
}
