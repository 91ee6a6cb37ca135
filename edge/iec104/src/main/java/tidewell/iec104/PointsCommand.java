package tidewell.iec104;

import java.io.Writer;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import tidewell.input.Subcommand;
import tidewell.input.TableWriter;
import tidewell.input.Words;
import tidewell.web.NodeOptions;

/** Exports the point list, for a control system to import. */
@Command(name = "iec104-points", description = "Prints the IEC 60870-5-104 point list of a running cluster, as CSV.")
public final class PointsCommand implements Subcommand, Runnable {
    private static final List<String> COLUMNS = List.of(
            "pool", "common_address", "object_address", "name", "direction", "type", "timed_type", "unit", "meaning");

    record Pool(String pool, int commonAddress, boolean offtakePositive) {}

    record Listing(List<Pool> pools) {}

    @Spec
    private CommandSpec spec;

    @Mixin
    private NodeOptions node;

    @Override
    public void run() {
        try (var client = node.client()) {
            write(
                    client.get("/v1/pools", Listing.class).pools(),
                    spec.commandLine().getOut());
        }
    }

    static void write(List<Pool> pools, Writer out) {
        var table = new TableWriter(out, COLUMNS);
        for (var pool : pools) {
            for (var point : Point.values()) {
                table.text(pool.pool())
                        .whole(pool.commonAddress())
                        .whole(point.address)
                        .text(Words.of(point));
                switch (point.kind) {
                    case COMMAND -> table.text("control").whole(Asdu.SETPOINT).whole(Asdu.TIMED_SETPOINT);
                    case SIGNED, PLAIN ->
                        table.text("monitor").whole(Asdu.MEASUREMENT).whole(Asdu.TIMED_MEASUREMENT);
                    case STATUS ->
                        table.text("monitor").whole(Asdu.SINGLE_POINT).whole(Asdu.TIMED_SINGLE_POINT);
                }
                boolean signed = point.kind == Point.Kind.COMMAND || point.kind == Point.Kind.SIGNED;
                String sign = pool.offtakePositive() ? " (positive is offtake)" : " (positive is injection)";
                table.text(point.unit)
                        .text(point.meaning + (signed ? sign : ""))
                        .endRow();
            }
        }
        table.flush();
    }
}
