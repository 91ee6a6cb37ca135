package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.planner.Planner;

/** What a planner that has neither readings nor lessons presumes of its units' loads. */
@Tag("slow")
class PresumedLoadTest {
    private static final String SLOW =
            "command_delay_ms: 30000, sim_command_delay_ms: 30000, reading_every_ms: 30000, revert_ms: 120000";

    private static PoolCase halfSlow(double share) {
        String keys = "units: 80, duration_s: 260, drops_per_h: 0, deadline_s: 60, maker_shares: [50, 17, 17, 16], "
                + "maker_columns: {m1: {%s}}".formatted(SLOW);
        return Hearing.withTargets(Hearing.pool(keys), _ -> share);
    }

    @Test
    void aRestoredLogCountsUnheardSlowUnitsTowardTheAimForTheirWholeTime() {
        for (double share : new double[] {0.3, -0.3}) {
            PoolCase pool = halfSlow(share);
            var run = new Hearing(
                    pool, pool.settings().toBuilder().setLeap(1 << 20).build(), Planner::create);
            run.trial.sockets.firmware = reports -> reports.toBuilder()
                    .clearReports()
                    .addAllReports(reports.getReportsList().stream()
                            .filter(report -> !isSlow(pool, report.getSlot()))
                            .toList())
                    .build();
            run.run();

            assertThat(IntStream.range(0, 80).filter(slot -> isSlow(pool, slot)))
                    .isNotEmpty();
            assertThat(run.kw(10_000, 150_000)).allMatch(kw -> Math.abs(kw) < run.bandKw(0));
            assertThat(run.kw(200_000, 258_000)).allMatch(kw -> Math.abs(kw - run.targetKw(0)) < run.bandKw(0));
        }
    }

    private static boolean isSlow(PoolCase pool, int slot) {
        return pool.units().get(slot).nameplate().maker().equals("m1");
    }

    @Test
    void noUnitIsLoadedToCancelWhatIsOnlyPresumed() {
        String events =
                "{at_s: 27, do: silence, units: {maker: m1}}, {at_s: 30, do: kill, node: [0, 1, 2], for_s: 0.5}";
        Hearing run = Hearing.of(
                        "units: 120, duration_s: 50, drops_per_h: 0, maker_shares: [55, 15, 15, 15], events: [%s]"
                                .formatted(events),
                        at -> at < 31 ? 0.6 : 0.02)
                .run();

        assertThat(run.kw(30_000, 48_000).min().orElseThrow()).isGreaterThan(-run.bandKw(20));
    }
}
