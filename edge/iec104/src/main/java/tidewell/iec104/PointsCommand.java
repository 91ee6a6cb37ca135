package tidewell.iec104;

import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.common.Subcommand;
import tidewell.common.TableWriter;
import tidewell.common.Words;
import tidewell.protocol.log.PoolSettings;
import tidewell.web.NodeOptions;

/** Exports the point list, for a control system to import. */
@Command(name = "iec104-points", description = "Prints the IEC 60870-5-104 point list of a running cluster, as CSV.")
public final class PointsCommand implements Subcommand, Runnable {
    record Pool(String pool, int commonAddress, boolean offtakePositive) {}

    record Listing(List<Pool> pools) {}

    @Spec
    private CommandSpec spec;

    @Mixin
    private NodeOptions node;

    @Option(
            names = "--table",
            paramLabel = "FILE",
            description = "Checks the nodes' point table, and prints what it gives.")
    private @Nullable Path table;

    @Override
    public void run() {
        try (var client = node.client()) {
            write(
                    table == null ? PointTable.STANDARD : PointTable.read(table),
                    client.get("/v1/pools", Listing.class).pools(),
                    spec.commandLine().getOut());
        }
    }

    static void write(PointTable points, List<Pool> listed, Writer out) {
        List<Plant.Pool> pools = listed.stream()
                .map(pool -> new Plant.Pool(
                        pool.commonAddress(),
                        PoolSettings.newBuilder()
                                .setName(pool.pool())
                                .setOfftakePositive(pool.offtakePositive())
                                .build()))
                .toList();
        Consumer<String> refuse = problem -> {
            throw new InputException(problem);
        };
        points.unknownPools(pools)
                .forEach(pool -> refuse.accept("the point table names the unknown pool " + pool + ". Correct it."));
        List<Outstation> stations = points.place(pools, refuse);
        var table = new TableWriter(out, PointTable.COLUMNS);
        stations.forEach(station -> station.bindings().forEach(binding -> write(table, station, binding)));
        table.flush();
    }

    private static void write(TableWriter table, Outstation station, Binding binding) {
        Point point = binding.point();
        boolean command = point.kind == Point.Kind.COMMAND;
        String sign =
                station.pool().sign() * binding.scale() < 0 ? " (positive is offtake)" : " (positive is injection)";
        table.text(station.pool().name())
                .whole(station.commonAddress())
                .whole(binding.address())
                .text(Words.of(point));
        table.text(command ? "control" : "monitor").whole(binding.coding().type).whole(binding.coding().timedType);
        table.text(binding.unit()).text(point.meaning + (command || point.kind == Point.Kind.SIGNED ? sign : ""));
        (binding.scale() == 1 && !binding.coding().normalised() ? table.empty() : table.number(binding.scale()))
                .text(command ? Boolean.toString(binding.hold()) : "")
                .endRow();
    }
}
