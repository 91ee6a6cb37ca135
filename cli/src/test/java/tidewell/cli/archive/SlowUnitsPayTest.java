package tidewell.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Pools;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;
import tidewell.settlement.Document;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFolder;

@Tag("slow")
class SlowUnitsPayTest {
    @TempDir
    Path archive;

    /** The operator falls silent under load, so the last release lands after the pool has come to rest. */
    @ParameterizedTest
    @ValueSource(strings = {"sim_counter_ms: 0", "sim_counter_ms: 60000"})
    void theirEnergyIsWithinTheBoundsAndTheyKeepTheirCapacityShare(String counter) throws IOException {
        Scenario scenario = Recipe.parse("""
                        {pools: 1, units: 40, duration_s: 500, period_s: 4, activations: [{from_s: 0, to_s: 150, level: -0.5},
                          {from_s: 200, to_s: 500, level: 0.7}], columns: {reading_every_ms: 60000, command_delay_ms: 60000,
                          sim_command_delay_ms: 60000, sim_revert_ms: 300000, %s}}""".formatted(counter)).generate();
        var pool = scenario.pools().getFirst();
        VirtualPool.Truth truth = new VirtualPool(scenario, pool, archive)
                .lasting(640_000)
                .run(Pools.defaults(pool.name(), pool.soldWatts()).toBuilder()
                        .setPeriodMs(4_000)
                        .setDeadlineMs(300_000)
                        .build());
        Chain chain = Chain.in(new SegmentFolder(archive.resolve("p01")));

        assertThat(truth.upKwh()).isGreaterThan(5);
        ArchiveFigures.stated(chain).expectWithinBounds(truth, 0);
        assertThat(ArchiveFigures.sum(chain, Document.OWNERS, "unfollowed_kw_h"))
                .isLessThan(0.01 * ArchiveFigures.sum(chain, Document.OWNERS, "available_kw_h"));
    }

    /**
     * The pool releases a slow one at the first reading that shows it still. Of those read every 300 s, two get no load that
     * stands for long enough in time. The last are quick, and have the mark of {@link CapacityShareTest}.
     */
    @ParameterizedTest
    @CsvSource({"60000, 60000, 0.99", "300000, 60000, 0.8", "1000, 0, 0.8"})
    void thoseThatNeverFollowEarnNoCapacityShare(int readingMillis, int delayMillis, double least) throws IOException {
        Scenario scenario = scenario(readingMillis, delayMillis, """
                activations: [{from_s: 0, to_s: 880, level: 0.7}],
                events: [{at_s: 0, for_s: 900, do: ignore, units: {share: 1}}]""");

        assertThat(unfollowedShare(scenario, VirtualPool::doubtingEveryLoad)).isGreaterThan(least);
    }

    /** The pool tries them again with tiny loads, which their meters' noise can match. The fault ends within the last minute. */
    @Test
    void noiseIsNotTakenForFollowing() throws IOException {
        Scenario scenario = scenario(1_000, 0, """
                nameplate_ratio: 1, activations: [{from_s: 0, to_s: 880, level: 1}],
                events: [{at_s: 0, for_s: 900, do: ignore, units: {share: 1}}]""");

        assertThat(unfollowedShare(scenario, VirtualPool::doubtingEveryLoad)).isGreaterThan(14.0 / 15);
    }

    /** Some loads end or turn before a reading can show them. */
    @ParameterizedTest
    @CsvSource({"60000, 60000", "300000, 60000"})
    void soundOnesKeepAllOfTheirs(int readingMillis, int delayMillis) throws IOException {
        Scenario scenario = scenario(readingMillis, delayMillis, """
                activations: [{from_s: 0, to_s: 40, level: 0.7}, {from_s: 100, to_s: 230, level: -0.5},
                  {from_s: 230, to_s: 610, level: 0.7}, {from_s: 800, to_s: 880, level: -0.5}]""");

        assertThat(unfollowedShare(scenario, UnaryOperator.identity())).isZero();
    }

    /** The counters are as late as the readings. */
    private static Scenario scenario(int readingMillis, int delayMillis, String keys) {
        return Recipe.parse("""
                {pools: 1, units: 12, duration_s: 880, period_s: 4, %s, columns: {reading_every_ms: %d, sim_counter_ms: %<d,
                  command_delay_ms: %d, sim_command_delay_ms: %<d, sim_revert_ms: 300000}}""".formatted(keys, readingMillis, delayMillis)).generate();
    }

    private double unfollowedShare(Scenario scenario, UnaryOperator<VirtualPool> agents) throws IOException {
        var pool = scenario.pools().getFirst();
        var _ = agents.apply(new VirtualPool(scenario, pool, archive))
                .run(Pools.defaults(pool.name(), pool.soldWatts()).toBuilder()
                        .setPeriodMs(4_000)
                        .setDeadlineMs(300_000)
                        .build());
        Chain chain = Chain.in(new SegmentFolder(archive.resolve("p01")));
        return ArchiveFigures.sum(chain, Document.OWNERS, "unfollowed_kw_h")
                / ArchiveFigures.sum(chain, Document.OWNERS, "available_kw_h");
    }
}
