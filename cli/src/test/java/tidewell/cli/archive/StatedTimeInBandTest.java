package tidewell.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.input.PoolRow;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.testkit.ExpectedToFail;

/** A statement's {@code in_band_s} is within 2% of the requested time of what true power did. */
class StatedTimeInBandTest {
    @TempDir
    Path root;

    /** Power stays near the band's edge for long, and the rebuilt curve of so few units is off by half the band. */
    @Test
    @ExpectedToFail("M7b")
    void theTimeInBandOfRealHardwareIsTrue() throws IOException {
        for (int seed = 4; seed <= 12; seed++) {
            expectTrue(seed, root.resolve("seed" + seed));
        }
    }

    private static void expectTrue(int seed, Path archive) throws IOException {
        Scenario scenario = Recipe.parse(
                        "{pools: 1, seed: %d, units: 30, duration_s: 200, shape: sharp, hardware: real}"
                                .formatted(seed))
                .generate();
        PoolRow row = scenario.pools().getFirst();
        PoolSettings settings = Pools.defaults(row.name(), row.soldWatts());
        var targets = new TreeMap<Long, Long>();
        scenario.targets()
                .forEach(each -> targets.put(Math.round(each.atSeconds() * 1_000), Math.round(each.kw() * 1_000)));
        var pool = new VirtualPool(scenario, row, archive).offTheSecondBy(200);
        pool.run(settings);

        long endMillis = targets.lastKey() + settings.getKeepTargetMs();
        double trueSeconds = (double) pool.wattsByMillis().subMap(targets.firstKey(), endMillis).entrySet().stream()
                        .filter(sample ->
                                isInCorridor(sample.getValue(), lately(targets, sample.getKey(), settings), settings))
                        .count()
                / 10;
        Chain chain = Chain.in(new SegmentFolder(archive.resolve(row.name())));
        double requestedSeconds = ArchiveFigures.statedSum(chain, "requested_s");

        assertThat(ArchiveFigures.statedSum(chain, "in_band_s"))
                .as("seconds in band, of %.0f", requestedSeconds)
                .isCloseTo(trueSeconds, within(0.02 * requestedSeconds));
    }

    /** The targets that were in force at some time in the deadline before. */
    private static Collection<Long> lately(NavigableMap<Long, Long> targets, long atMillis, PoolSettings settings) {
        long oldestMillis = targets.floorKey(Math.max(targets.firstKey(), atMillis - settings.getDeadlineMs()));
        return targets.subMap(oldestMillis, true, atMillis, true).values();
    }

    private static boolean isInCorridor(double watts, Collection<Long> targets, PoolSettings settings) {
        return targets.stream().anyMatch(target -> watts >= (double) target - Pools.bandWatts(settings, target))
                && targets.stream().anyMatch(target -> watts <= (double) target + Pools.bandWatts(settings, target));
    }
}
