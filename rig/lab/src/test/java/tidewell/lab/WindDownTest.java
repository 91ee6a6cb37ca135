package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.scenario.Recipe;

class WindDownTest {
    /** A jump shortly before the operator falls silent leaves slow and quick units loaded against each other. */
    @ParameterizedTest
    @ValueSource(ints = {49, 10, 50})
    void smallShardsDoNotSwingPastZero(int seed) {
        Recipe recipe = Recipe.parse(
                "{units: 120, pools: 1, shards: 3, duration_s: 18, slow_share: 0.4, shape: sharp, columns: {sim_house_kw: 0}}");
        PoolCase pool = PoolCase.of(recipe.with("seed", seed).generate(), 0).getFirst();
        var last = pool.targets().getLast();

        assertThat(Trial.run(pool, Contender.TIDEWELL).samples)
                .filteredOn(sample -> sample.micros() / 1e6
                        > last.atSeconds() + pool.settings().getKeepTargetMs() / 1e3)
                .isNotEmpty()
                .allMatch(sample -> Math.signum(last.kw()) * sample.deliveredKw()
                        > -0.01 * pool.pool().soldWatts() / 1e3);
    }
}
