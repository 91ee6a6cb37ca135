package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.planner.Planner;

/** After a high target has fallen, quick units cancel slow ones for a while, and no longer than they must. */
@Tag("slow")
class FightingTest {
    private static final int FALL_SECONDS = 50;
    private static final int SMALL_LOG_UNITS = 200;

    @ParameterizedTest
    @CsvSource({
        "ideal,  500, 0, 1,    0",
        "ideal,  500, 0, -0.9, 0.03",
        "ideal,  600, 3, 0.9,  0",
        "real,  1000, 0, 0.75, 0",
        "real,  1000, 0, 0.75, -0.04",
        "real,  2400, 3, 0.75, 0"
    })
    void aMinuteAfterAFallUnitsHardlyWorkAgainstEachOther(
            String hardware, int units, int shards, double fromShare, double toShare) {
        assertTheyStop(hardware, units, shards, fromShare, toShare, 1);
    }

    /** At zero their band is about the least load of four units, which they leave now and then even with no ramp. */
    @ParameterizedTest
    @CsvSource({"ideal, 60, 0", "real, 200, 0", "real, 130, 0", "real, 600, 3"})
    void soDoTheUnitsOfSmallLogs(String hardware, int units, int shards) {
        assertTheyStop(hardware, units, shards, 0.9, 0, 3);
    }

    private static void assertTheyStop(
            String hardware, int units, int shards, double fromShare, double toShare, int withinBands) {
        PoolCase pool = Hearing.withTargets(
                        Hearing.pool("seed: 21, duration_s: 116, units: %d, hardware: %s".formatted(units, hardware)),
                        seconds -> seconds < FALL_SECONDS ? fromShare : toShare)
                .with(Sharding.of(shards, shards, -1));
        var run = new Hearing(pool, pool.settings(), Planner::create);
        Wear wear = run.recording.wear;
        List<Double> cancelledJoules = new ArrayList<>();
        for (int seconds : new int[] {5, 10, 60, 65}) {
            run.at(
                    (FALL_SECONDS + seconds) * 1_000 + 500,
                    () -> cancelledJoules.add(wear.grossJoules - wear.netJoules));
        }

        run.trial.runPastTheLastTarget(4_000);

        double soldJoules = 5.0 * (double) pool.pool().soldWatts();
        double cancelledShare = (cancelledJoules.get(1) - cancelledJoules.get(0)) / soldJoules;
        if (hardware.equals("real") && units / Math.max(1, shards) > SMALL_LOG_UNITS) {
            assertThat(cancelledShare).as("just after the fall").isGreaterThan(0.2);
        } else {
            assertThat(cancelledShare)
                    .as("just after the fall, in a small or well-read log")
                    .isBetween(0.005, 0.3);
        }
        assertThat((cancelledJoules.get(3) - cancelledJoules.get(2)) / soldJoules)
                .as("a minute after it")
                .isLessThan(0.05);
        int last = pool.targets().size() - 1;
        assertThat(run.kw((FALL_SECONDS + 8) * 1_000, 114_000))
                .allMatch(kw -> Math.abs(kw - run.targetKw(last)) <= withinBands * run.bandKw(last));
    }
}
