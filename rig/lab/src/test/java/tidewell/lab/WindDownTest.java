package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.scenario.Recipe;

@Tag("slow")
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

    @Test
    void shardsFollowALongRamp() {
        assertThat(worstLack(Sharding.of(3, 3, -1))).isLessThan(0.03);
    }

    /** The parent lets its units go, so an heir must take load while the pool winds down. */
    @Test
    void andSoDoesAPoolThatIsBeingSplit() {
        assertThat(DoubleStream.of(2, 8, 14).map(seconds -> worstLack(Sharding.of(3, 3, seconds))))
                .allMatch(lack -> lack < 0.03);
    }

    /** The furthest that power stays behind a ramp of 15 s, as a share of the last target. */
    private static double worstLack(Sharding sharding) {
        PoolCase pool = Hearing.withTargets(Hearing.pool("units: 120, duration_s: 20"), _ -> 0.6)
                .with(sharding);
        var settings = pool.settings().toBuilder().setRampDownMs(15_000).build();
        var last = pool.targets().getLast();
        double fromSeconds = last.atSeconds() + settings.getKeepTargetMs() / 1e3;
        var samples = new Trial(pool, settings, Planner::create).runToRest().samples;
        return samples.stream()
                .filter(sample -> sample.micros() / 1e6 > fromSeconds)
                .mapToDouble(
                        sample -> 1 - (sample.micros() / 1e6 - fromSeconds) / 15 - sample.deliveredKw() / last.kw())
                .max()
                .orElseThrow();
    }
}
