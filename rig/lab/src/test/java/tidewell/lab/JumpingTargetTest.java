package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.checker.PoolScore;
import tidewell.scenario.Recipe;
import tidewell.scenario.Target;

@Tag("slow")
class JumpingTargetTest {
    @Test
    void aPoolKeepsUpWithATargetThatJumpsAtRandomEveryPeriod() {
        assertThat(IntStream.rangeClosed(1, 10)
                        .mapToLong(JumpingTargetTest::misses)
                        .sum())
                .as("of 300 targets")
                .isLessThanOrEqualTo(10);
    }

    private static long misses(int seed) {
        Recipe recipe = Recipe.parse("{units: 400, pools: 1, seed: " + seed + "}");
        PoolCase calm = PoolCase.of(recipe.generate(), 0).getFirst();
        double soldKw = (double) calm.pool().soldWatts() / 1e3;
        var random = new Random(seed);
        List<Target> jumps = IntStream.range(0, 35)
                .mapToObj(i -> new Target(2.0 * i, calm.pool().name(), random.nextDouble(-soldKw, soldKw)))
                .toList();
        var pool = new PoolCase(
                calm.seed(), calm.pool(), calm.deadlineMillis(), calm.units(), jumps, List.of(), 0, calm.sharding());

        List<PoolScore.Verdict> scored = Run.of(pool, pool.settings(), Contender.TIDEWELL).score().verdicts().stream()
                .filter(PoolScore.Verdict::scored)
                .toList();

        assertThat(scored).hasSize(30);
        return scored.stream().filter(verdict -> !verdict.delivered(true)).count();
    }
}
