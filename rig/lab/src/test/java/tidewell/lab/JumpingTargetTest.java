package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.checker.PoolScore;
import tidewell.scenario.Recipe;
import tidewell.scenario.Target;

class JumpingTargetTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aPoolKeepsUpWithATargetThatJumpsAtRandomEveryPeriod(int seed) {
        Recipe recipe = Recipe.parse("{units: 400, pools: 1, seed: " + seed + "}");
        PoolCase calm = PoolCase.of(recipe.generate(), 0).getFirst();
        double soldKw = (double) calm.pool().soldWatts() / 1e3;
        var random = new Random(seed);
        List<Target> jumps = IntStream.range(0, 35)
                .mapToObj(i -> new Target(2.0 * i, calm.pool().name(), random.nextDouble(-soldKw, soldKw)))
                .toList();
        var pool = new PoolCase(
                calm.seed(), calm.pool(), calm.deadlineMillis(), calm.units(), jumps, List.of(), 0, calm.sharding());

        assertThat(Run.of(pool, pool.settings(), Contender.TIDEWELL).score().verdicts())
                .filteredOn(PoolScore.Verdict::scored)
                .hasSize(30)
                .filteredOn(verdict -> !verdict.delivered(true))
                .hasSizeLessThanOrEqualTo(1);
    }
}
