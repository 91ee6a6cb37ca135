package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.testkit.ManySeeds;

class SuccessorTest {
    /** The silent units follow commands that only the log has shown to the successors. */
    @ParameterizedTest(name = "with a checkpoint: {0}")
    @ValueSource(booleans = {true, false})
    void twoInARowProveNothingFalseWhileAMakerIsUnheard(boolean taught) {
        ManySeeds.upTo(8).allPass(seed -> {
            double lostSeconds = 40 + seed / 4.0;
            PoolCase pool = Hearing.pool("""
                    seed: %d, units: 300, hardware: real, duration_s: 60, activations: [{from_s: 20, to_s: 48, level: 0.9}],
                    events: [{at_s: %d, do: silence, units: {maker: m1}, direction: up, for_s: 40},
                    {at_s: %s, do: kill, node: 0, for_s: 1}, {at_s: %s, do: kill, node: 0, for_s: 1}]
                    """.formatted(seed, 8 + 4 * seed, lostSeconds, lostSeconds + 5));

            Hearing run = new Hearing(pool, pool.settings(), taught ? Planner::create : SuccessorTest::untaught).run();

            assertThat(run.falseMet()).isEmpty();
            assertThat(run.silentMisses()).isEmpty();
            assertThat(run.recording.claims.falseOnes(run.recording.samples)).isZero();
            assertThat(run.score().verdicts().getLast().reached()).isTrue();
        });
    }

    private static Planner untaught() {
        Planner planner = Planner.create();
        return (Planner) Proxy.newProxyInstance(
                Planner.class.getClassLoader(),
                new Class<?>[] {Planner.class},
                (_, method, arguments) -> method.getName().equals("learn") ? null : method.invoke(planner, arguments));
    }
}
