package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.planner.Planner;
import tidewell.testkit.ManySeeds;

/** A {@code fence_ms} under 1,500 is the least window, which follows the pool's links. */
@Tag("slow")
class NarrowWindowTest {
    @Test
    void itIsWholeAgainBeforeTheFirstLateReportComes() {
        ManySeeds.upTo(4).allPass(seed -> {
            String late = "events: [{at_s: 20, do: delay, units: {share: 0.4}, delay_s: 1.5, for_s: 6}]";
            PoolCase pool = Hearing.withTargets(
                    Hearing.pool("units: 300, duration_s: 26, seed: " + seed + ", " + late), _ -> 0.8);
            var run = new Hearing(
                            pool, pool.settings().toBuilder().setFenceMs(700).build(), Planner::create)
                    .run();

            assertThat(windowsMillis(run, 16_000, 20_000)).isNotEmpty().allMatch(millis -> millis < 1_100);
            assertThat(windowsMillis(run, 21_200, 26_000)).isNotEmpty().allMatch(millis -> millis >= 1_500);
        });
    }

    private static List<Integer> windowsMillis(Hearing run, int fromMillis, int toMillis) {
        return run.recording.revisions.stream()
                .filter(revision -> revision.atMillis() > fromMillis && revision.atMillis() < toMillis)
                .map(revision -> revision.allocation().getFenceMs())
                .toList();
    }
}
