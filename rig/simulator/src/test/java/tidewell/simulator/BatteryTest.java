package tidewell.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.DoubleSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.common.FleetRow;
import tidewell.scenario.SimUnit;

class BatteryTest {
    private static final FleetRow NAMEPLATE = Rig.unit("u", FleetRow.Link.CLOUD).nameplate();

    private static Battery battery(double socPct, double gain, double houseKw) {
        return new Battery(
                new SimUnit(NAMEPLATE, socPct, 60, 300, 100, 200, gain, houseKw, 0, 30), 0, new SplittableRandom(1));
    }

    private static void run(Battery battery, double seconds) {
        long endMicros = battery.nowMicros() + Timeline.micros(seconds);
        while (battery.nowMicros() < endMicros) {
            battery.advanceTo(Math.min(endMicros, battery.nowMicros() + Fleet.SAMPLE_MICROS));
        }
    }

    @ParameterizedTest
    @CsvSource({"300, 100, 200", "1600, 20, 900", "0, 500, 0", "50, 1000, 400"})
    void agreesWithTheEquationIntegratedInTinySteps(int deadMillis, double rampPct, double tauMillis) {
        var battery = new Battery(
                new SimUnit(NAMEPLATE, 50, 60, deadMillis, rampPct, tauMillis, 1, 0, 0, 30),
                0,
                new SplittableRandom(1));
        int[] setpoints = {5_000, -4_000, 700, 0, 0, 0};
        double stepSeconds = 1e-5;
        double watts = 0;
        double joules = 0;
        for (int step = 0; step < setpoints.length * 100_000; step++) {
            if (step % 10_000 == 0) {
                battery.advanceTo(step * 10L);
                assertThat(battery.deliveredWatts()).isCloseTo(watts, within(1.0));
                assertThat(battery.deliveredJoules()).isCloseTo(joules, within(1.0));
            }
            if (step % 100_000 == 0) {
                battery.steer(setpoints[step / 100_000]);
            }
            int commandedStep = step - deadMillis * 100;
            double goal = commandedStep < 0 ? 0 : setpoints[commandedStep / 100_000];
            double slope = (goal - watts) / Math.max(tauMillis / 1000, stepSeconds);
            watts += Math.clamp(slope, -50 * rampPct, 50 * rampPct) * stepSeconds;
            joules += watts * stepSeconds;
        }
    }

    @ParameterizedTest
    @CsvSource({"1900, 30", "-2000, 69"})
    void losesFivePercentEachWay(int watts, double chargeAfterAnHour) {
        Battery battery = battery(50, 1, 0);
        battery.steer(watts);
        run(battery, 3600);
        assertThat(battery.chargePercent()).isCloseTo(chargeAfterAnHour, within(0.01));
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 4000", "2, 2000, 4000", "5, 5000, 4000", "99, 5000, 800", "100, 5000, 0"})
    void tapersOverTheLastFivePercent(double socPct, double upWatts, double downWatts) {
        assertThat(battery(socPct, 1, 0).upWatts()).isCloseTo(upWatts, within(0.01));
        assertThat(battery(socPct, 1, 0).downWatts()).isCloseTo(downWatts, within(0.01));
    }

    @Test
    void deliversItsGainOfTheSetpoint() {
        Battery battery = battery(50, 0.9, 0);
        battery.steer(2_000);
        run(battery, 5);
        assertThat(battery.deliveredWatts()).isCloseTo(1_800, within(0.1));
    }

    @Test
    void theBaselineUsesUpPowerAndChargeButIsNotDelivery() {
        Battery battery = battery(50, 1, 1.9);
        run(battery, 3600);
        assertThat(battery.deliveredJoules()).isZero();
        assertThat(battery.chargePercent()).isCloseTo(30, within(0.01));
        assertThat(battery.downWatts()).isEqualTo(5_900);
        battery.steer(5_000);
        run(battery, 5);
        assertThat(battery.deliveredWatts()).isCloseTo(3_100, within(0.1));
    }

    @Test
    void theBaselineWandersAroundItsMean() {
        Battery battery = battery(50, 1, 1);
        var random = new SplittableRandom(1);
        var seen = new DoubleSummaryStatistics();
        for (int i = 0; i < 200_000; i++) {
            battery.wander(0.5, random);
            seen.accept(battery.baselineWatts());
        }
        assertThat(seen.getAverage()).isCloseTo(1_000, within(50.0));
        assertThat(seen.getMax() - seen.getMin()).isBetween(1_000.0, 3_500.0);
    }
}
