package tidewell.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.common.PoolRow;
import tidewell.protocol.Pools;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFolder;

/** For agents without counters. {@link CountedEnergyTest} has the others. */
@Tag("slow")
class StatedEnergyTest {
    private static final String LATE_AND_ABRUPT =
            "duration_s: 200, shape: sharp, columns: {sim_dead_ms: 900, sim_tau_ms: 50, sim_ramp_pct_s: 1000}";

    @TempDir
    Path archive;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "duration_s: 900",
                "duration_s: 300, shape: sharp",
                "duration_s: 200, shape: sharp, columns: {sim_dead_ms: 0, sim_tau_ms: 400, sim_ramp_pct_s: 1000}",
                "duration_s: 300, hardware: real, shape: sharp",
                "duration_s: 300, columns: {sim_report_ms: 5000}, period_s: 4, deadline_s: 30, shape: sharp"
            })
    void theEnergyThatIsPaidIsWithinHalfAPercentOfTheTruth(String keys) throws IOException {
        expectPaid(run(keys));
    }

    @Test
    void soItIsForUnitsThatWaitLongAndThenStepAtOnce() throws IOException {
        VirtualPool.Truth truth = run(LATE_AND_ABRUPT);

        expectPaid(truth);
        stated().expectWithinBounds(truth, 0);
    }

    /**
     * At a reversal the late units pull against the others, which nobody is to be paid for. No record says how late the
     * promptest command of a run was, so the figure is not exact.
     */
    @Test
    void commandsThatArriveLateLeaveTheTruthWithinTheBounds() throws IOException {
        VirtualPool.Truth truth = runWithLateCommands();

        stated().expectBounds(truth, 0.05);
        expectPaid(truth, 1);
    }

    private VirtualPool.Truth runWithLateCommands() throws IOException {
        Scenario scenario = Recipe.parse("""
                {units: 120, pools: 1, duration_s: 240, seed: 2, shape: sharp,
                 events: [{at_s: 60, for_s: 80, do: delay, direction: down, units: {share: 0.5}, delay_s: 1.8}]}""").generate();
        PoolRow pool = scenario.pools().getFirst();
        var wideFence =
                Pools.defaults(pool.name(), pool.soldWatts()).toBuilder().setFenceMs(3_000);

        return new VirtualPool(scenario, pool, archive).withoutCounters().run(wideFence.build());
    }

    private void expectPaid(VirtualPool.Truth truth) throws IOException {
        expectPaid(truth, 0.5);
    }

    private void expectPaid(VirtualPool.Truth truth, double percent) throws IOException {
        VirtualPool.Truth paid = stated().delivered();

        assertThat(truth.upKwh()).isPositive();
        assertThat(paid.upKwh()).isCloseTo(truth.upKwh(), withinPercentage(percent));
        assertThat(paid.downKwh()).isCloseTo(truth.downKwh(), withinPercentage(percent));
    }

    /** Every link is down for half of the time, so a tenth of the energy is in no record. */
    @Test
    void whatFollowsHoldsThatRunOutIsPaid() throws IOException {
        VirtualPool.Truth truth =
                run("duration_s: 300, events: [{at_s: 10, do: flap, units: {share: 1}, every_s: 14}]");
        ArchiveFigures.Stated stated = stated();
        double missingKwh = total(truth) - total(stated.metered());

        assertThat(missingKwh).isGreaterThan(0.01 * total(truth));
        assertThat(total(stated.delivered()) - total(stated.metered())).isCloseTo(missingKwh, withinPercentage(20));
    }

    private static double total(VirtualPool.Truth energy) {
        return energy.upKwh() + energy.downKwh();
    }

    private VirtualPool.Truth run(String keys) {
        Scenario scenario = Recipe.parse("{units: 200, pools: 1, " + keys + "}").generate();
        return new VirtualPool(scenario, scenario.pools().getFirst(), archive)
                .withoutCounters()
                .run();
    }

    private ArchiveFigures.Stated stated() throws IOException {
        return ArchiveFigures.stated(Chain.in(new SegmentFolder(archive.resolve("p01"))));
    }
}
