package tidewell.desk.fleet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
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
import tidewell.common.Labels;
import tidewell.common.Subcommand;
import tidewell.common.TableWriter;
import tidewell.web.LabelOptions;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;

/** The fleet desk's commands for units. */
@Command(name = "units", description = "Enrols, changes, moves, suspends and retires units while dispatch runs.")
public final class UnitsCommand implements Subcommand {
    private static final String ROUTE = "/v1/units";
    private static final String KEYS =
            "pool, maker, link (cloud or direct), discharge_kw, charge_kw, capacity_kwh, owner, owner_from, meter_lag_ms, meter_error_pct, command_gap_ms, revert_ms, command_delay_ms, reading_every_ms, writes_per_day, connection_id, group, area and tag_NAME.";

    @Spec
    private CommandSpec spec;

    @Command(
            description =
                    "Enrols and changes the units of a CSV file: all of them, or none. Units not in it are left alone.")
    void apply(
            @Mixin Upload upload,
            @Mixin Upload.TableFile file,
            @Option(names = "--zone", description = "For an owner_from without an offset, such as Europe/Berlin.")
                    @Nullable
                    String zone,
            // Changes many units' pools with one table. The gain was not measured. Off by default, since a mistyped
            // pool would take a unit from the pool that counts on it. Turn it on when the move is meant. See
            // journal/bugs/M5-journal-knows-its-pool.md for what a move does to records.
            @Option(names = "--move", description = "Moves units that are listed under another pool than their own.")
                    boolean move) {
        upload.file(ROUTE, file, zone, move);
    }

    @Command(description = "Enrols one unit, or a retired one again.")
    void enrol(
            @Mixin Upload upload,
            @Parameters(index = "0", paramLabel = "UNIT") String unit,
            @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY=VALUE", description = KEYS)
                    Map<String, String> values) {
        var row = new LinkedHashMap<>(values);
        row.putIfAbsent("standing", "active");
        edit(upload, List.of(unit), row);
    }

    @Command(description = "Changes a unit's nameplate, maker, link, owner or labels.")
    void change(
            @Mixin Upload upload,
            @Parameters(index = "0", paramLabel = "UNIT") String unit,
            @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY=VALUE", description = KEYS)
                    Map<String, String> values) {
        edit(upload, List.of(unit), values);
    }

    @Command(description = "Retires units now, and enrols them in another pool once their old commands have run out.")
    void move(
            @Mixin Upload upload,
            @Parameters(arity = "1..*", paramLabel = "UNIT") List<String> units,
            @Option(names = "--to", required = true, paramLabel = "POOL", description = "The new pool.") String pool) {
        upload.rows(ROUTE, "unit", units, Map.of("pool", pool), true);
    }

    @Command(description = "Gives units no load until they are resumed.")
    void suspend(@Mixin Upload upload, @Parameters(arity = "1..*", paramLabel = "UNIT") List<String> units) {
        edit(upload, units, Map.of("standing", "suspended"));
    }

    @Command(description = "Lets suspended units be given load again.")
    void resume(@Mixin Upload upload, @Parameters(arity = "1..*", paramLabel = "UNIT") List<String> units) {
        edit(upload, units, Map.of("standing", "active"));
    }

    @Command(description = "Takes units out of service. Their record stays.")
    void retire(@Mixin Upload upload, @Parameters(arity = "1..*", paramLabel = "UNIT") List<String> units) {
        edit(upload, units, Map.of("standing", "retired"));
    }

    @Command(description = "Shows a unit, and any slots that it has had before.")
    void show(@Mixin NodeOptions node, @Parameters(paramLabel = "UNIT") String unit) {
        try (var client = node.client()) {
            var slots = client.get(ROUTE + "/" + NodeClient.encode(unit), UnitJson.Listing.class)
                    .units();
            List<String> labels = slots.stream()
                    .flatMap(slot -> slot.allLabels().keySet().stream())
                    .distinct()
                    .sorted()
                    .toList();
            Columns.print(
                    spec.commandLine().getOut(),
                    Stream.concat(UnitJson.columnsWith(labels).stream(), Stream.of("owner_since"))
                            .toList(),
                    slots.stream()
                            .map(slot -> Stream.concat(
                                            slot.cellsWith(labels).stream(),
                                            Stream.of(slot.pending() ? "pending" : Columns.text(slot.ownerSince())))
                                    .toList())
                            .toList());
        }
    }

    @Command(description = "Prints the slots of these pools, or of all, as CSV that `units apply` reads.")
    void list(
            @Mixin NodeOptions node,
            @Mixin LabelOptions only,
            @Parameters(paramLabel = "POOL") @Nullable List<String> pools) {
        var pending = new ArrayList<String>();
        try (var client = node.client()) {
            List<String> labels =
                    client.get("/v1/labels", UnitJson.LabelColumns.class).columns();
            var table = new TableWriter(spec.commandLine().getOut(), UnitJson.columnsWith(labels));
            Slots.forEach(
                    client, pools == null ? PoolsCommand.Listing.from(client).names() : pools, only.wanted(), slot -> {
                        if (!labels.containsAll(slot.allLabels().keySet())) {
                            throw new InputException(
                                    "units got a new tag or label while they were listed. List them again.");
                        }
                        slot.cellsWith(labels).forEach(table::text);
                        table.endRow();
                        if (slot.pending()) {
                            pending.add(slot.unit());
                        }
                    });
            table.flush();
        }
        if (!pending.isEmpty()) {
            spec.commandLine()
                    .getErr()
                    .printf(
                            "pending: %d changes of owner count only once their pools take them, such as that of %s%n",
                            pending.size(), pending.getFirst());
        }
    }

    private static void edit(Upload upload, List<String> units, Map<String, String> values) {
        List<String> known = Stream.concat(
                        UnitJson.EDITABLE.stream(), values.keySet().stream().filter(Labels::isColumn))
                .distinct()
                .toList();
        upload.rows(ROUTE, "unit", units, Upload.only(known, values), false);
    }
}
