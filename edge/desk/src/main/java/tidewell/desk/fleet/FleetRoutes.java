package tidewell.desk.fleet;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.FleetCopy;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.FoundUnit;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.UnitQuery;
import tidewell.common.InputException;
import tidewell.protocol.saved.SavedFleet;
import tidewell.protocol.saved.SavedPool;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;

/** The whole fleet, out of the catalog for a backup and into it for a restore. */
final class FleetRoutes {
    private static final String BINARY = "application/octet-stream";
    private static final int MAX_FLEET_BYTES = 512 << 20;

    /** As it is read, parsed, sent to the leader and logged. */
    private static final int COPIES_OF_FLEET = 4;

    /** Throws unless the catalog did what was asked. */
    interface Asker {
        Outcome ask(CatalogRequest.Builder request) throws InterruptedException;
    }

    private final Catalog catalog;
    private final DeskTime time;
    private final Asker asker;

    FleetRoutes(Catalog catalog, DeskTime time, Asker asker) {
        this.catalog = catalog;
        this.time = time;
        this.asker = asker;
    }

    void mount(Router router) {
        router.get("/v1/fleet", Access.COPY, this::save).post("/v1/fleet", Access.ADMINISTER, this::restore);
    }

    private Response save(Request request) throws InterruptedException {
        request.reserveForAnswer(CatalogApi.bytesOfPage(catalog.directory().poolRows().stream()
                .mapToLong(PoolRow::getSlots)
                .sum()));
        SavedFleet fleet = FleetCopy.read(new FleetCopy.Source() {
                    @Override
                    public Directory current() throws InterruptedException {
                        asker.ask(CatalogRequest.newBuilder().setSurvey(true));
                        return catalog.directory();
                    }

                    @Override
                    public List<FoundUnit> units(String pool, int fromSlot) throws InterruptedException {
                        Outcome found = asker.ask(CatalogRequest.newBuilder()
                                .setListUnits(
                                        UnitQuery.newBuilder().setPool(pool).setFromSlot(fromSlot)));
                        request.reserve(2L * found.getSerializedSize());
                        return found.getUnitsList();
                    }
                })
                .orElseThrow(() -> HttpException.unavailable("the units keep changing. Try again."))
                .setSavedUs(time.micros())
                .build();
        return Response.stream(BINARY, fleet::writeTo);
    }

    private Response restore(Request request) throws IOException, InterruptedException {
        byte[] body = request.body(BINARY, MAX_FLEET_BYTES);
        request.reserve((long) COPIES_OF_FLEET * body.length);
        Outcome outcome = asker.ask(CatalogRequest.newBuilder().setRestore(parse(body)));
        return Response.json(Map.of("refused", outcome.getRefusedPoolsMap(), "warnings", outcome.getWarningsList()));
    }

    private static SavedFleet parse(byte[] body) {
        try {
            SavedFleet fleet = SavedFleet.parseFrom(body);
            for (SavedPool pool : fleet.getPoolsList()) {
                CatalogApi.checkLeap(pool.getSettings().getLeap());
            }
            return fleet;
        } catch (InvalidProtocolBufferException unreadable) {
            throw new InputException("this is not the fleet of a backup. Use `tidewell restore`.", unreadable);
        }
    }
}
