package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.testkit.ManySeeds;

/** When a standing target gets a notice that only awaits meters, which is no alarm. */
@Tag("slow")
class MarkedNoticeTest {
    private static Hearing standing(String keys, int deadlineMillis) {
        return standing(keys, deadlineMillis, 150_000);
    }

    private static Hearing standing(String keys, int deadlineMillis, int keptMillis) {
        PoolCase many = Hearing.withTargets(Hearing.pool("units: 100, duration_s: 100, " + keys), _ -> 0.6);
        var one = new PoolCase(
                many.seed(),
                many.pool(),
                deadlineMillis,
                many.units(),
                many.targets().subList(0, 1),
                many.events(),
                0,
                many.sharding());
        return new Hearing(
                one,
                one.settings().toBuilder()
                        .setDeadlineMs(deadlineMillis)
                        .setKeepTargetMs(keptMillis)
                        .build(),
                Planner::create);
    }

    @Test
    void promptMetersProveItWithinTheShortestDeadlineThatCanBeSet() {
        ManySeeds.upTo(80).allPass(seed -> {
            Hearing run = standing("drops_per_h: 0, seed: " + seed, 3_000);
            run.trial.runPastTheLastTarget(90_000);

            assertThat(run.told).filteredOn(told -> told.atMillis() > 30_000).noneMatch(Hearing.Told::isWarning);
        });
    }

    /** Units that the target has left idle get their loads from 120 s on. Seed 2 is the next test's. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4})
    void soTheyDoWhileUnitsAreExamined(int seed) {
        Hearing run = standing("drops_per_h: 0, seed: " + seed, 3_000, 350_000);
        run.trial.runPastTheLastTarget(290_000);

        assertThat(run.told).filteredOn(told -> told.atMillis() > 30_000).noneMatch(Hearing.Told::isWarning);
    }

    /** One unit has a quarter of this pool's power, and the noise of its meter takes a third of the band. */
    @Test
    void besideAVeryLargeUnitAProofMayBeLateButIsNoAlarm() {
        Hearing run = standing("drops_per_h: 0, seed: 2", 3_000, 350_000);
        run.trial.runPastTheLastTarget(290_000);

        assertThat(run.told)
                .noneMatch(told -> told.atMillis() > 30_000
                        && told.isWarning()
                        && !told.notice().getAwaitingMeters());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void unitsThatAreSteeredUnheardAreNotExpectedToKeepToIt(int seed) {
        Hearing run = standing("seed: " + seed + ", events: [{at_s: 24.15, do: trip}]", 4_000);
        run.trial.runPastTheLastTarget(45_000);

        assertThat(run.told)
                .filteredOn(told -> told.isWarning() && told.atMillis() > 26_000)
                .hasSizeGreaterThan(4)
                .noneMatch(told -> told.notice().getAwaitingMeters());
    }

    @Test
    void aTargetFarBeyondAllShardsGetsNone() {
        Hearing run = Hearing.of(
                        "seed: 261, units: 120, duration_s: 40, hardware: real, shards: 3",
                        seconds -> seconds < 29.9 ? -1 : 3.5)
                .run();

        assertThat(run.told)
                .noneMatch(told -> told.target() == 15 && told.notice().getAwaitingMeters());
    }
}
