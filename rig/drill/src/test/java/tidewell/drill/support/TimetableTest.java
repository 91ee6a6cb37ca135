package tidewell.drill.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;
import tidewell.scenario.Target;

class TimetableTest {
    @ParameterizedTest
    @CsvSource({"2, 4", "4, 4", "60, 60", "900, 900"})
    void aDrillAndItsEventsLastUntilTheLastNoticeIsDue(int deadlineSeconds, int afterSeconds) {
        Scenario scenario = Recipe.parse("""
                {seed: 1, units: 40, pools: 2, duration_s: 60, deadline_s: %d,
                 events: [{at_s: 50, do: kill, node: 0, for_s: 1000}]}""".formatted(deadlineSeconds)).generate();
        var times = new Timetable(scenario, 0);

        assertThat(times.endSeconds()).isEqualTo(scenario.lastTargetSeconds() + afterSeconds);
        assertThat(times.endMicros(scenario.events().getFirst())).isEqualTo(times.at(times.endSeconds()));
    }

    @Test
    void theLastDeadlineNeedNotBeTheLastTargets() {
        var scenario = new Scenario(
                "mixed",
                1,
                30,
                3,
                3,
                List.of(),
                List.of(),
                List.of(new Target(10, "patient", 100), new Target(28, "usual", 100)),
                List.of(),
                1,
                Map.of("patient", 60_000),
                0,
                List.of(),
                List.of());

        assertThat(new Timetable(scenario, 0).endSeconds()).isEqualTo(70);
    }
}
