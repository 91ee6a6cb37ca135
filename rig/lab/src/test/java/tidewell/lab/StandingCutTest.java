package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.planner.Planner;

@Tag("slow")
class StandingCutTest {
    /** One target of five times the award stands for a minute. */
    @Test
    void whatIsCutIsToldInEachDeadline() {
        for (String keys : List.of("seed: 1", "seed: 2", "seed: 1, hardware: real", "seed: 2, hardware: real")) {
            assertThatItIsTold(keys);
        }
    }

    private static void assertThatItIsTold(String keys) {
        PoolCase whole = Hearing.withTargets(Hearing.pool("units: 150, duration_s: 10, " + keys), _ -> 0.8);
        PoolCase pool = Hearing.withTargets(whole, whole.targets().subList(0, 2));
        var settings = pool.settings().toBuilder()
                .setSoldW(pool.pool().soldWatts() / 6)
                .setLimitToAward(true)
                .setKeepTargetMs(600_000)
                .build();
        Hearing run = new Hearing(pool, settings, Planner::create);
        run.trial.runPastTheLastTarget(60_000);

        List<Long> toldMillis = run.told.stream()
                .filter(told -> told.isWarning() && (double) told.notice().getWatts() / 1e3 > run.targetKw(1) / 2)
                .map(Hearing.Told::atMillis)
                .toList();
        for (long fromMillis = 2_000; fromMillis <= 56_000; fromMillis += 500) {
            long sinceMillis = fromMillis;
            assertThat(toldMillis)
                    .as("from %d ms", sinceMillis)
                    .anyMatch(millis -> millis >= sinceMillis && millis < sinceMillis + 4_000);
        }
    }
}
