package tidewell.desk.fleet;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.Labels;
import tidewell.common.Moments;
import tidewell.common.Subcommand;
import tidewell.web.NodeOptions;

/** The desk's commands for what grid operators allow. */
@Command(name = "limits", description = "Lists, loads and withdraws limits on what the units of a grid area deliver.")
public final class LimitsCommand implements Subcommand {
    static final String ROUTE = "/v1/limits";
    static final String WITHDRAW_ROUTE = ROUTE + "/withdraw";

    @Spec
    private CommandSpec spec;

    @Command(description = "Lists the limits that have not ended.")
    void list(
            @Mixin NodeOptions node,
            // Gives a table to edit and apply again; there is no gain to measure. Off by default, since the plain
            // list is easier to read. Turn it on for a file or a script. No journal entry.
            @Option(names = "--csv", description = "Prints them as `limits apply` reads them.") boolean csv) {
        try (var client = node.client()) {
            List<List<String>> rows = client.get(ROUTE, LimitSheet.Listing.class).limits().stream()
                    .map(LimitSheet.Row::cells)
                    .toList();
            Columns.print(spec.commandLine().getOut(), LimitSheet.COLUMNS, rows, csv);
        }
    }

    @Command(
            description =
                    "Loads a CSV file of area, from, until, max_up_kw, max_down_kw and reference: all of its rows, or none. It exits with 1 if a limit is loaded too late to hold from its start.")
    int apply(
            @Mixin Upload upload,
            @Mixin Upload.TableFile file,
            @Option(names = "--zone", description = "For times without an offset, such as Europe/Berlin.") @Nullable
                    String zone) {
        return upload.file(ROUTE, file, zone, false).holdsFrom() == null ? 0 : 1;
    }

    @Command(description = "Lifts the limits of these areas, both ways.")
    void withdraw(
            @Mixin Upload upload,
            @Parameters(arity = "1..*", paramLabel = "AREA") List<String> areas,
            @Option(names = "--reference", paramLabel = "TEXT", description = "Only those with this reference.")
                    Optional<String> reference,
            @Option(
                            names = "--from",
                            paramLabel = "TIME",
                            description = "Such as 2027-03-28T14:15+02:00. Default: now.")
                    Optional<String> from,
            @Option(names = "--until", paramLabel = "TIME", description = "Default: for good.") Optional<String> until,
            @Option(names = "--zone", description = "For a time without an offset, such as Europe/Berlin.")
                    Optional<String> zone) {
        var values = new LinkedHashMap<String, String>();
        reference.ifPresent(text -> values.put(LimitSheet.REFERENCE, text));
        from.ifPresent(time -> values.put(
                "from", Moments.of("--from", time, zone.map(Moments::zone)).toString()));
        until.ifPresent(time -> values.put(
                "until", Moments.endOf("--until", time, zone.map(Moments::zone)).toString()));
        upload.rows(WITHDRAW_ROUTE, Labels.AREA, areas, values, false);
    }
}
