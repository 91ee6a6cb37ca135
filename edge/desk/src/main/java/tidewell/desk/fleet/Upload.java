package tidewell.desk.fleet;

import java.io.ByteArrayInputStream;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.FleetRow;
import tidewell.common.InputException;
import tidewell.common.Moments;
import tidewell.common.Names;
import tidewell.common.Numbers;
import tidewell.common.TableWriter;
import tidewell.common.TextFiles;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;
import tidewell.web.Response;

/** The picocli mixin of the commands that change pools or units. All of them send a table. */
final class Upload {
    static final String TYPED = "arguments";

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Mixin
    NodeOptions node;

    // Shows a table's mistakes before they take effect, in 3.7 s for 500,000 units. Off by default, since a table is
    // given in order to apply it. Turn it on first for a large or unfamiliar table. See journal/decisions/catalog.md.
    @Option(names = "--dry-run", description = "Says what would change, and changes nothing.")
    private boolean dryRun;

    // Admits a battery that would last under 60 s or over 200 hours. The gain was not measured. Off by default, since
    // such ratings are nearly always a thousandfold off. Turn it on once the data sheet bears them out. See
    // journal/decisions/fleet-tables.md.
    @Option(names = "--odd-ratings", description = "Takes units' ratings that look as if they were in the wrong unit.")
    private boolean oddRatings;

    /** The picocli mixin of the commands that send a file. */
    static final class TableFile {
        @Parameters(paramLabel = "FILE")
        private Path path;

        @Option(
                names = "--ignore",
                split = ",",
                paramLabel = "COLUMN",
                description = "Columns that are to have no effect. Any other that is not read is refused.")
        private List<String> ignored = new ArrayList<>();

        private byte @Nullable [] bytes;

        /** It is read once, since it may be a pipe. */
        private byte[] bytes() {
            if (bytes == null) {
                bytes = TextFiles.readAll(path, FleetRow.MAX_UPLOAD_BYTES);
            }
            return bytes;
        }

        Sheet sheet(@Nullable String zone) {
            return new Sheet(
                    path.toString(),
                    TextFiles.utf8(new ByteArrayInputStream(bytes())),
                    ignored,
                    Optional.ofNullable(zone).map(Moments::zone));
        }
    }

    Changes file(String route, TableFile file, @Nullable String zone, boolean move) {
        String query = (file.ignored.isEmpty() ? "" : "&ignore=" + NodeClient.encode(String.join(",", file.ignored)))
                + (zone == null ? "" : "&zone=" + NodeClient.encode(zone));
        return send(route, query, file.path.toString(), file.bytes(), move);
    }

    /**
     * A row for each name under the column {@code key}, all with the same values. The name comes last, so that
     * no value is taken for one that a decimal comma pushed to the end of the row.
     */
    void rows(String route, String key, List<String> names, Map<String, String> values, boolean move) {
        var text = new StringWriter();
        var table = new TableWriter(
                text, Stream.concat(values.keySet().stream(), Stream.of(key)).toList());
        for (String name : names) {
            Stream.concat(values.values().stream(), Stream.of(name)).forEach(cell -> write(table, cell));
            table.endRow();
        }
        table.flush();
        try {
            send(route, "", TYPED, text.toString().getBytes(StandardCharsets.UTF_8), move);
        } catch (InputException refusal) {
            // A line of a table that the user never saw would only confuse.
            throw new InputException(
                    String.valueOf(refusal.getMessage()).replaceFirst("^" + TYPED + " line \\d+(: |, column )", ""),
                    refusal);
        }
    }

    private static void write(TableWriter table, String cell) {
        if (!Numbers.isNegative(cell)) {
            Names.problem(cell).ifPresent(problem -> {
                throw new InputException(problem);
            });
        }
        table.value(cell);
    }

    static Map<String, String> only(List<String> known, Map<String, String> values) {
        for (String key : values.keySet()) {
            if (!known.contains(key)) {
                throw new InputException(
                        TextFiles.quote(key) + " is not known. Use one of: " + String.join(", ", known) + ".");
            }
        }
        return values;
    }

    private Changes send(String route, String query, String source, byte[] table, boolean move) {
        String path = "%s?dry_run=%b&move=%b&file=%s%s".formatted(route, dryRun, move, NodeClient.encode(source), query)
                + (oddRatings ? "&odd_ratings=true" : "");
        try (var client = node.client()) {
            if (route.equals(PoolsCommand.ROUTE) && !dryRun) {
                long rows = IntStream.range(0, table.length)
                        .filter(at -> table[at] == '\n')
                        .count();
                client.waitForLogs(rows, spec.commandLine().getErr()::println);
            }
            Changes changes = client.change(path, Response.CSV, table, Changes.class);
            changes.print(spec.commandLine().getOut());
            return changes;
        }
    }
}
