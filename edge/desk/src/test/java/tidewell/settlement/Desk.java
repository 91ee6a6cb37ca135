package tidewell.settlement;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import tidewell.catalog.wire.UnitRow;
import tidewell.common.Subcommand;
import tidewell.desk.record.http.Logs;
import tidewell.desk.record.http.QueryPace;
import tidewell.desk.record.http.SettlementRoutes;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Unit;
import tidewell.protocol.saved.SavedFleet;
import tidewell.protocol.saved.SavedPool;
import tidewell.protocol.saved.SavedSlot;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.NodeClient;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;
import tidewell.web.WebServer;
import tidewell.web.identity.Credentials;

/** An analyst's desk: the real commands, talking over HTTP to one of the replicas. */
final class Desk implements Logs, AutoCloseable {
    record Run(int status, String text) {}

    private final List<Replicas> groups;
    private final List<Desk> otherNodes;
    private final HttpClient client = NodeClient.httpClient(null);
    private final WebServer server;
    volatile boolean catalogIsUp = true;
    /** Its copy of the catalog is from before the pool, until a confirmed read brings it up to date. */
    volatile boolean hasAnOldCopy;

    volatile String release = "0.9.0";
    volatile boolean poolIsUp = true;
    volatile Runnable beforeAnswer = () -> {};

    /** The catalog has lost all slots after so many. */
    volatile int slotsInCatalog = Integer.MAX_VALUE;

    /** The catalog has them in further slots, and no log has yet. */
    volatile List<Unit> unlogged = List.of();

    /** Added to each unit's row. */
    volatile UnknownFieldSet onlyInCatalog = UnknownFieldSet.getDefaultInstance();

    Desk(Replicas replicas) throws IOException {
        this(replicas, null);
    }

    Desk(Replicas replicas, @Nullable Credentials node) throws IOException {
        this(List.of(replicas), List.of(), node);
    }

    /** The node has a replica of each of {@code groups}, and finds other logs on {@code otherNodes}. */
    Desk(List<Replicas> groups, List<Desk> otherNodes, @Nullable Credentials node) throws IOException {
        this.groups = groups;
        this.otherNodes = otherNodes;
        var router = new Router();
        SettlementRoutes.mount(router, this, QueryPace.FULL);
        router.get(
                "/v1/pools",
                Access.READ,
                List.of("stale"),
                _ -> Response.json(Map.of("pools", List.of(Map.of("pool", hasAnOldCopy ? "older" : Replicas.POOL)))));
        router.get("/v1/status", Access.READ, _ -> Response.json(Map.of("version", release)));
        router.get("/v1/fleet", Access.READ, _ -> {
            hasAnOldCopy = false;
            return Response.bytes("application/octet-stream", fleet().toByteArray());
        });
        router.get("/v1/revocations", Access.READ, _ -> Response.json(Map.of("serials", List.of())));
        server = WebServer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), node)
                .serve(router);
    }

    @Override
    public Optional<PoolLedger> here(String log) {
        return ledgerOf(log).filter(_ -> poolIsUp);
    }

    private Optional<PoolLedger> ledgerOf(String log) {
        beforeAnswer.run();
        return groups.stream().filter(group -> group.log.equals(log)).findAny().map(group -> group.ledger(2));
    }

    @Override
    public boolean belongsHere(String log) {
        return here(log).isPresent();
    }

    @Override
    public List<URI> others(String log) {
        return otherNodes.stream().map(Desk::address).toList();
    }

    @Override
    public HttpException elsewhere(Request request) {
        return HttpException.notFound("there is no such pool");
    }

    @Override
    public HttpClient client() {
        return client;
    }

    /** Stands in for the catalog, with what the logs have. */
    private SavedFleet fleet() {
        if (!catalogIsUp) {
            throw HttpException.notFound("the catalog has no leader");
        }
        var tail = ledgerOf(Replicas.POOL)
                .orElseThrow()
                .view()
                .join()
                .orElseThrow()
                .tail();
        var pool = SavedPool.newBuilder().setSettings(tail.settings());
        var units = new TreeMap<Integer, Unit>();
        Stream.concat(Stream.of(this), otherNodes.stream())
                .flatMap(node -> node.groups.stream())
                .map(group -> group.ledger(2).view().join().orElseThrow().tail())
                .forEach(log -> log.units().forEach(unit -> {
                    int slot = Shards.poolSlot(Shards.slotsOf(log.settings()), unit.getSlot());
                    units.put(slot, unit.toBuilder().setSlot(slot).build());
                }));
        unlogged.forEach(unit -> units.put(unit.getSlot(), unit));
        units.values().stream()
                .limit(slotsInCatalog)
                .forEach(unit -> pool.addSlots(SavedSlot.newBuilder()
                        .setUnit(unit)
                        .setUnknownFields(onlyInCatalog)
                        .build()
                        .toByteString()));
        return SavedFleet.newBuilder()
                .setSavedUs(groups.getFirst().time.wallMicros())
                .addPools(pool)
                .build();
    }

    URI address() {
        return URI.create("http://127.0.0.1:" + server.port());
    }

    private void pass(long millis) {
        groups.forEach(group -> group.pass(millis));
        otherNodes.forEach(node -> node.pass(millis));
    }

    static Run offline(Object... arguments) {
        var text = new StringWriter();
        var tidewell = new CommandLine(CommandSpec.create());
        ServiceLoader.load(Subcommand.class).forEach(tidewell::addSubcommand);
        tidewell.setCaseInsensitiveEnumValuesAllowed(true)
                .setOut(new PrintWriter(text))
                .setErr(new PrintWriter(text));
        tidewell.setExecutionExceptionHandler((problem, _, _) -> {
            text.append(problem.toString());
            return 2;
        });
        return new Run(
                tidewell.execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new)),
                text.toString());
    }

    /** Virtual time runs while the command does. */
    Run run(Object... arguments) {
        Object[] all = Arrays.copyOf(arguments, arguments.length + 1);
        all[arguments.length] = "--node=127.0.0.1:" + server.port();
        return await(CompletableFuture.supplyAsync(() -> offline(all), Thread::startVirtualThread));
    }

    static Run verifyProof(Path proof, Path checkpoint) throws IOException, InterruptedException {
        var node = new ProcessBuilder(
                        "node", "../../examples/verify/verify-proof.mjs", proof.toString(), checkpoint.toString())
                .redirectErrorStream(true)
                .start();
        String text = new String(node.getInputStream().readAllBytes(), UTF_8);
        return new Run(node.waitFor(), text);
    }

    <T> T await(CompletableFuture<T> run) {
        while (!run.isDone()) {
            pass(50);
            LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
        }
        return run.join();
    }

    @Override
    public void close() {
        server.close();
        client.shutdownNow();
    }

    @Override
    public void labels(String pool, Consumer<UnitRow> eachSlot) {
        throw HttpException.unavailable("this desk has no catalog");
    }
}
