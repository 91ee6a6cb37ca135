package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.testkit.ManySeeds;

@Tag("slow")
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

    /** Only a response that meters have shown may be overdriven, and this direction was last shown 19 s before the takeover. */
    @Test
    void oneOverdrivesSlowUnitsAsItsPredecessorWould() {
        ManySeeds.upTo(2).allPass(seed -> {
            Hearing run = Hearing.of("""
                    seed: %d, units: 300, columns: {sim_tau_ms: 1500}, duration_s: 44,
                    events: [{at_s: 33, do: kill, node: 0, for_s: 60}]
                    """.formatted(seed), seconds -> seconds < 14 || seconds >= 40 ? -0.6 : 0.1)
                    .runWithNoUnaskedPower();

            assertThat(run.recording.revisions)
                    .filteredOn(revision -> revision.atMillis() > 40_000 && revision.atMillis() < 41_000)
                    .extracting(Recording.Revision::allocation)
                    .anyMatch(revision -> (double) revision.getAllocatedW() < 1.12 * (double) revision.getTargetW());
        });
    }

    /** None of the reports that it reads was prompt, so they cannot show how late they are. */
    @Test
    void oneThatHasHeardOnlyLateReportsGoesOnSteeringBlind() {
        ManySeeds.upTo(8).allPass(seed -> {
            Hearing run = Hearing.of("""
                    seed: %d, units: 150, duration_s: 50,
                    events: [{at_s: 14, do: delay, delay_s: 6, direction: up}, {at_s: %s, do: kill, node: 0, for_s: 3}]
                    """.formatted(seed, 30 + seed / 4.0), seconds -> seconds < 36 ? 0.6 : -0.3)
                    .run();

            assertThat(run.kw(28_000, 36_000).min().orElseThrow()).isGreaterThan(0.8 * run.targetKw(0));
            assertThat(run.score().overshoot()).isLessThan(0.1);
        });
    }

    @Test
    void theNodeThatIsCutOffLeavesAlarmsToItForTenSeconds() {
        ManySeeds.upTo(4).allPass(seed -> {
            String keys =
                    "seed: %d, units: 200, duration_s: 44, events: [{at_s: %s, do: partition, node: 0, for_s: 20}]"
                            .formatted(seed, 20 + seed / 2.5);
            Hearing run = Hearing.of(keys, _ -> 0.6).run();

            List<Long> alarmsMillis = run.told.stream()
                    .filter(told -> told.isWarning() && !told.notice().getAwaitingMeters())
                    .map(Hearing.Told::atMillis)
                    .toList();
            assertThat(alarmsMillis).noneMatch(millis -> millis > 25_000 && millis < 30_000);
            assertThat(alarmsMillis).anyMatch(millis -> millis > 30_000 && millis < 36_000);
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
