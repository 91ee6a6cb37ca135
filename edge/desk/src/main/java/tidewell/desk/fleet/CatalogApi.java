package tidewell.desk.fleet;

import static tidewell.common.Address.MAX_PORT;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.Lineups;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.directory.PoolSetting;
import tidewell.catalog.edit.RequestHandler;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.LimitEdits;
import tidewell.catalog.wire.NodeEdits;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.NodeRow.State;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.ScheduleEdit;
import tidewell.catalog.wire.SettingChange;
import tidewell.catalog.wire.UnitQuery;
import tidewell.common.FleetRow;
import tidewell.common.InputException;
import tidewell.common.Labels;
import tidewell.common.Moments;
import tidewell.common.TextFiles;
import tidewell.protocol.Clock;
import tidewell.protocol.Stamp;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;

/** The catalog's HTTP routes. Every change is all or nothing, may be repeated, and takes {@code ?dry_run=true}. */
public final class CatalogApi {
    private static final int MAX_POOLS_BYTES = 4 << 20;

    /** Each keeps a core busy while it is read. */
    private static final int MAX_UPLOADS = 8;

    /** The heap that a row costs until the catalog has judged and logged it: so much, and so many copies of its edit. */
    private static final int HEAP_BYTES_PER_ROW = 500;

    /** As a message, as an object and twice as JSON, with long names. */
    private static final long HEAP_BYTES_PER_LISTED_UNIT = 2 << 10;

    private static final int COPIES_OF_ROW = 5;

    /** Half of the epochs that a stamp can hold. */
    private static final long MAX_LEAP = Stamp.epoch(Long.MAX_VALUE) / 2;

    private static final long MAX_WAIT_SECONDS = 110;
    private static final List<String> DRY_RUN = List.of("dry_run");
    private static final Pattern HOST =
            Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,252}|[0-9A-Fa-f]*:[0-9A-Fa-f]*:[0-9A-Fa-f:.]{1,40}");
    private static final Map<String, State> ACTIONS =
            Map.of("drain", State.DRAINING, "remove", State.LEAVING, "rest", State.RESTING, "resume", State.ACTIVE);

    private final Catalog catalog;
    private final DeskTime time;
    private final Tickets tickets;
    private final Supplier<Offers> offers;
    private final Semaphore uploads = new Semaphore(MAX_UPLOADS);

    private CatalogApi(Catalog catalog, Tickets tickets, DeskTime time, Supplier<Offers> offers) {
        this.offers = offers;
        this.time = time;
        this.catalog = catalog;
        this.tickets = tickets;
    }

    /** Orders and targets are in each pool's own log, and not in the catalog. */
    public interface Duties {
        record Duty(boolean stopped, boolean askedForPower) {}

        Duty of(String pool, long sinceMicros) throws IOException, InterruptedException;
    }

    public static void mount(
            Router router,
            Catalog catalog,
            Clock clock,
            LongUnaryOperator unseenMillis,
            DeskTime time,
            Duties duties,
            Supplier<Offers> offers) {
        var api = new CatalogApi(catalog, new Tickets(clock, unseenMillis), time, offers);
        router.get("/v1/pools", Access.READ_FILTERED, List.of("stale"), api::listPools)
                .post("/v1/pools", Access.EDIT_FLEET, tableKeys("leap", "over_backup"), api::editPools)
                .get("/v1/schedule", Access.READ_FILTERED, List.of("stale"), api::listSchedule)
                .post("/v1/schedule", Access.EDIT_FLEET, tableKeys("zone"), api::editSchedule)
                .get(LimitsCommand.ROUTE, Access.READ_FILTERED, List.of("stale"), api::listLimits)
                .post(
                        LimitsCommand.ROUTE,
                        Access.EDIT_FLEET,
                        tableKeys("zone"),
                        request -> api.editLimits(request, LimitSheet::read))
                .post(
                        LimitsCommand.WITHDRAW_ROUTE,
                        Access.EDIT_FLEET,
                        tableKeys("zone"),
                        request -> api.editLimits(request, LimitSheet::readWithdrawals))
                .get(
                        "/v1/pools/{pool}/units",
                        Access.READ,
                        Stream.concat(Stream.of("from_slot"), Labels.COLUMNS.stream())
                                .toList(),
                        api::listUnits)
                .get("/v1/labels", Access.READ_FILTERED, api::listLabels)
                .post("/v1/units", Access.EDIT_FLEET, tableKeys("zone", "over_backup"), api::editUnits)
                .get("/v1/units/{unit}", Access.READ, api::findUnit)
                .get("/v1/nodes", Access.WATCH, _ -> api.listNodes())
                .post("/v1/nodes", Access.ADMINISTER, DRY_RUN, api::addNode)
                .action("/v1/nodes/refound", Access.ADMINISTER, DRY_RUN, api::refound)
                .action(
                        "/v1/nodes/rebalance",
                        Access.INTERVENE,
                        DRY_RUN,
                        request -> api.editNodes(request, NodeEdits.newBuilder().setRebalance(true)));
        api.tickets.mount(router);
        new PrequalificationRoutes(catalog, time, api::ask, api::change, duties).mount(router);
        new FleetRoutes(catalog, time, api::ask).mount(router);
        new TreeMap<>(ACTIONS)
                .forEach((action, state) -> router.action(
                        "/v1/nodes/{node}/" + action,
                        state == State.RESTING || state == State.ACTIVE ? Access.INTERVENE : Access.ADMINISTER,
                        DRY_RUN,
                        request -> api.editNodes(
                                request,
                                NodeEdits.newBuilder()
                                        .putStates(
                                                inRange("node", request.pathLong("node"), 0, NodeAddress.MAX_ID),
                                                state))));
    }

    /** {@code move} and {@code odd_ratings} only allow something, so a table that does not need them is read rightly. */
    private static List<String> tableKeys(String... own) {
        return Stream.concat(Stream.of("dry_run", "file", "ignore", "move", "odd_ratings"), Stream.of(own))
                .toList();
    }

    private Response listPools(Request request) throws InterruptedException {
        return Response.json(
                Map.of("pools", readable(request).map(CatalogApi::json).toList()));
    }

    private Stream<PoolRow> readable(Request request) throws InterruptedException {
        if (!request.flag("stale")) {
            await(catalog.confirm(), "");
        }
        return catalog.directory().poolRows().stream()
                .filter(Directory::isPool)
                .filter(pool -> request.identity().mayRead(pool.getSettings().getName()));
    }

    private static Map<String, Object> json(PoolRow pool) {
        var json = new LinkedHashMap<String, Object>();
        json.put("pool", pool.getSettings().getName());
        for (var setting : PoolSetting.values()) {
            json.put(setting.column(), setting.in(pool.getSettings()));
        }
        json.put("replicas", pool.getWantedReplicas());
        json.put("common_address", pool.getCommonAddress());
        json.put("shards", Directory.shardCount(pool));
        json.put("nodes", Lineups.counted(pool));
        json.put("units", pool.getUnits());
        json.put("direct_units", pool.getDirectUnits());
        json.put("moving_units", pool.getTransfers());
        var pending = new ArrayList<String>();
        var since = new TreeMap<String, String>();
        for (SettingChange setting : pool.getSettingChangesList()) {
            if (setting.getChange().getPendingVersion() > 0) {
                pending.add(setting.getColumn());
            } else if (setting.getChange().getFromUs() > 0) {
                since.put(setting.getColumn(), UnitJson.time(setting.getChange().getFromUs()));
            }
        }
        json.put("pending", pending);
        json.put("since", since);
        return json;
    }

    private Response editPools(Request request) throws IOException, InterruptedException {
        checkRightToRestore(request);
        var edits = Sheets.pools(sheet(request, MAX_POOLS_BYTES));
        long leap = request.queryLong("leap", 0);
        checkLeap(leap);
        return change(
                request,
                question()
                        .setPools(edits.setLeap(leap)
                                .setFromFile(isFile(request))
                                .setOverBackup(request.flag("over_backup"))));
    }

    private static void checkRightToRestore(Request request) {
        if (request.query("leap").isPresent() || request.query("over_backup").isPresent()) {
            Access.ADMINISTER.require(request.identity(), "send a table as part of a restore");
        }
    }

    static void checkLeap(long leap) {
        if (leap < 0 || leap > MAX_LEAP) {
            throw new InputException("leap must be a whole number from 0 to " + MAX_LEAP + ".");
        }
    }

    private Response listSchedule(Request request) throws InterruptedException {
        long nowSecond = time.seconds();
        return Response.json(new ScheduleSheet.Listing(readable(request)
                .flatMap(pool -> ScheduleSheet.list(pool.getSettings(), nowSecond).stream())
                .toList()));
    }

    private Response editSchedule(Request request) throws IOException, InterruptedException {
        var edits = ScheduleSheet.read(sheet(request, MAX_POOLS_BYTES));
        edits.setNowS(time.seconds());
        boolean energy = edits.getEditsList().stream().anyMatch(ScheduleEdit::hasScheduledW);
        Changes changes = changes(
                request,
                energy ? question().setEnergySchedule(edits) : question().setSchedule(edits));
        boolean sells = edits.getEditsList().stream().anyMatch(edit -> edit.getUpW() > 0 || edit.getDownW() > 0);
        return Response.json(sells ? changes.warning(offers.get().warnings(edits)) : changes);
    }

    private Response listLimits(Request request) throws InterruptedException {
        return Response.json(
                LimitSheet.list(readable(request).map(PoolRow::getSettings).toList(), time.seconds()));
    }

    private Response editLimits(Request request, Function<Sheet, LimitEdits.Builder> reader)
            throws IOException, InterruptedException {
        var edits = reader.apply(sheet(request, MAX_POOLS_BYTES));
        return change(request, question().setLimits(edits.setNowS(time.seconds())));
    }

    private Response editUnits(Request request) throws IOException, InterruptedException {
        checkRightToRestore(request);
        if (!uploads.tryAcquire()) {
            throw HttpException.unavailable("this node is reading " + MAX_UPLOADS + " tables already. Try again.");
        }
        try {
            var edits = Sheets.units(
                            sheet(request, FleetRow.MAX_UPLOAD_BYTES),
                            bytes -> request.reserve(HEAP_BYTES_PER_ROW + (long) COPIES_OF_ROW * bytes))
                    .setFromFile(isFile(request))
                    .setOverBackup(request.flag("over_backup"))
                    .setAllowMoves(request.flag("move"))
                    .setAllowOddRatings(request.flag("odd_ratings"))
                    .setAskedUs(time.micros());
            return change(request, question().setUnits(edits));
        } finally {
            uploads.release();
        }
    }

    private Response listUnits(Request request) throws InterruptedException {
        String name = request.path("pool");
        int from = inRange("from_slot", request.queryLong("from_slot", 0), 0, Integer.MAX_VALUE);
        int slots = catalog.directory().poolRow(name).map(row -> row.getSlots()).orElse(0);
        request.reserveForAnswer(bytesOfPage(slots - from));
        var found = ask(question()
                .setListUnits(
                        UnitQuery.newBuilder().setPool(name).setFromSlot(from).putAllLabels(request.labels())));
        if (catalog.directory().poolRow(name).filter(Directory::isPool).isEmpty()) {
            throw HttpException.notFound("there is no pool " + TextFiles.quote(name) + ". See `tidewell pools list`.");
        }
        return Response.json(
                new UnitJson.Listing(units(request, found), found.hasNextSlot() ? found.getNextSlot() : null));
    }

    private Response listLabels(Request request) throws InterruptedException {
        return Response.json(new UnitJson.LabelColumns(
                ask(question().setListLabels(true)).getLabelColumnsList().stream()
                        .filter(column -> UnitJson.isShown(column, Access.READ_OWNERS.isHeldBy(request.identity())))
                        .toList()));
    }

    /** The heap that one query of so many units needs. */
    static long bytesOfPage(long units) {
        return HEAP_BYTES_PER_LISTED_UNIT * Math.min(units, RequestHandler.MAX_UNITS_LISTED);
    }

    private Response findUnit(Request request) throws InterruptedException {
        String name = request.path("unit");
        var slots = units(request, ask(question().setFindUnit(name)));
        if (slots.isEmpty()) {
            throw HttpException.notFound("unit " + TextFiles.quote(name) + " was never enrolled. Check the name.");
        }
        return Response.json(new UnitJson.Listing(
                slots.stream()
                        .sorted(Comparator.comparing(UnitJson::superseded))
                        .toList(),
                null));
    }

    private List<UnitJson> units(Request request, Outcome outcome) throws InterruptedException {
        long nowMicros = time.micros();
        return outcome.getUnitsList().stream()
                .map(found -> UnitJson.of(found, Access.READ_OWNERS.isHeldBy(request.identity()), nowMicros))
                .toList();
    }

    private Response listNodes() throws InterruptedException {
        var reports = ask(question().setSurvey(true)).getNodesList();
        return Response.json(NodeJson.list(catalog.directory(), reports));
    }

    private Response addNode(Request request) throws IOException, InterruptedException {
        var node = request.json(NodeJson.Addition.class);
        if (node.host() == null || !HOST.matcher(node.host()).matches()) {
            throw new InputException("host must be a host name or an IP address, without a port.");
        }
        var row = NodeRow.newBuilder()
                .setId(inRange("id", node.id(), 0, NodeAddress.MAX_ID))
                .setHost(node.host())
                .setPeerPort(inRange("peer_port", node.peerPort(), 1, MAX_PORT))
                .setHttpPort(inRange("http_port", node.httpPort(), 1, MAX_PORT))
                .setMqttPort(inRange("mqtt_port", node.mqttPort(), 1, MAX_PORT));
        if (IntStream.of(row.getPeerPort(), row.getHttpPort(), row.getMqttPort())
                        .distinct()
                        .count()
                < 3) {
            throw new InputException("peer_port, http_port and mqtt_port must differ.");
        }
        var edits = NodeEdits.newBuilder().addAdditions(row);
        if (node.replaces() != null) {
            edits.putStates(inRange("replaces", node.replaces(), 0, NodeAddress.MAX_ID), State.LEAVING);
        }
        return editNodes(request, edits);
    }

    /** Founders that are only slow to start have as long as any request waits for a leader. */
    private Response refound(Request request) throws IOException, InterruptedException {
        try {
            return change(request, question().setEnlist(true));
        } catch (HttpException noLeader) {
            if (catalog.directory().version() > 0 || request.flag("dry_run")) {
                throw noLeader;
            }
            catalog.refound();
            return change(request, question().setEnlist(true));
        }
    }

    private Response editNodes(Request request, NodeEdits.Builder edits) throws IOException, InterruptedException {
        return change(request, question().setNodes(edits));
    }

    private Response change(Request request, CatalogRequest.Builder change) throws IOException, InterruptedException {
        return Response.json(changes(request, change));
    }

    private Changes changes(Request request, CatalogRequest.Builder change) throws IOException, InterruptedException {
        change.setDryRun(request.flag("dry_run"))
                .getSignatureBuilder()
                .setBy(request.identity().toString());
        // Changes of nodes are not dated, and may be the only way to a second clock.
        if (!change.hasNodes() && !change.hasEnlist()) {
            change.getSignatureBuilder().setAskedUs(time.micros());
            change.setTimeUnconfirmed(!time.isConfirmed());
        }
        Outcome outcome = await(catalog.change(change.build(), tickets.ageMillis(request)), source(request));
        return Changes.of(outcome, change.getDryRun());
    }

    private Outcome ask(CatalogRequest.Builder question) throws InterruptedException {
        return await(catalog.submit(question.build()), "");
    }

    private static Outcome await(Future<Outcome> answer, String source) throws InterruptedException {
        Outcome outcome;
        try {
            outcome = answer.get(MAX_WAIT_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException late) {
            throw HttpException.unavailable("the catalog has not answered yet. Sending the request again is safe.");
        }
        String problem = outcome.getProblem();
        return switch (outcome.getStatus()) {
            case DONE -> outcome;
            case INVALID -> throw new InputException(problem.startsWith("line ") ? source + " " + problem : problem);
            case UNAVAILABLE, UNRECOGNIZED -> throw HttpException.unavailable(problem);
        };
    }

    private static CatalogRequest.Builder question() {
        return CatalogRequest.newBuilder();
    }

    /** What messages call the table. A client may give its file's name. */
    private static String source(Request request) {
        return request.query("file").orElse("the table");
    }

    private static boolean isFile(Request request) {
        return !source(request).equals(Upload.TYPED);
    }

    private static Sheet sheet(Request request, int maxBytes) {
        return new Sheet(
                source(request),
                TextFiles.utf8(request.stream("text/csv", maxBytes)),
                request.query("ignore")
                        .map(names -> List.of(names.split(",", -1)))
                        .orElse(List.of()),
                request.query("zone").map(Moments::zone));
    }

    private static int inRange(String field, @Nullable Number value, int min, int max) {
        if (value == null || value.longValue() < min || value.longValue() > max) {
            throw new InputException(field + " must be a whole number from " + min + " to " + max + ".");
        }
        return value.intValue();
    }
}
