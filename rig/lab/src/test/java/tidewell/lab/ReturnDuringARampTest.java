package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.planner.Planner;
import tidewell.testkit.ManySeeds;

/** The last target runs out at 20 s, and ramps down for a minute. Most units are away from 24 to 38 s. */
@Tag("slow")
class ReturnDuringARampTest {
    @Test
    void powerOnlyFallsIfTheyHadWithdrawn() {
        assertThatItOnlyFalls("withdraw");
    }

    @Test
    void alsoIfTheyWereDisconnected() {
        assertThatItOnlyFalls("disconnect");
    }

    private static void assertThatItOnlyFalls(String fault) {
        ManySeeds.upTo(6).allPass(seed -> {
            String away = "events: [{at_s: 24, do: %s, for_s: 14, units: {share: 0.9}}]".formatted(fault);
            PoolCase all = Hearing.withTargets(
                    Hearing.pool("units: 30, duration_s: 60, " + away + ", seed: " + seed), _ -> 0.9);
            PoolCase pool = Hearing.withTargets(
                    all,
                    all.targets().stream()
                            .filter(target -> target.atSeconds() < 11)
                            .toList());
            var run = new Hearing(
                    pool, pool.settings().toBuilder().setRampDownMs(60_000).build(), Planner::create);

            run.trial.runPastTheLastTarget(45_000);

            double riseKw = run.kw(38_000, 55_000).max().orElseThrow()
                    - run.kw(24_000, 38_000).min().orElseThrow();
            assertThat(riseKw * 1e3 / (double) pool.pool().soldWatts()).isLessThan(0.05);
        });
    }
}
