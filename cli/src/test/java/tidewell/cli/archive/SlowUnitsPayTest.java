package tidewell.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Pools;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;
import tidewell.settlement.Document;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFolder;

/** The operator falls silent under load, so the last release lands after the pool has come to rest. */
@Tag("slow")
class SlowUnitsPayTest {
    @TempDir
    Path archive;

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
}
