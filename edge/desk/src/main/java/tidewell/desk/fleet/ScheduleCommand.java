package tidewell.desk.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.common.Subcommand;
import tidewell.web.NodeOptions;
import tidewell.web.Response;

/** The trading desk's commands. */
@Command(name = "schedule", description = "Lists, loads and proposes awards and energy trades, by quarter-hour.")
public final class ScheduleCommand implements Subcommand {
    static final String ROUTE = "/v1/schedule";

    @Spec
    private CommandSpec spec;

    @Command(description = "Lists what is sold from now on.")
    void list(
            @Mixin NodeOptions node,
            // Gives a table to edit and apply again; there is no gain to measure. Off by default, since the plain
            // list is easier to read. Turn it on for a file or a script. No journal entry.
            @Option(names = "--csv", description = "Prints it as `schedule apply` reads it.") boolean csv) {
        try (var client = node.client()) {
            var listed = client.get(ROUTE, ScheduleSheet.Listing.class).schedule();
            boolean energy = listed.stream().anyMatch(row -> row.scheduledKw() != null);
            var columns = ScheduleSheet.COLUMNS.subList(0, ScheduleSheet.COLUMNS.size() - (energy ? 0 : 1));
            List<List<String>> rows = listed.stream()
                    .map(row -> row.cells().subList(0, columns.size()))
                    .toList();
            Columns.print(spec.commandLine().getOut(), columns, rows, csv);
        }
    }

    @Command(description = "Loads a CSV file while dispatch runs: all of its rows, or none.")
    void apply(
            @Mixin Upload upload,
            @Mixin Upload.TableFile file,
            @Option(names = "--zone", description = "For times without an offset, such as Europe/Berlin.") @Nullable
                    String zone) {
        upload.file(ROUTE, file, zone, false);
        PrintWriter out = spec.commandLine().getOut();
        Sheet sheet = file.sheet(zone);
        // After the load, which must not wait for weeks of history, nor fail with it.
        try (var client = upload.node.client().givingUpOnce()) {
            var check = new OfferCheck(Instant.now(), sheet.zone().orElse(ZoneOffset.UTC));
            check.compared(ScheduleSheet.read(sheet).getEditsList(), client).forEach(out::println);
        } catch (InputException problem) {
            out.println("warning: the awards were not compared with the offers: " + problem.getMessage());
        }
        out.flush();
    }

    @Command(
            description =
                    "Prints the energy that each pool should trade next to stay charged, as `schedule apply` reads it.")
    void propose(
            @Mixin NodeOptions node,
            @Option(
                            names = "--notice",
                            paramLabel = "MINUTES",
                            defaultValue = "" + Proposals.DEFAULT_NOTICE_MINUTES,
                            description = "The time that a trade takes. Default: ${DEFAULT-VALUE}.")
                    int noticeMinutes,
            // Keeps a pool's charge in range with no step by hand: taking every proposal raised a day of RegA from
            // 49% delivered to over 99.9%. Off by default, since the pool then delivers energy whether or not anyone
            // bought it. Turn it on only where all that it prints is then traded. See
            // journal/decisions/energy-schedule.md.
            @Option(
                            names = "--accept",
                            description = "Also loads it. The pools will then deliver it, so it must be traded.")
                    boolean accept) {
        try (var client = node.client()) {
            Proposals proposals = client.get(Proposals.ROUTE + "?notice_minutes=" + noticeMinutes, Proposals.class);
            PrintWriter remarks = spec.commandLine().getErr();
            proposals
                    .unknown()
                    .forEach(
                            pool -> remarks.println(
                                    "No proposal for " + pool
                                            + ": it is stopped or on manual, it has no coordinator, or most of its units are not answering."));
            if (accept && !proposals.schedule().isEmpty()) {
                client.change(
                                ROUTE + "?file=proposal",
                                Response.CSV,
                                proposals.csv().getBytes(UTF_8),
                                Changes.class)
                        .print(remarks);
            }
            spec.commandLine().getOut().print(proposals.csv());
            spec.commandLine().getOut().flush();
        }
    }
}
