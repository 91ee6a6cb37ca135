package tidewell.desk.fleet;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tidewell.catalog.edit.RestorePreview;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.UnitEdit;
import tidewell.common.FleetRow;
import tidewell.common.InputException;
import tidewell.common.Moments;
import tidewell.common.TableWriter;
import tidewell.common.TextFiles;
import tidewell.protocol.log.Unit;
import tidewell.protocol.saved.SavedFleet;
import tidewell.protocol.saved.SavedPool;
import tidewell.protocol.saved.SavedSlot;
import tidewell.web.NodeClient;
import tidewell.web.Response;
import tools.jackson.databind.JsonNode;

/** The picocli mixin of the tables that a restore applies on top of its backup. */
public final class TodaysTables {
    /** A file, read once, so that what is sent is what was checked. */
    public static final class Loaded {
        private final String source;
        private final String route;
        private final byte[] bytes;

        private Loaded(String source, String route, byte[] bytes) {
            this.source = source;
            this.route = route + "file=" + NodeClient.encode(source);
            this.bytes = bytes;
        }

        public boolean changesAnything(NodeClient client) {
            return !client.change(route + "&dry_run=true", Response.CSV, bytes, JsonNode.class)
                    .path("changes")
                    .isEmpty();
        }

        public void send(NodeClient client, Consumer<String> say) {
            client.change(route, Response.CSV, bytes, JsonNode.class)
                    .path("warnings")
                    .forEach(warning -> say.accept("warning: " + warning.asString()));
        }

        private void judge(RestorePreview preview, CatalogRequest.Builder request) {
            try {
                preview.apply(request);
            } catch (InputException refusal) {
                throw new InputException(source + " " + refusal.getMessage() + " Nothing was restored.", refusal);
            }
        }
    }

    @Option(names = "--pools", paramLabel = "FILE", description = "Today's pools, if any changed since the backup.")
    private @Nullable Path poolsFile;

    @Option(names = "--units", paramLabel = "FILE", description = "Today's units, if any changed since the backup.")
    private @Nullable Path unitsFile;

    @Option(
            names = "--ignore",
            split = ",",
            paramLabel = "COLUMN",
            description = "Columns of those that are to have no effect.")
    private List<String> ignored = new ArrayList<>();

    @Option(names = "--zone", description = "As for `units apply`.")
    private @Nullable String zone;

    // See the option of this name in Upload.
    @Option(names = "--odd-ratings", description = "As for `units apply`.")
    private boolean oddRatings;

    public boolean areGiven() {
        return poolsFile != null || unitsFile != null;
    }

    public Optional<Loaded> loadPools() {
        return load(poolsFile, "/v1/pools?");
    }

    public Optional<Loaded> loadUnits() {
        return load(
                unitsFile,
                "/v1/units?move=true&odd_ratings=" + oddRatings + "&"
                        + (zone == null ? "" : "zone=" + NodeClient.encode(zone) + "&"));
    }

    /** Throws what the cluster would refuse them with, once it had been given this fleet beside the one that it runs. */
    public void check(
            NodeClient client,
            SavedFleet running,
            SavedFleet restored,
            Optional<Loaded> pools,
            Optional<Loaded> units) {
        if (!areGiven()) {
            return;
        }
        long nodes = client.get("/v1/nodes", NodeJson.Listing.class).nodes().stream()
                .filter(node -> !List.of("draining", "leaving").contains(node.state()))
                .count();
        var preview = new RestorePreview((int) nodes, running);
        preview.apply(CatalogRequest.newBuilder().setRestore(restored));
        pools.ifPresent(table -> table.judge(
                preview,
                CatalogRequest.newBuilder().setPools(Sheets.pools(sheet(table)).setOverBackup(true))));
        units.ifPresent(table -> table.judge(
                preview,
                CatalogRequest.newBuilder()
                        .setUnits(Sheets.units(sheet(table), _ -> {})
                                .setOverBackup(true)
                                .setAllowMoves(true)
                                .setAllowOddRatings(oddRatings)
                                .setAskedUs(running.getSavedUs()))));
    }

    /** Suspends the fleet's active units that this table takes out of service, if there are any. Unlike the table, it gives out no slot. */
    public Optional<Loaded> suspensions(Loaded units, SavedFleet fleet) throws IOException {
        var unfit = new HashSet<String>();
        for (ByteString bytes : Sheets.units(sheet(units), _ -> {}).getEditsList()) {
            UnitEdit edit = UnitEdit.parseFrom(bytes);
            boolean moves = edit.hasMovingTo() && edit.getStanding() == Unit.Standing.RETIRED;
            if (edit.hasStanding() && edit.getStanding() != Unit.Standing.ACTIVE && !edit.getSuperseded() && !moves) {
                unfit.add(edit.getName());
            }
        }
        var text = new ByteArrayOutputStream();
        TableWriter table = TableWriter.to(text, "standing,unit");
        boolean any = false;
        for (SavedPool pool : fleet.getPoolsList()) {
            for (ByteString slot : pool.getSlotsList()) {
                Unit unit = SavedSlot.parseFrom(slot).getUnit();
                if (unit.getStanding() == Unit.Standing.ACTIVE && unfit.contains(unit.getName())) {
                    table.text("suspended").value(unit.getName()).endRow();
                    any = true;
                }
            }
        }
        table.flush();
        return any ? Optional.of(new Loaded(units.source, "/v1/units?", text.toByteArray())) : Optional.empty();
    }

    private Optional<Loaded> load(@Nullable Path file, String route) {
        String ignore = ignored.isEmpty() ? "" : "ignore=" + NodeClient.encode(String.join(",", ignored)) + "&";
        return Optional.ofNullable(file)
                .map(path -> new Loaded(
                        path.toString(),
                        route + "over_backup=true&" + ignore,
                        TextFiles.readAll(path, FleetRow.MAX_UPLOAD_BYTES)));
    }

    private Sheet sheet(Loaded table) {
        return new Sheet(
                table.source,
                TextFiles.utf8(new ByteArrayInputStream(table.bytes)),
                ignored,
                Optional.ofNullable(zone).map(Moments::zone));
    }
}
