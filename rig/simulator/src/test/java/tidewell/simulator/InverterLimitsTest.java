package tidewell.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static tidewell.scenario.SimColumn.CYCLE_MS;
import static tidewell.scenario.SimColumn.HOUSE_KW;
import static tidewell.scenario.SimColumn.MIN_W;
import static tidewell.scenario.SimColumn.OVERSHOOT_PCT;
import static tidewell.scenario.SimColumn.RAMP_PCT_S;
import static tidewell.scenario.SimColumn.REVERSE_MS;
import static tidewell.scenario.SimColumn.STEP_W;
import static tidewell.scenario.SimColumn.TAU_MS;
import static tidewell.scenario.SimColumn.WAKE_MS;

import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.common.FleetRow;
import tidewell.scenario.SimColumn;

/** Each column against its closed form, on a 5 kW unit that is dead for 300 ms and settles with a tau of 200. */
class InverterLimitsTest {
    private final SplittableRandom random = new SplittableRandom(1);

    private Battery battery(Map<SimColumn, Double> columns) {
        return new Battery(Rig.unit("u", FleetRow.Link.CLOUD).with(columns), 0, random);
    }

    /** The delivery at each millisecond from a setpoint on. */
    private static double[] after(Battery battery, int watts, int millis) {
        battery.steer(watts);
        double[] trace = new double[millis + 1];
        long startMicros = battery.nowMicros();
        for (int ms = 0; ms <= millis; ms++) {
            battery.advanceTo(startMicros + ms * Timeline.MILLISECOND);
            trace[ms] = battery.deliveredWatts();
        }
        return trace;
    }

    private static int firstMillis(double[] trace, DoublePredicate test) {
        return IntStream.range(0, trace.length)
                .filter(ms -> test.test(trace[ms]))
                .findFirst()
                .orElse(-1);
    }

    @Test
    void aCycleAddsAnEvenlySpreadWaitAtEachUnitsOwnPhase() {
        int[] starts = IntStream.range(0, 400)
                .map(_ -> firstMillis(after(battery(Map.of(CYCLE_MS, 1000.0)), 1_000, 1_400), watts -> watts > 0))
                .sorted()
                .toArray();
        assertThat(starts[0]).isBetween(300, 320);
        assertThat(starts[200]).isBetween(730, 870);
        assertThat(starts[399]).isBetween(1_280, 1_301);
    }

    @Test
    void aCycleSkipsASetpointThatIsReplacedBeforeIt() {
        Battery battery = battery(Map.of(CYCLE_MS, 1000.0));
        battery.steer(4_000);
        assertThat(Arrays.stream(after(battery, -1_000, 3_000)).max().orElseThrow())
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"5, 200", "20, 800", "50, 300"})
    void aSmallStepOvershootsAsStatedWithAMeanLagOfTau(double overshootPct, double tauMillis) {
        Battery battery = battery(Map.of(OVERSHOOT_PCT, overshootPct, TAU_MS, tauMillis));
        double[] trace = after(battery, 500, 60_000);
        assertThat(Arrays.stream(trace).max().orElseThrow()).isCloseTo(500 + 5 * overshootPct, within(0.1));
        assertThat(60_000 - 1000 * battery.deliveredJoules() / 500).isCloseTo(300 + tauMillis, within(0.5));
    }

    @Test
    void ringingObeysTheRampLimitAndThePowerLimit() {
        double[] trace = after(battery(Map.of(OVERSHOOT_PCT, 40.0, RAMP_PCT_S, 30.0)), 5_000, 8_000);
        for (int ms = 1; ms < trace.length; ms++) {
            assertThat(Math.abs(trace[ms] - trace[ms - 1])).isLessThan(1.5001);
            assertThat(trace[ms]).isLessThanOrEqualTo(5_000);
        }
        // It starts from rest, at 2.8 radians a second, and reaching the ramp limit r at a pull a costs r^2 / 2a.
        assertThat(trace[2_300]).isCloseTo(3_000 - 1_500.0 * 1_500 / (2 * 2.8 * 2.8 * 5_000), within(2.0));
    }

    @ParameterizedTest
    @CsvSource({
        "0, 499, 0", "0, 500, 500", "0, -740, -700", "0, 760, 800",
        "0.33, 100, -330", "0.33, 1000, 970", "0.33, -900, -930", "0.33, 0, 0"
    })
    void theMinimumAndTheRoundingActOnTotalPowerWhileItIsSteered(double houseKw, int setpoint, double delivered) {
        Battery battery = battery(Map.of(MIN_W, 500.0, STEP_W, 100.0, HOUSE_KW, houseKw));
        assertThat(after(battery, setpoint, 5_000)[5_000]).isCloseTo(delivered, within(0.1));
    }

    @ParameterizedTest
    @CsvSource({"299, 0", "899, 600", "900, 900", "-899, -600"})
    void aSetpointIsCutTowardZeroToItsStepWhateverTheBaseline(int setpoint, double delivered) {
        Battery battery = battery(Map.of(SimColumn.SETPOINT_STEP_W, 300.0, HOUSE_KW, 0.33));
        assertThat(after(battery, setpoint, 5_000)[5_000]).isCloseTo(delivered, within(0.1));
    }

    @Test
    void powerPassesThroughTheMinimumOnItsWay() {
        assertThat(after(battery(Map.of(MIN_W, 500.0)), 600, 500)[500])
                .isCloseTo(600 * (1 - Math.exp(-1)), within(0.1));
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "1, 25"})
    void totalPowerRestsAtZeroFromWhenItGetsThere(double houseKw, double overshootPct) {
        Battery battery = battery(Map.of(REVERSE_MS, 2000.0, HOUSE_KW, houseKw, OVERSHOOT_PCT, overshootPct));
        assertThat(firstMillis(after(battery, 1_000, 5_000), watts -> watts > 0))
                .isEqualTo(301);
        double[] trace = after(battery, -3_000, 8_000);
        double zero = -1000 * houseKw;
        int reached = firstMillis(trace, watts -> watts <= zero);
        assertThat(firstMillis(trace, watts -> watts < zero - 0.02) - reached).isBetween(1_999, 2_002);
        assertThat(trace[8_000]).isCloseTo(-3_000, within(1.0));
    }

    @Test
    void timeAlreadySpentAtZeroCountsAndGoingBackNeedsNoRest() {
        Battery battery = battery(Map.of(REVERSE_MS, 5000.0));
        after(battery, 1_000, 3_000);
        after(battery, -1_000, 2_000);
        assertThat(firstMillis(after(battery, 1_000, 3_000), watts -> watts > 0))
                .isEqualTo(301);
        after(battery, 0, 10_000);
        assertThat(firstMillis(after(battery, -1_000, 1_000), watts -> watts < 0))
                .isEqualTo(301);
    }

    /** So a grid limit of zero can come too late for any dispatcher. See journal/bugs/P60-a-late-limit-of-zero.md. */
    @Test
    void noSetpointsBringAUnitThatMustRestBackToItsBaselineSooner() {
        for (int run = 0; run < 200; run++) {
            Battery battery = battery(Map.of(REVERSE_MS, 20_000.0, HOUSE_KW, -0.5));
            after(battery, 3_000, 30_000);
            for (int step = 0; step < 40; step++) {
                int watts = run < 3 ? 5_000 * (run - 1) : random.nextInt(-5_000, 5_001);
                assertThat(Arrays.stream(after(battery, watts, 500)).min().orElseThrow())
                        .isGreaterThan(499);
            }
        }
    }

    @Test
    void aReversalDeliversTheSameEnergyInLongStepsAsInShortOnes() {
        Battery fine = battery(Map.of(REVERSE_MS, 730.0));
        Battery coarse = battery(Map.of(REVERSE_MS, 730.0));
        for (int watts : new int[] {3_000, -2_000, 700}) {
            after(fine, watts, 3_000);
            coarse.steer(watts);
            IntStream.range(0, 30).forEach(_ -> coarse.advanceTo(coarse.nowMicros() + Fleet.SAMPLE_MICROS));
            assertThat(coarse.deliveredJoules()).isCloseTo(fine.deliveredJoules(), within(1.0));
        }
    }

    @ParameterizedTest
    @CsvSource({"55000, 301", "65000, 20301"})
    void itStartsAsleepAndSleepsAgainAfterAnIdleMinute(int idleMillis, int startMillis) {
        Battery battery = battery(Map.of(WAKE_MS, 20_000.0));
        after(battery, 0, 1_000);
        assertThat(after(battery, 1_000, 5_000)).containsOnly(0);
        assertThat(firstMillis(after(battery, 2_000, 17_000), watts -> watts > 0))
                .isEqualTo(15_301);
        after(battery, 0, idleMillis);
        assertThat(firstMillis(after(battery, 1_000, 21_000), watts -> watts > 0))
                .isEqualTo(startMillis);
    }

    @Test
    void aBaselineKeepsItAwakeButATinySetpointDoesNot() {
        Battery busy = battery(Map.of(WAKE_MS, 20_000.0, HOUSE_KW, 0.05));
        after(busy, 0, 70_000);
        assertThat(firstMillis(after(busy, 1_000, 1_000), watts -> watts > 0)).isEqualTo(301);
        Battery idle = battery(Map.of(WAKE_MS, 20_000.0));
        after(idle, 5, 30_000);
        assertThat(firstMillis(after(idle, 1_000, 21_000), watts -> watts > 6)).isEqualTo(20_301);
    }
}
