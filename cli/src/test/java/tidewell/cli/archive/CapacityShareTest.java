package tidewell.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;
import tidewell.settlement.Document;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFolder;

/** How much of a pool's availability earns no share, in a quarter-hour of 60 real units. */
@Tag("slow")
class CapacityShareTest {
    @TempDir
    Path archive;

    /** Many of them sleep, rest before they reverse, have a minimum power, or are hardly ever asked. */
    @ParameterizedTest
    @ValueSource(strings = {"shape: sharp", "shape: smooth"})
    void soundUnitsKeepTheirs(String keys) throws IOException {
        assertThat(unfollowedShare(keys)).isLessThan(0.01);
    }

    @ParameterizedTest
    @ValueSource(strings = {"do: ignore", "do: silence, direction: down"})
    void thoseThatNeverFollowEarnNone(String fault) throws IOException {
        assertThat(unfollowedShare("events: [{at_s: 0, for_s: 900, " + fault + ", units: {share: 1}}]"))
                .isGreaterThan(0.8);
    }

    private double unfollowedShare(String keys) throws IOException {
        Scenario scenario = Recipe.parse(
                        "{pools: 1, units: 60, hardware: real, seed: 3, duration_s: 900, " + keys + "}")
                .generate();
        var _ = new VirtualPool(scenario, scenario.pools().getFirst(), archive).run();
        Chain chain = Chain.in(new SegmentFolder(archive.resolve("p01")));
        return ArchiveFigures.sum(chain, Document.OWNERS, "unfollowed_kw_h")
                / ArchiveFigures.sum(chain, Document.OWNERS, "available_kw_h");
    }
}
