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
    void aDelayedUnitIsBetweenItsSetpointsIfAllOfThemAreListed() {
        var unit = new DelayedUnit();
        unit.commands.sent(Stamp.of(1, 2), 2_000, 7, 3, 0.1);
        unit.reports(2, 2_000, 3.1, 3.5);

        assertThat(unit.leastWatts(2, 4)).isEqualTo(1_000);
    }

    @Test
    void aCommandThatWasMissedMayHaveBeenZero() {
        var unit = new DelayedUnit();
        unit.commands.missed();
        assertThat(unit.leastWatts(2, 3)).isZero();

        unit.commands.sent(Stamp.of(1, 2), 2_000, 7, 3, 0.1);
        assertThat(unit.leastWatts(2, 3)).isZero();

        unit.reports(2, 2_000, 3.1, 3.5);
        assertThat(unit.leastWatts(3.5, 4)).isZero();
        assertThat(unit.leastWatts(4, 5)).isEqualTo(2_000);
    }

    @Test
    void aZeroThatWasTakenForLostMayHaveBeenApplied() {
        var unit = new DelayedUnit();
        unit.commands.sent(Stamp.of(1, 1), 0, 7, 1, 0.1);
        unit.reports(0, 1_000, 0.1, 2.4);
        assertThat(unit.commands.expectedWatts(2.5)).isEqualTo(1_000);
        unit.commands.sent(Stamp.of(1, 2), 2_000, 7, 3, 0.1);
        unit.reports(2, 2_000, 3.1, 3.5);

        assertThat(unit.leastWatts(2, 4)).isZero();
        assertThat(unit.leastWatts(4, 5)).isEqualTo(2_000);
    }

    @Test
    void aCommandThatOnlyAReportNamesMayHaveFollowedAZero() {
        var unit = new DelayedUnit();
        unit.reports(2, 2_000, 3.1, 3.5);

        assertThat(unit.leastWatts(2, 4)).isZero();
    }

    @Test
    void aRenewalThatNoReportNamedMayHaveBeenLost() {
        var unit = new DelayedUnit();
        unit.commands.sent(Stamp.of(1, 1), 1_000, 7, 6, 0.1);
        unit.commands.sent(Stamp.of(1, 2), 2_000, 7, 8, 0.1);
        unit.reports(2, 2_000, 8.1, 8.5);

        assertThat(unit.leastWatts(6, 9)).isZero();
    }

    /** Its writes take 0.7 s, and it has confirmed 1,000 W from 0.1 s on. Each hold is 7 s. */
    private static final class DelayedUnit {
        final SentCommands commands = new SentCommands(5_000, 5_000, 0);
        private final LinkEstimate link = new LinkEstimate(new CommandDelays());

        DelayedUnit() {
            commands.delay(0.7);
            commands.sent(Stamp.of(1, 0), 1_000, 7, 0, 0.1);
            reports(0, 1_000, 0.1, 0.5);
        }

        void reports(int revision, int watts, double appliedSeconds, double atSeconds) {
            int ageMillis = (int) Math.round((atSeconds - appliedSeconds) * 1_000);
            ReportRow report = ReportRow.of(Report.newBuilder()
                    .setBootId(7)
                    .setClockMs(Math.round(atSeconds * 1_000))
                    .setEpoch(1)
                    .setRevision(revision)
                    .setSetpointW(watts)
                    .setAppliedAgeMs(ageMillis)
                    .setHoldLeftMs(7_000 - ageMillis)
                    .build());
            link.heard(report, atSeconds);
            commands.reported(report, link);
        }

        double leastWatts(double sinceSeconds, double untilSeconds) {
            return 0 - commands.furthestInForceWatts(-1, sinceSeconds, untilSeconds);
        }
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
