package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.dispatch.wire.Alarm;

/** Every unit trips at once. Some report only every five seconds. */
@Tag("slow")
class DarkFleetTest {
    @ParameterizedTest
    @CsvSource({"40, 1", "800, 1", "800, 3"})
    void itHasOneCriticalAlarmWithinADeadline(int units, int shards) {
        for (int seed = 201; seed <= 205; seed++) {
            long tripMillis = 20_000 + 400L * (seed % 5);
            Hearing run = Hearing.of(
                    "seed: %s, units: %s, shards: %s, duration_s: 36, hardware: real, events: [{at_s: %s, do: trip}]"
                            .formatted(seed, units, shards, tripMillis / 1e3),
                    _ -> 0.8);
            var critical = new ArrayList<Long>();
            for (long millis = tripMillis + 4_000; millis < 34_000; millis += 500) {
                run.at(
                        millis,
                        () -> critical.add(run.trial
                                .alarm()
                                .filter(alarm -> !alarm.hasEndUs() && alarm.getSeverity() == Alarm.Severity.CRITICAL)
                                .map(Alarm::getId)
                                .orElse(0L)));
            }
            run.trial.runPastTheLastTarget(0);

            assertThat(critical).as("seed %d", seed).doesNotContain(0L).containsOnly(critical.getFirst());
        }
    }
}
