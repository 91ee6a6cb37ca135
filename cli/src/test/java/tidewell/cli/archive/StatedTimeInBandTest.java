package tidewell.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.common.PoolRow;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFolder;

/** A statement's time in band and shortfall, against what true power did. */
@Tag("slow")
class StatedTimeInBandTest {
    /** Of the requested time, in a pool of only 30 units. */
    private static final double WIDEST_SHARE = 0.5;

    /** Bounds so wide say little, so the figure itself is held to this share. */
    private static final double FURTHEST_SHARE = 0.04;

    @TempDir
    Path root;

    /** Power stays near the band's edge for long, and the rebuilt curve of so few units is off by half the band. */
    @Test
    void theTimeInBandOfRealHardwareLiesWithinItsBounds() throws IOException {
        for (int seed = 4; seed <= 12; seed++) {
            Run run = run(seed, root.resolve("seed" + seed));
            ArchiveFigures.Range inBand = ArchiveFigures.statedRange(run.chain, "in_band_s");

            assertThat(run.trueSeconds()).as("seed %d", seed).isBetween(inBand.low(), inBand.high());
            assertThat(inBand.width()).as("seed %d", seed).isLessThan(WIDEST_SHARE * run.stated("requested_s"));
            assertThat(run.offShare()).as("seed %d", seed).isLessThanOrEqualTo(FURTHEST_SHARE);
        }
    }

    /** The figure is then further off, as docs/figures.md says. */
    @Test
    void alsoWithEightUnits() throws IOException {
        var offShares = new DoubleSummaryStatistics();
        for (int seed = 4; seed <= 60; seed++) {
            Run run = run(seed, 8, root.resolve("seed" + seed));
            ArchiveFigures.Range inBand = ArchiveFigures.statedRange(run.chain, "in_band_s");

            assertThat(run.trueSeconds()).as("seed %d", seed).isBetween(inBand.low(), inBand.high());
            offShares.accept(run.offShare());
        }
        assertThat(offShares.getAverage()).isLessThan(0.03);
        assertThat(offShares.getMax()).isLessThan(0.3);
    }

    @Test
    void theEnergyThatLackedToTheCorridorIsTrue() throws IOException {
        for (int seed = 4; seed <= 12; seed++) {
            Run run = run(seed, root.resolve("seed" + seed));
            double requestedKwh = run.stated("requested_up_kwh") + run.stated("requested_down_kwh");

            double trueKwh = run.offWatts.stream()
                            .mapToDouble(watts -> Math.max(0, watts))
                            .sum()
                    / 10
                    / 3.6e6;
            ArchiveFigures.Range bounds = ArchiveFigures.statedRange(run.chain, "shortfall_kwh");

            assertThat(run.stated("shortfall_kwh"))
                    .as("seed %d, of %.2f kWh", seed, requestedKwh)
                    .isCloseTo(trueKwh, within(0.005 * requestedKwh));
            assertThat(trueKwh).as("seed %d", seed).isBetween(bounds.low(), bounds.high());
            assertThat(bounds.width()).as("seed %d", seed).isLessThan(0.03 * requestedKwh);
        }
    }

    /** @param offWatts how far true power was outside the corridor, in each tenth of a second. It is positive where it lacked */
    private record Run(Chain chain, List<Double> offWatts) {
        double trueSeconds() {
            return (double) offWatts.stream().filter(watts -> watts == 0).count() / 10;
        }

        double offShare() throws IOException {
            return Math.abs(stated("in_band_s") - trueSeconds()) / stated("requested_s");
        }

        double stated(String column) throws IOException {
            return ArchiveFigures.statedSum(chain, column);
        }
    }

    private static Run run(int seed, Path archive) throws IOException {
        return run(seed, 30, archive);
    }

    private static Run run(int seed, int units, Path archive) throws IOException {
        Scenario scenario = Recipe.parse(
                        "{pools: 1, seed: %d, units: %d, duration_s: 200, shape: sharp, hardware: real}"
                                .formatted(seed, units))
                .generate();
        PoolRow row = scenario.pools().getFirst();
        PoolSettings settings = Pools.defaults(row.name(), row.soldWatts());
        var targets = new TreeMap<Long, Long>();
        scenario.targets()
                .forEach(each -> targets.put(Math.round(each.atSeconds() * 1_000), Math.round(each.kw() * 1_000)));
        var pool = new VirtualPool(scenario, row, archive).offTheSecondBy(200);
        pool.run(settings);

        long endMillis = targets.lastKey() + settings.getKeepTargetMs();
        List<Double> offWatts = pool.wattsByMillis().subMap(targets.firstKey(), endMillis).entrySet().stream()
                .map(sample -> offWatts(sample.getValue(), lately(targets, sample.getKey(), settings), settings))
                .toList();
        return new Run(Chain.in(new SegmentFolder(archive.resolve(row.name()))), offWatts);
    }

    /** The targets that were in force at some time in the deadline before. */
    private static Collection<Long> lately(NavigableMap<Long, Long> targets, long atMillis, PoolSettings settings) {
        long oldestMillis = targets.floorKey(Math.max(targets.firstKey(), atMillis - settings.getDeadlineMs()));
        return targets.subMap(oldestMillis, true, atMillis, true).values();
    }

    private static double offWatts(double watts, Collection<Long> targets, PoolSettings settings) {
        var edges = targets.stream()
                .flatMapToDouble(target ->
                        DoubleStream.of(-1, 1).map(side -> (double) target + side * Pools.bandWatts(settings, target)))
                .summaryStatistics();
        double edgeWatts = Math.clamp(watts, edges.getMin(), edges.getMax());
        boolean lacks = edges.getMin() > 0 ? watts < edgeWatts : edges.getMax() < 0 && watts > edgeWatts;
        return (lacks ? 1 : -1) * Math.abs(edgeWatts - watts);
    }
}
