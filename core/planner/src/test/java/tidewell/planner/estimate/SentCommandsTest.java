package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Report;

class SentCommandsTest {
    @Test
    void falseReportsLeaveInDoubtOnlyTheLoadsThatWereSent() {
        var spoiled = new SentCommands(5_000, 5_000, 0);
        spoiled.sent(Stamp.of(1, 0), 1_000, 4, 0, 0.1);
        spoiled.sent(Stamp.of(1, 1), 0, 4, 30, 0.1);
        var fresh = new SentCommands(5_000, 5_000, 0);

        fresh.replaces(spoiled);

        assertThat(fresh.forgottenUntilSeconds()).isEqualTo(SentCommands.LONGEST_HOLD_SECONDS);
    }

    @Test
    void aChangeWithinTheMakersGapIsRefusedAndNotLost() {
        var commands = new SentCommands(5_000, 5_000, 10);
        var link = new LinkEstimate(new CommandDelays());
        assertThat(commands.sent(Stamp.of(1, 0), 1_000, 9, 0, 0.1)).isTrue();
        assertThat(commands.sent(Stamp.of(1, 1), 2_000, 9, 1, 0.1)).isFalse();
        Report report = Report.newBuilder()
                .setBootId(7)
                .setEpoch(1)
                .setSetpointW(1_000)
                .setAppliedAgeMs(3_400)
                .setHoldLeftMs(5_600)
                .build();
        link.heard(ReportRow.of(report), 3.5);

        commands.reported(ReportRow.of(report), link);

        assertThat(link.isDeaf()).isFalse();
        assertThat(commands.steadyWatts(1, 4)).isEqualTo(1_000);
        assertThat(commands.changeFromSeconds()).isBetween(10.1, 10.3);
        assertThat(commands.sent(Stamp.of(1, 2), 1_000, 9, 4, 0.1)).isTrue();
        assertThat(commands.sent(Stamp.of(1, 3), 0, 9, 5, 0.1)).isTrue();
    }

    @Test
    void whatLooksLikeAChangeMayRenewACommandThatWasMissed() {
        var commands = new SentCommands(5_000, 5_000, 6);
        commands.missed();
        commands.sent(Stamp.of(1, 4), 1_000, 3, 0, 0.1);

        assertThat(commands.changeFromSeconds()).as("it may also be a change").isGreaterThan(6);
        assertThat(commands.sent(Stamp.of(1, 5), 2_000, 3, 1, 0.1)).isTrue();
        assertThat(commands.sent(Stamp.of(1, 6), 2_000, 3, 2, 0.1)).isTrue();
        assertThat(commands.expectedWatts(5)).isEqualTo(2_000);
        assertThat(commands.sent(Stamp.of(1, 7), 3_000, 3, 3, 0.1)).isFalse();
    }

    @Test
    void aSetpointIsSteadyOnlyWhereItsScheduleHasNoStep() {
        var random = new Random(1);
        var schedule = new Schedule();
        int steadySpans = 0;
        for (int trial = 0; trial < 2_000; trial++) {
            var commands = new SentCommands(5_000, 5_000, 0);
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
