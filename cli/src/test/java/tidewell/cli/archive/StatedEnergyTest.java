package tidewell.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFolder;

class StatedEnergyTest {
    @Test
    void theStatementIsWithinHalfAPercentOfTheTrueEnergy(@TempDir Path archive) throws IOException {
        Scenario scenario = Recipe.named("calm")
                .with("units", 200)
                .with("pools", 1)
                .with("duration_s", 900)
                .generate();

        VirtualPool.Truth truth = new VirtualPool(scenario, scenario.pools().getFirst(), archive).run();

        VirtualPool.Truth stated = ArchiveFigures.stated(Chain.in(new SegmentFolder(archive.resolve("p01"))));
        assertThat(truth.upKwh()).isPositive();
        assertThat(stated.upKwh()).isCloseTo(truth.upKwh(), withinPercentage(0.5));
        assertThat(stated.downKwh()).isCloseTo(truth.downKwh(), withinPercentage(0.5));
    }
}
