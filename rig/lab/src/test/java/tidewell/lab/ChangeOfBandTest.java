package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.protocol.log.Notice;

@Tag("slow")
class ChangeOfBandTest {
    /** The target stands, and power lacks about a fifth of it. The band is tightened at 25 s, and widened again at 40 s. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aStandingTargetIsJudgedByTheBandThatThePoolHasNow(int shards) {
        PoolCase whole = Hearing.withTargets(
                Hearing.pool("seed: 1, units: 150, duration_s: 10, nameplate_ratio: 0.85, shards: " + shards), _ -> 1);
        PoolCase pool = Hearing.withTargets(whole, whole.targets().subList(0, 2));
        var wide = pool.settings().toBuilder()
                .setBandPct(40)
                .setKeepTargetMs(600_000)
                .build();
        Hearing run = new Hearing(pool, wide, Planner::create);
        run.at(
                25_000,
                () -> run.trial.cluster.settings(
                        now -> now.toBuilder().setBandPct(3).build()));
        run.at(
                40_000,
                () -> run.trial.cluster.settings(
                        now -> now.toBuilder().setBandPct(40).build()));
        run.trial.runPastTheLastTarget(55_000);

        assertThat(run.told)
                .noneMatch(told -> told.isWarning() && told.atMillis() > 15_000 && told.atMillis() < 25_000)
                .anyMatch(told -> told.isWarning() && told.atMillis() >= 25_000 && told.atMillis() < 29_000)
                .anyMatch(told -> told.is(Notice.Kind.SHORT) && told.atMillis() >= 29_000 && told.atMillis() < 40_000)
                .anyMatch(told -> told.is(Notice.Kind.RESTORED) && told.atMillis() >= 40_000)
                .noneMatch(told -> told.isWarning() && told.atMillis() > 45_000);
    }
}
