package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Stamp;

class SentCommandsTest {
    @Test
    void aSetpointIsSteadyOnlyWhereItsScheduleHasNoStep() {
        var random = new Random(1);
        var schedule = new Schedule();
        int steadySpans = 0;
        for (int trial = 0; trial < 2_000; trial++) {
            var commands = new SentCommands(5_000, 0);
            double sentSeconds = 0;
            for (int revision = random.nextInt(4); revision < 3; revision++) {
                sentSeconds += random.nextDouble(3);
                commands.sent(Stamp.of(1, revision), 1_000 * random.nextInt(3), random.nextDouble(4), sentSeconds, 0.1);
            }
            double fromSeconds = random.nextDouble(8);
            double toSeconds = fromSeconds + 1;
            commands.write(schedule, toSeconds, Double.POSITIVE_INFINITY);

            double watts = commands.steadyWatts(fromSeconds, toSeconds);

            if (!Double.isNaN(watts)) {
                steadySpans++;
                assertThat(schedule.stepAt(toSeconds)).isEqualTo(schedule.stepAt(fromSeconds));
                assertThat(watts).isEqualTo(schedule.wattsAt(toSeconds));
            }
        }
        assertThat(steadySpans).isBetween(1_000, 1_900);
    }
}
