package tidewell.desk.fleet;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.common.Subcommand;
import tidewell.common.TextFiles;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;

/** The fleet desk's commands for pools. */
@Command(name = "pools", description = "Lists, creates and changes pools, and stops or steers them by hand.")
public final class PoolsCommand implements Subcommand {
    static final String ROUTE = "/v1/pools";
    private static final String REASON = "Why, for the record. The grid operator can read it.";
    private static final String KEYS =
            "Any of sold_kw, period_ms, deadline_ms, band_pct, band_floor_pct, offtake_positive, "
                    + "limit_to_award, keep_target_ms, ramp_down_ms, schedule_ramp_ms, fence_ms, unfenced_kw, priority, baseline_lead_s, replicas, common_address, shards and expected_units. "
                    + "market=de-afrr, be-afrr or pjm sets the period, deadline and band that are not given.";

    record Listing(List<Map<String, Object>> pools) {
        static Listing from(NodeClient client) {
            return client.get(ROUTE, Listing.class);
        }

        List<String> names() {
            return pools.stream().map(pool -> Columns.text(pool.get("pool"))).toList();
        }

        List<List<String>> rows(List<String> columns) {
            return pools.stream()
                    .map(pool ->
                            columns.stream().map(pool::get).map(Columns::text).toList())
                    .toList();
        }
    }

    @Spec
    private CommandSpec spec;

    @Command(description = "Lists the pools, and the nodes that they live on.")
    void list(
            @Mixin NodeOptions node,
            // Gives a table to edit and apply again; there is no gain to measure. Off by default, since the plain
            // list is easier to read. Turn it on for a file or a script. No journal entry.
            @Option(names = "--csv", description = "Prints every setting, as `pools apply` reads them.") boolean csv) {
        var listing = listing(node);
        var out = spec.commandLine().getOut();
        if (csv) {
            var columns = Stream.concat(Stream.of("pool"), Sheets.POOL_COLUMNS.stream())
                    .toList();
            Columns.printCsv(out, columns, listing.rows(columns));
        } else {
            var columns = List.of(
                    "pool",
                    "sold_kw",
                    "units",
                    "direct_units",
                    "moving_units",
                    "period_ms",
                    "deadline_ms",
                    "nodes",
                    "pending");
            Columns.print(out, columns, listing.rows(columns));
        }
    }

    @Command(description = "Creates a pool. It needs sold_kw.")
    void create(
            @Mixin Upload upload,
            @Parameters(index = "0", paramLabel = "POOL") String pool,
            @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY=VALUE", description = KEYS)
                    Map<String, String> settings) {
        if (listing(upload.node).names().contains(pool)) {
            throw new InputException("pool " + pool + " exists. Change it with `tidewell pools set`.");
        }
        upload.rows(ROUTE, "pool", List.of(pool), Upload.only(Sheets.POOL_KEYS, settings), false);
    }

    @Command(description = "Changes a pool's settings while it runs.")
    void set(
            @Mixin Upload upload,
            @Parameters(index = "0", paramLabel = "POOL") String pool,
            @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY=VALUE", description = KEYS)
                    Map<String, String> settings) {
        if (!listing(upload.node).names().contains(pool)) {
            throw new InputException("there is no pool " + TextFiles.quote(pool) + ". See `tidewell pools list`.");
        }
        upload.rows(ROUTE, "pool", List.of(pool), Upload.only(Sheets.POOL_KEYS, settings), false);
    }

    @Command(description = "Creates and changes the pools of a CSV file: all of them, or none.")
    void apply(@Mixin Upload upload, @Mixin Upload.TableFile file) {
        upload.file(ROUTE, file, null, false);
    }

    @Command(
            description =
                    "Takes a pool to zero at once, its energy schedule too, and refuses its operator's targets until it is resumed.")
    int stop(
            @Mixin OrderDesk desk,
            // Stops the whole fleet; there is no gain to measure. Off by default, since a forgotten name must not do
            // that.
            // Turn it on in an emergency that concerns every pool. See journal/decisions/team-roles.md.
            @Option(names = "--all", description = "Every pool, in place of one.") boolean all,
            @Option(names = "--reason", paramLabel = "TEXT", description = REASON) @Nullable String reason)
            throws IOException {
        if (all) {
            return desk.giveToAll(pools -> pools.stop(reason));
        }
        desk.give(last -> new OrderJson.Wanted("stop", last, null, null, reason));
        return 0;
    }

    @Command(
            description =
                    "Holds a target in place of the operator's, on top of the energy schedule, and then gives the pool back.")
    void manual(
            @Mixin OrderDesk desk,
            @Option(
                            names = "--kw",
                            paramLabel = "POWER",
                            required = true,
                            description = "Positive for discharge, whatever the operator's sign.")
                    double kw,
            @Option(
                            names = "--until",
                            paramLabel = "TIME",
                            required = true,
                            description = "A time such as 2027-03-28T14:15+02:00, or how long, such as 15m or 1h30m.")
                    String until,
            @Option(
                            names = "--zone",
                            paramLabel = "ZONE",
                            description = "For a time without an offset, such as Europe/Berlin.")
                    @Nullable
                    String zone,
            @Option(names = "--reason", paramLabel = "TEXT", required = true, description = REASON) String reason) {
        String end = OrderDesk.until(until, zone).toString();
        desk.give(last -> new OrderJson.Wanted("manual", last, kw, end, reason));
    }

    @Command(description = "Gives a pool that is stopped or on manual back to its operator.")
    int resume(
            @Mixin OrderDesk desk,
            // As for a stop.
            @Option(names = "--all", description = "Every pool that `stop --all` has stopped, in place of one.")
                    boolean all,
            @Option(names = "--reason", paramLabel = "TEXT", description = REASON) @Nullable String reason)
            throws IOException {
        if (all) {
            return desk.giveToAll(pools -> pools.resume(reason));
        }
        desk.give(last -> new OrderJson.Wanted("resume", last, null, null, reason));
        return 0;
    }

    @Command(description = "Shows whether a pool is stopped or on manual, and who ordered that.")
    void order(@Mixin OrderDesk desk) {
        desk.show();
    }

    private static Listing listing(NodeOptions node) {
        try (var client = node.client()) {
            return Listing.from(client);
        }
    }
}
