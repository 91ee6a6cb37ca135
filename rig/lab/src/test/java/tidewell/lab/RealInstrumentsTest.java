package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.model.Figures;
import tidewell.planner.model.Figures.Trouble;

/** Meters, links and limits as they are on real sites are no faults, and hide none. */
@Tag("slow")
class RealInstrumentsTest {
    private static Run run(String columns, String events) {
        return Run.of(Run.recipe(events).with("units", 600).with("columns", "{" + columns + "}"), Contender.TIDEWELL);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sim_meter_ms: 2000, meter_lag_ms: 1000",
                "sim_meter_step_w: 200, sim_house_kw: 0",
                "sim_report_ms: 3000",
                "command_gap_ms: 5000"
            })
    void healthyUnitsDeliverAndAreNotSuspected(String columns) {
        Run run = run(columns, "");

        assertThat(run.tally().misses()).isZero();
        assertThat(run.tally().falseClaims()).isZero();
        assertThat(run.figuresAtTheEnd().suspects()).hasSizeLessThan(6);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sim_meter_ms: 0", "sim_meter_ms: 1000, meter_lag_ms: 500", "sim_report_ms: 2000"})
    void aReportThatFreezesWhileItIsRightHidesNoEmptyBattery(String columns) {
        Run run = run(
                columns,
                "{at_s: 15.3, do: repeat, units: {maker: m1}}, {at_s: 25.3, do: drain, units: {maker: m1}, to_pct: 0}");

        assertThat(run.tally().misses()).isZero();
        assertThat(run.figuresAtTheEnd().suspects())
                .extracting(Figures.Suspect::trouble)
                .contains(Trouble.METER_STUCK);
    }

    @Test
    void aCoarseMeterThatFreezesIsGivenAwayByTheEnergyCounter() {
        Run run = run(
                "sim_meter_step_w: 200, sim_house_kw: 0",
                "{at_s: 15.3, do: repeat, units: {maker: m1}}, {at_s: 25.3, do: drain, units: {maker: m1}, to_pct: 0}");

        assertThat(run.score().outsideSeconds()).isLessThan(5);
        assertThat(run.tally().silentMisses()).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {16.1, 16.8, 17.5})
    void aTripAmongUnitsThatReportSeldomIsNeverProvedAway(double atSeconds) {
        Run run = run("sim_report_ms: 5000", "{at_s: " + atSeconds + ", do: trip, units: {share: 0.15}}");

        assertThat(run.tally().misses()).isPositive();
        assertThat(run.tally().silentMisses()).isZero();
        assertThat(run.tally().falseClaims()).isZero();
    }

    @Test
    void unitsThatDoNotFollowStayOutOfUsablePower() {
        Run healthy = run("", "");
        Run run = run("", "{at_s: 0, do: ignore, units: {share: 0.3}}");

        assertThat((double) run.figuresAtTheEnd().up().usableWatts()
                        / (double) healthy.figuresAtTheEnd().up().usableWatts())
                .isBetween(0.6, 0.8);
    }
}
