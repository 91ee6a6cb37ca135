package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.protocol.log.Notice;
import tidewell.testkit.ExpectedToFail;
import tidewell.testkit.ManySeeds;

/** Units that a pool's work has not tried get loads from about 120 s on. The operator should not notice. */
@Tag("slow")
class ExamLoadsTest {
    private static long warnings(long fromMillis, long toMillis, Hearing run) {
        return run.told.stream()
                .filter(told -> told.isWarning() && told.atMillis() >= fromMillis && told.atMillis() < toMillis)
                .count();
    }

    @Test
    void aPoolAtRestStaysStillAndGetsNoAlarm() {
        Hearing run = Hearing.of("seed: 7, units: 200, duration_s: 200, drops_per_h: 0, hardware: real", _ -> 0)
                .run();

        assertThat(run.told)
                .filteredOn(told -> told.isWarning() && told.atMillis() >= 100_000 && told.atMillis() < 200_000)
                .allMatch(told -> told.notice().getAwaitingMeters());
        assertThat(run.told)
                .filteredOn(told -> told.is(Notice.Kind.MET) && told.target() >= 50)
                .hasSize(50);
        assertThat(warnings(140_000, 200_000, run)).isLessThanOrEqualTo(warnings(50_000, 110_000, run));
        assertThat(run.kw(100_000, 200_000)).allMatch(kw -> Math.abs(kw) < run.bandKw(0) / 10);
    }

    /** Behind late meters the loads take the room that the proof had. */
    @Test
    void oneWithASmallTargetGetsMoreWarningsWithinACeiling() {
        ManySeeds.upTo(12).staysUnder("warnings that test loads add in a minute", 1, 5, seed -> {
            String keys = "seed: " + seed + ", units: 600, duration_s: 240, drops_per_h: 0, hardware: real";
            Hearing run = Hearing.of(keys, _ -> 0.05).run();
            return (double) (warnings(180_000, 240_000, run) - warnings(55_000, 115_000, run));
        });
    }

    @Test
    void oneWithASmallTargetGetsNoMoreWarningsThanBefore() {
        Hearing run = Hearing.of("seed: 10, units: 600, duration_s: 240, drops_per_h: 0, hardware: real", _ -> 0.05)
                .run();

        assertThat(warnings(180_000, 240_000, run)).isLessThan(warnings(55_000, 115_000, run) * 3 / 2);
    }

    /** The pool jumps at 140 and 150 s, and winds down with the loads on. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 130})
    void theyCostNoTargetThroughJumpsAndASplit(int splitAtSeconds) {
        PoolCase pool = Hearing.withTargets(
                        Hearing.pool("seed: 3, units: 300, duration_s: 164, drops_per_h: 0"),
                        seconds -> seconds < 140 ? 0.05 : seconds < 150 ? -0.5 : 0.05)
                .with(Sharding.of(1, 3, splitAtSeconds));
        Hearing run = new Hearing(pool, pool.settings(), Planner::create).run();

        assertThat(run.score().verdicts()).allMatch(verdict -> verdict.reached() || !verdict.scored());
        assertThat(run.score().lapses()).as("after the warm-up").noneMatch(lapse -> lapse.endMicros() > 10_000_000);
        assertThat(run.score().strayShare()).isLessThan(0.01);
    }

    /** These batteries are dead from the start. They are paid for capacity until a load shows that. */
    @Test
    @ExpectedToFail("X310")
    void aNewUnitIsTriedUnderTargetsOfZeroToo() {
        Hearing run = Hearing.of(
                "units: 200, duration_s: 180, drops_per_h: 0, events: [{at_s: 0, do: ignore, units: {share: 0.02}}]",
                _ -> 0);
        var setpoints = new IntSummaryStatistics();
        run.trial.sockets.firmware = reports -> {
            reports.getReportsList().forEach(report -> setpoints.accept(Math.abs(report.getSetpointW())));
            return reports;
        };
        run.run();

        assertThat(setpoints.getMax())
                .as("the largest load in %d reports", setpoints.getCount())
                .isGreaterThanOrEqualTo(600);
    }
}
