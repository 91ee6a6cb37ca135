package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.planner.Planner;
import tidewell.planner.model.Figures;

/** The last target comes at 18 s, and the last commands are lost. A pool at rest sends none that could get through. */
@Tag("slow")
class SilenceAsAPoolStopsTest {
    private static final int UNITS = 200;

    @Test
    void unitsThatWereOnlyAwayAreUsableAgain() {
        List<Figures> figures = beforeAndLongAfter("both");

        assertThat(figures.getLast().suspects()).isEmpty();
        assertThat((double) figures.getLast().up().usableWatts())
                .isGreaterThan(0.95 * (double) figures.getFirst().up().usableWatts());
    }

    @Test
    void thoseThatLostCommandsWhileTheyReportedStayListed() {
        assertThat(beforeAndLongAfter("down").getLast().suspects())
                .isNotEmpty()
                .allMatch(suspect -> suspect.trouble() == Figures.Trouble.COMMANDS_LOST);
    }

    private static List<Figures> beforeAndLongAfter(String direction) {
        var run = Hearing.of(
                "seed: 1, units: %d, duration_s: 200, drops_per_h: 0, weak_share: 0,".formatted(UNITS)
                        + " events: [{at_s: 19, for_s: 90, do: silence, direction: %s, units: {share: 1}}]"
                                .formatted(direction),
                _ -> 0.5);
        var stopping = Hearing.withTargets(run.pool, run.pool.targets().subList(0, 10));
        var trial = new Trial(stopping, stopping.settings(), Planner::create);
        var figures = new ArrayList<Figures>();
        for (long millis : new long[] {15_000, 180_000}) {
            trial.at(
                    millis,
                    () -> figures.add(
                            trial.coordinator().replica.status().orElseThrow().figures()));
        }
        trial.runPastTheLastTarget(170_000);
        assertThat(figures.getLast().answering()).isEqualTo(UNITS);
        return figures;
    }
}
