package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.log.Setpoints;
import tidewell.scenario.Recipe;

/** Each unit gets only the work that its hardware allows. */
@Tag("slow")
class HardwareTest {
    private static Run run(String keys) {
        return Run.of(Recipe.parse("{units: 1000, pools: 1, duration_s: 60, " + keys + "}"), Contender.TIDEWELL);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "hardware: real",
                "columns: {sim_step_w: 200}",
                "columns: {sim_min_w: 500}, activations: [{from_s: 0, to_s: 60, level: 0.1}]"
            })
    void aCalmPoolMissesNoTarget(String keys) {
        assertThat(run(keys).tally().misses()).isZero();
    }

    @Test
    void aRemainderIsNotSpreadIntoLoadsThatAMinimumSwallows() {
        Run run = Run.of(Recipe.parse("""
                {units: 100, pools: 1, duration_s: 50, nameplate_ratio: 9, slow_share: 0,
                 columns: {sim_min_w: 500, sim_house_kw: 0}, activations: [{from_s: 0, to_s: 50, level: 0.12}]}
                """), Contender.TIDEWELL);

        assertThat(run.score().errorKwSeconds() / run.score().wantedKwSeconds()).isLessThan(0.03);
    }

    @Test
    void aUnitWithACommandGapIsNeverChangedTooSoon() {
        Run run = run("columns: {command_gap_ms: 10000}");

        record Change(int watts, long atMillis) {}
        Map<Integer, Change> changes = new HashMap<>();
        for (Recording.Revision revision : run.recording().revisions) {
            Setpoints sent = revision.allocation().getSetpoints();
            for (int i = 0; i < sent.getSlotsCount(); i++) {
                Change last = changes.getOrDefault(sent.getSlots(i), new Change(0, -10_000));
                if (sent.getWatts(i) != 0 && sent.getWatts(i) != last.watts()) {
                    assertThat(revision.atMillis() - last.atMillis()).isGreaterThanOrEqualTo(10_000);
                    changes.put(sent.getSlots(i), new Change(sent.getWatts(i), revision.atMillis()));
                }
            }
        }
        assertThat(changes).isNotEmpty();
        assertThat(run.tally().misses()).isZero();
    }

    /** Homes show the drain seconds late, and the successor has only their last reports. */
    @Test
    void aHiddenDrainCostsARealFleetOnlyTheTargetsThatHomesCannotReachInTime() {
        assertThat(IntStream.rangeClosed(1, 5)
                        .map(HardwareTest::missesOfAHiddenDrain)
                        .sum())
                .isLessThanOrEqualTo(13);
    }

    private static int missesOfAHiddenDrain(int seed) {
        Recipe recipe = Recipe.parse("""
                {hardware: real, seed: %d, units: 1200, pools: 1, duration_s: 62,
                 activations: [{from_s: 35, to_s: 85, level: 1}],
                 events: [{at_s: 38, do: freeze, units: {maker: m3}}, {at_s: 41.3, do: silence, units: {maker: m1}},
                          {at_s: 44.7, do: drain, units: {maker: m3}, to_pct: 1},
                          {at_s: 50.7, do: pause, node: 0, for_s: 10}]}""".formatted(seed));

        ScoreTally tally = Run.of(recipe, Contender.TIDEWELL).tally();

        assertThat(tally.silentMisses()).isZero();
        return tally.misses();
    }
}
