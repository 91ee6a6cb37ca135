package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayDeque;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.ReportRow;
import tidewell.protocol.unit.Report;

class ChargeTest {
    private final Charge charge = new Charge(5_000, 5_000, 10_000);

    private static Report.Builder reading(int pct) {
        return Report.newBuilder().setChargePct(pct).setDischargeLimitW(5_000).setChargeLimitW(5_000);
    }

    private void report(Report.Builder report, double deliveredWatts) {
        charge.reported(ReportRow.of(report.build()), deliveredWatts, 0.5);
    }

    @Test
    void aStuckReadingLosesToDeadReckoning() {
        for (int i = 0; i < 2 * 3600; i++) {
            report(reading(41), 5_000);
        }

        assertThat(charge.isStale()).isTrue();
        assertThat(charge.usableWatts(1)).isZero();
        assertThat(charge.usableWatts(-1)).isEqualTo(5_000);
    }

    /** The battery loses a point in 137 reports. */
    @ParameterizedTest
    @ValueSource(ints = {2, 6})
    void aReadingThatComesLateDoesNotSpendTheBackup(int latePct) {
        double pct = 50;
        do {
            report(reading((int) Math.round(Math.min(50, pct + latePct))).setBackupPct(30), 5_000);
            pct -= 5_000 * 0.5 / 0.95 / 360_000;
        } while (charge.usableWatts(1) > 0);

        assertThat(pct).isBetween(30.0, 32.0);
    }

    /** Such readings fall just as the reckoning does, so nothing shows that they are late. */
    @Test
    void readingsThatAreTenSecondsLateFromTheStartDoNotRunItEmptyUnderLoad() {
        var small = new Charge(15_000, 15_000, 1_500);
        var pcts = new ArrayDeque<>(Collections.nCopies(20, 80.0));
        double pct = 80;
        for (int report = 0; report < 200; report++) {
            pct = report == 40 ? 4 : pct;
            double watts = Math.min(12_000, small.usableWatts(1));
            if (pct <= 0) {
                assertThat(watts).as("asked of an empty battery").isLessThan(1_500);
            }
            watts = pct > 0 ? watts : 0;
            pct = Math.max(0, pct - watts * 0.5 / 0.95 / 54_000);
            pcts.add(pct);
            var late = reading((int) Math.round(pcts.remove())).setDischargeLimitW(15_000);
            small.reported(ReportRow.of(late.build()), watts, 0.5);
        }
    }

    @Test
    void aBatteryThatIsEmptyOrFullIsNotOfferedThatWayWhateverItsLimits() {
        report(reading(0), 0);
        assertThat(charge.usableWatts(1)).isZero();
        assertThat(charge.usableWatts(-1)).isEqualTo(5_000);

        report(reading(100), 0);
        report(reading(100), 0);
        assertThat(charge.usableWatts(1)).isEqualTo(5_000);
        assertThat(charge.usableWatts(-1)).isZero();
    }

    @Test
    void theMarginGrowsWhileReadingsAreMissing() {
        report(reading(50), 0);
        double freshJoules = charge.joules(1);
        for (int i = 0; i < 2 * 3600; i++) {
            report(Report.newBuilder(), 0);
        }

        assertThat(charge.joules(1)).isBetween(0.85 * freshJoules, 0.95 * freshJoules);
    }

    @Test
    void oneWildReadingMovesNothing() {
        report(reading(60), 0);
        double joules = charge.joules(1);
        report(reading(0), 0);

        assertThat(charge.joules(1)).isCloseTo(joules, within(joules / 1000));
        assertThat(charge.usableWatts(1)).isEqualTo(5_000);
    }

    @Test
    void aJumpThatLastsIsBelieved() {
        report(reading(60), 0);
        report(reading(10), 0);
        report(reading(10), 0);

        assertThat(charge.joules(1) / 3600).isCloseTo(950, within(1.0));
    }

    @Test
    void zerosAfterAReconnectAreUnknownAndNotEmpty() {
        report(reading(60), 0);
        for (int i = 0; i < 10; i++) {
            report(reading(0).setDischargeLimitW(0).setChargeLimitW(0), 0);
        }

        assertThat(charge.usableWatts(1)).isEqualTo(5_000);
    }

    @Test
    void aUnitThatHasSaidNothingIsNeitherEmptyNorFull() {
        assertThat(charge.usableWatts(1)).isStrictlyBetween(0.0, 5_000.0);
        assertThat(charge.usableWatts(-1)).isStrictlyBetween(0.0, 5_000.0);
    }

    @Test
    void theOwnersBackupIsNeverOffered() {
        report(reading(31).setBackupPct(30), 0);

        assertThat(charge.usableWatts(1)).isZero();
        assertThat(charge.usableWatts(-1)).isEqualTo(5_000);
    }

    @Test
    void theBaselineUsesUpPowerOneWayAndFreesItTheOther() {
        report(reading(50).setBaselineW(1_200), 0);

        assertThat(charge.usableWatts(1)).isEqualTo(3_800);
        assertThat(charge.usableWatts(-1)).isEqualTo(6_200);
    }
}
