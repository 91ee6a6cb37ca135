package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.scenario.Recipe;

/** Meters that are late, frozen or off, in scenes that make the pool miss targets. */
@Tag("slow")
class SilentMissTest {
    private static ScoreTally tally(String keys) {
        return Run.of(Recipe.parse("{pools: 1, " + keys + "}"), Contender.TIDEWELL)
                .tally();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 21})
    void aVerdictWaitsForLateMetersToShowUnitsThatHaveStoppedFollowing(int seed) {
        ScoreTally tally = tally("seed: " + seed + """
                , units: 150, duration_s: 60, columns: {sim_meter_ms: 3000, meter_lag_ms: 1500},
                nameplate_ratio: 1.3, activations: [{from_s: 0, to_s: 60, level: 0.9}],
                events: [{at_s: 19.6, do: ignore, units: {share: 0.15}, for_s: 8},
                         {at_s: 49.6, do: ignore, units: {share: 0.4, draw: 1}, for_s: 8}]""");

        assertThat(tally.misses()).isPositive();
        assertThat(tally.silentMisses()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 11, 12, 13, 16})
    void aCoarseMeterThatHasFrozenDoesNotHideADrain(int seed) {
        ScoreTally tally = tally("seed: " + seed + """
                , units: 600, duration_s: 40, columns: {sim_meter_step_w: 200, sim_house_kw: 0},
                activations: [{from_s: 0, to_s: 40, level: 0.9}],
                events: [{at_s: 15.3, do: repeat, units: {maker: m1}},
                         {at_s: 25.3, do: drain, units: {maker: m1}, to_pct: 0}]""");

        assertThat(tally.misses()).isPositive();
        assertThat(tally.silentMisses()).isZero();
    }

    @Test
    void metersThatAllReadHighDoNotProveWhatWasNeverAsked() {
        ScoreTally tally = tally("seed: 492, units: 60, shape: sharp, columns: {sim_meter_gain: 1.03}");

        assertThat(tally.misses()).isPositive();
        assertThat(tally.silentMisses()).isZero();
    }

    @Test
    void metersThatAllReadLowDoNotHideAnExcess() {
        ScoreTally tally = tally("""
                units: 200, duration_s: 40, weak_share: 0, columns: {sim_meter_gain: 0.965},
                activations: [{from_s: 0, to_s: 40, level: 0.9}]""");

        assertThat(tally.misses()).isPositive();
        assertThat(tally.silentMisses()).isZero();
    }

    @Test
    void aRestartedCoordinatorDoesNotTakeSleepersForAwake() {
        ScoreTally tally = tally("""
                units: 300, duration_s: 70, nameplate_ratio: 1.5,
                columns: {sim_meter_ms: 3000, meter_lag_ms: 1500, sim_wake_ms: 20000, sim_house_kw: 0},
                activations: [{from_s: 0, to_s: 56, level: 0}, {from_s: 56, to_s: 70, level: 0.9}],
                events: [{at_s: 5, do: kill, node: 0, for_s: 2}, {at_s: 15, do: kill, node: 0, for_s: 2},
                         {at_s: 25, do: kill, node: 0, for_s: 2}]""");

        assertThat(tally.misses()).isPositive();
        assertThat(tally.falseMet()).isZero();
        assertThat(tally.silentMisses()).isZero();
    }

    @Test
    void responsesThatAreNotYetLearnedProveNothingBetweenRareReadings() {
        ScoreTally tally = tally("""
                seed: 2, units: 300, duration_s: 40, period_s: 4, deadline_s: 30, shape: sharp,
                columns: {sim_report_ms: 5000, sim_cycle_ms: 5000}""");

        assertThat(tally.falseClaims()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {415, 421})
    void aMeterThatFrozeAtRestDoesNotProveThatItsUnitStaysThere(int seed) {
        ScoreTally tally = tally("seed: " + seed + """
                , units: 600, duration_s: 60, nameplate_ratio: 2.1, columns: {command_gap_ms: 5000},
                activations: [{from_s: 15, to_s: 120, level: 0.9}],
                events: [{at_s: 21.21, do: repeat, units: {share: 0.15, draw: 1}, for_s: 12},
                         {at_s: 45.46, do: repeat, units: {share: 0.4, draw: 2}, for_s: 12}]""");

        assertThat(tally.falseClaims()).isZero();
    }
}
