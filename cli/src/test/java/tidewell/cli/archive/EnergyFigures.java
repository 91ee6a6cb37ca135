package tidewell.cli.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import tidewell.common.PoolRow;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFolder;

/**
 * Compares the stated energy of pools with the truth, in virtual time. The arguments are a folder, which keeps the runs
 * for the next time, and then recipes. The command is in journal/decisions/stated-energy.md.
 */
public final class EnergyFigures {
    private EnergyFigures() {}

    public static void main(String[] arguments) {
        Arrays.stream(arguments)
                .skip(1)
                .parallel()
                .map(keys -> compare(Path.of(arguments[0]), keys))
                .forEachOrdered(System.out::println);
    }

    private static String compare(Path root, String keys) {
        Path archive = root.resolve(Integer.toHexString(keys.hashCode()));
        Scenario scenario = Recipe.parse("{" + keys + "}").generate();
        var line = new StringBuilder(keys);
        try {
            for (PoolRow pool : scenario.pools()) {
                Path kept = archive.resolve(pool.name() + ".truth");
                if (!Files.exists(kept)) {
                    VirtualPool.Truth truth = new VirtualPool(scenario, pool, archive).run();
                    Files.write(kept, List.of("" + truth.upKwh(), "" + truth.downKwh()));
                }
                List<Double> kwh =
                        Files.readAllLines(kept).stream().map(Double::valueOf).toList();
                var truth = new VirtualPool.Truth(kwh.getFirst(), kwh.getLast());
                ArchiveFigures.Stated stated =
                        ArchiveFigures.stated(Chain.in(new SegmentFolder(archive.resolve(pool.name()))));
                line.append("%n  %s true %6.1f %6.1f kWh, metered %s, paid %s"
                        .formatted(
                                pool.name(),
                                truth.upKwh(),
                                truth.downKwh(),
                                error(stated.metered(), truth),
                                error(stated.delivered(), truth)));
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return line.toString();
    }

    private static String error(VirtualPool.Truth stated, VirtualPool.Truth truth) {
        return "%+6.2f%% %+6.2f%%"
                .formatted(100 * (stated.upKwh() / truth.upKwh() - 1), 100 * (stated.downKwh() / truth.downKwh() - 1));
    }
}
