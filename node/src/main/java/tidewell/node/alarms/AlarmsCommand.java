package tidewell.node.alarms;

import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.Subcommand;
import tidewell.node.oncall.Text;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;

/** {@code tidewell alarms}. */
@Command(name = "alarms", description = "Lists the cluster's recent alarms as incidents, and acknowledges them.")
public final class AlarmsCommand implements Subcommand {
    @Spec
    private CommandSpec spec;

    @Command(
            description =
                    "Lists the incidents that stand, and then the newest. `query alarms` has a pool's whole history.")
    int list(@Mixin NodeOptions node) {
        try (NodeClient client = node.client()) {
            var listing = client.get(IncidentRoutes.ROUTE, IncidentJson.Listing.class);
            if (listing.incidents().isEmpty() && listing.unknownPools().isEmpty()) {
                out().println("No pool has had an alarm.");
            }
            listing.incidents().forEach(this::print);
            return failed(listing.unknownPools(), "no replica answers, so their alarms are missing");
        }
    }

    @Command(description = "Says that you have seen an incident. That is sealed in the record of each of its pools.")
    int ack(
            @Mixin NodeOptions node,
            @Parameters(paramLabel = "ID", description = "That of the incident, or of any of its alarms.") String id,
            @Option(names = "--note", paramLabel = "TEXT", description = "What you know or have done, in one line.")
                    @Nullable
                    String note) {
        try (NodeClient client = node.client()) {
            var done = client.post(
                    IncidentRoutes.ROUTE + "/" + NodeClient.encode(id) + "/ack",
                    new IncidentJson.Wanted(note),
                    IncidentJson.Acknowledged.class);
            out().println("Incident " + done.id() + " is acknowledged in " + Text.list(done.pools()) + ".");
            return failed(done.failedPools(), "their logs did not confirm it. Running this again is safe");
        }
    }

    private void print(IncidentJson incident) {
        Instant end = incident.end();
        out().printf(
                        Locale.ROOT,
                        "%s  %s  %s%s%s  %s%n",
                        incident.id(),
                        end == null ? incident.severity().toUpperCase(Locale.ROOT) : incident.severity(),
                        incident.cause(),
                        incident.origin().isEmpty() ? "" : " (" + incident.origin() + ")",
                        incident.kw() == 0 ? "" : String.format(Locale.ROOT, ", up to %,.1f kW", incident.kw()),
                        end == null
                                ? "standing since " + time(incident.start())
                                : "from " + time(incident.start()) + " to " + time(end));
        out().println("    " + Text.list(incident.pools()) + ": " + incident.detail());
        for (IncidentJson.Given given : incident.acknowledgements()) {
            out().println("    acknowledged by " + given.by() + " at " + time(given.time())
                    + (given.note().isEmpty() ? "" : ": " + given.note()));
        }
        if (!incident.acknowledged()) {
            out().println(
                            incident.acknowledgements().isEmpty()
                                    ? "    not acknowledged"
                                    : "    not acknowledged since it became critical");
        }
    }

    /** Returns the exit status. */
    private int failed(List<String> pools, String why) {
        out().flush();
        if (pools.isEmpty()) {
            return 0;
        }
        spec.commandLine().getErr().println("FAILED for " + Text.list(pools) + ": " + why);
        spec.commandLine().getErr().flush();
        return 1;
    }

    private static Instant time(Instant exact) {
        return exact.truncatedTo(ChronoUnit.SECONDS);
    }

    private PrintWriter out() {
        return spec.commandLine().getOut();
    }
}
