package tidewell.catalog.desk;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.input.Subcommand;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;

/** The trading desk's commands. */
@Command(name = "schedule", description = "Lists and loads what pools have sold, by quarter-hour.")
public final class ScheduleCommand implements Subcommand {
    private static final String ROUTE = "/v1/schedule";

    @Spec
    private CommandSpec spec;

    @Command(description = "Lists what is sold from now on.")
    void list(
            @Mixin NodeOptions node,
            @Option(names = "--csv", description = "Prints it as `schedule apply` reads it.") boolean csv) {
        try (var client = node.client()) {
            List<List<String>> rows = client.get(ROUTE, ScheduleSheet.Listing.class).schedule().stream()
                    .map(row -> row.cells().stream().map(Columns::text).toList())
                    .toList();
            if (csv) {
                Columns.printCsv(spec.commandLine().getOut(), ScheduleSheet.COLUMNS, rows);
            } else {
                Columns.print(spec.commandLine().getOut(), ScheduleSheet.COLUMNS, rows);
            }
        }
    }

    @Command(description = "Loads a CSV file while dispatch runs: all of its rows, or none.")
    void apply(
            @Mixin Upload upload,
            @Parameters(paramLabel = "FILE") Path file,
            @Option(names = "--zone", description = "For times without an offset, such as Europe/Berlin.") @Nullable
                    String zone) {
        upload.file(zone == null ? ROUTE : ROUTE + "?zone=" + NodeClient.encode(zone), file, false);
    }
}
