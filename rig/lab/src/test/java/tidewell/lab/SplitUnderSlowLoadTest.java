package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.planner.Planner;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;
import tidewell.testkit.ExpectedToFail;

/** Slow units carry a schedule of 150 kW, and the pool's quick units could carry twice that. */
@Tag("slow")
class SplitUnderSlowLoadTest {
    private static final String KEYS = "units: 60, duration_s: 4, drops_per_h: 0, maker_shares: [50, 17, 17, 16], "
            + "columns: {discharge_kw: 10, charge_kw: 10, capacity_kwh: 40}, maker_columns: {m1: "
            + "{command_delay_ms: 30000, sim_command_delay_ms: 30000, sim_report_ms: 2000, reading_every_ms: 30000}}";

    @ExpectedToFail("K314")
    @Test
    void theRestOfThePoolCoversForThemAndNoLoadIsGivenTwice() {
        PoolCase pool = Hearing.withTargets(Hearing.pool(KEYS), _ -> 0).with(Sharding.of(2, 3, 100));
        var energy = Steps.newBuilder().addFromS(1_800_000_020L).addWatts(150_000);
        var run = new Hearing(
                pool,
                pool.settings().toBuilder()
                        .setSoldW(200_000)
                        .setScheduleRampMs(0)
                        .setSchedule(Schedule.newBuilder().setEnergy(energy))
                        .build(),
                Planner::create);
        run.trial.runPastTheLastTarget(200_000);

        assertThat(run.kw(90_000, 200_000)).allMatch(kw -> Math.abs(kw - 150) < 20);
    }
}
