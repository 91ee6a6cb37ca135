package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.planner.Planner;

/** A notice that only awaits meters is no alarm, so it must not be given of a pool that may well have stopped. */
class MarkedNoticeTest {
    @Test
    void unitsThatAreSteeredUnheardAreNotExpectedToKeepToAStandingTarget() {
        PoolCase many = Hearing.withTargets(
                Hearing.pool("seed: 1, units: 100, duration_s: 50, events: [{at_s: 24.15, do: trip}]"), _ -> 0.6);
        var one = new PoolCase(
                many.seed(),
                many.pool(),
                many.deadlineMillis(),
                many.units(),
                many.targets().subList(0, 1),
                many.events(),
                0,
                many.sharding());
        var run = new Hearing(
                one, many.settings().toBuilder().setKeepTargetMs(150_000).build(), Planner::create);
        run.trial.runPastTheLastTarget(45_000);

        assertThat(run.told)
                .filteredOn(told -> told.isWarning() && told.atMillis() > 26_000)
                .hasSizeGreaterThan(4)
                .noneMatch(told -> told.notice().getAwaitingMeters());
    }
}
