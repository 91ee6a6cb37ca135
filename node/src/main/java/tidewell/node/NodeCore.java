package tidewell.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.directory.Placement;
import tidewell.catalog.wire.NodeRow;
import tidewell.desk.fleet.CatalogApi;
import tidewell.desk.fleet.DeskTime;
import tidewell.desk.fleet.Offers;
import tidewell.desk.record.http.LoggedDuties;
import tidewell.desk.record.http.QueryPace;
import tidewell.desk.record.http.SettlementRoutes;
import tidewell.desk.record.http.Settler;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.notices.NoticeWatchdog;
import tidewell.dispatch.overload.CpuStrain;
import tidewell.dispatch.overload.StallWatch;
import tidewell.dispatch.wire.Alarm;
import tidewell.node.alarms.IncidentRoutes;
import tidewell.node.api.AlarmRoute;
import tidewell.node.api.Assurances;
import tidewell.node.api.ConditionRoute;
import tidewell.node.api.Description;
import tidewell.node.api.EventStreams;
import tidewell.node.api.NoticeRoute;
import tidewell.node.api.OrderRoute;
import tidewell.node.api.PoolFinder;
import tidewell.node.api.RemotePoolWatchdog;
import tidewell.node.api.TargetRoute;
import tidewell.node.api.Targets;
import tidewell.node.api.Timers;
import tidewell.node.clock.AgreedClock;
import tidewell.node.clock.ClockPoll;
import tidewell.node.mqtt.Uplink;
import tidewell.node.oncall.BackupTimes;
import tidewell.node.oncall.Metrics;
import tidewell.node.oncall.OnCallRoutes;
import tidewell.node.oncall.SelfCheck;
import tidewell.node.oncall.TroubleRoute;
import tidewell.node.peer.Calls;
import tidewell.node.peer.NodePeers;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.node.pool.KeptWarnings;
import tidewell.node.pool.NoticeBoard;
import tidewell.node.pool.SharedPoolServices;
import tidewell.node.pool.Switchboard;
import tidewell.node.pool.WarningCourier;
import tidewell.node.pool.WarningKeeper;
import tidewell.node.runtime.Machine;
import tidewell.node.runtime.NodeCounters;
import tidewell.node.runtime.OwnedLoop;
import tidewell.node.runtime.TaskFailures;
import tidewell.protocol.Background;
import tidewell.protocol.Loop;
import tidewell.protocol.log.PoolSettings;
import tidewell.settlement.Archive;
import tidewell.web.Router;
import tidewell.web.identity.Credentials;

/**
 * All of a node but its sockets: catalog, pools, ledgers, routing and routes. It has no clock, thread or chance but its
 * {@link Machine}'s, so a {@link Node} runs it in real time and the seeded world in virtual time.
 */
public final class NodeCore implements AutoCloseable {
    /** What runs the core gives it. {@code clock} is over the machine's, and {@code links} counts the units' connections. */
    public record Shell(
            Machine machine,
            AgreedClock clock,
            NodePeers peers,
            NodeCounters counters,
            TaskFailures failures,
            Optional<Credentials> credentials,
            IntSupplier links) {}

    private final NodeConfig config;
    private final Shell shell;
    private final OpenedParts parts = new OpenedParts();
    private final Metrics metrics;
    private final SharedPoolServices services;
    private final HostedPools pools;
    private final CatalogRunner runner;
    private final Calls calls;

    /** Starts the catalog and the replicas, on a data folder that the caller holds. Other nodes may be heard from then on. */
    public NodeCore(NodeConfig config, Shell shell) {
        this.config = config;
        this.shell = shell;
        Machine machine = shell.machine();
        NodePeers peers = shell.peers();
        int self = config.self().id();
        try {
            metrics = new Metrics(shell.counters());
            var archive = new Archive(
                    config.data().resolve("archive"),
                    self,
                    Duration.ofDays(config.retentionDays()),
                    shell.clock(),
                    parts.own(machine.worker("archive")));
            archive.giveWayWhile(() -> sheds(CpuStrain.Work.SEALING));
            var notices = new NoticeBoard(shell.clock(), metrics::noticed);
            services = new SharedPoolServices(
                    self,
                    config.data().resolve("pools"),
                    machine,
                    shell.clock(),
                    peers,
                    archive,
                    notices,
                    shell.counters());
            pools = parts.own(new HostedPools(services, node -> peers.locate(node.id(), config.peerAddress(node))));
            runner = parts.own(new CatalogRunner(config, services, pools));
        } catch (RuntimeException refused) {
            parts.close();
            throw refused;
        }
        peers.onDisconnect(catalog()::disconnected);
        peers.onDisconnect(node -> pools.all().forEach(pool -> pool.disconnected(node)));
        calls = new Calls(peers, machine);
    }

    /** Call it once, when units may be served. It takes what they send. */
    public Uplink serveUnits() {
        return new Switchboard(pools, catalog()::inForce, calls, shell.machine(), shell.counters());
    }

    /**
     * Call it once, when operators may be served. The result takes targets that come by another way than these routes.
     *
     * @param informed whether the node knows yet which identities are revoked
     * @param offers gathers what pools can follow. The overview does so on real threads, which a virtual machine lacks
     */
    public Targets serveOperators(Router router, BooleanSupplier informed, Function<OnCallRoutes, Offers> offers) {
        Catalog catalog = catalog();
        AgreedClock clock = shell.clock();
        new ClockPoll(clock, calls, this::nodes, () -> staying().size(), this::hasNoPeers)
                .keepAsking(loop("asking for the time"));
        var deskTime = new DeskTime(clock, clock.checked());
        var poolFinder = new PoolFinder(catalog, calls, config::httpAddress);
        var selfCheck = new SelfCheck(new SelfCheck.Subject(
                services,
                config.data(),
                pools,
                catalog,
                runner::failure,
                runner::isStuck,
                shell.failures(),
                clock,
                shell.credentials(),
                shell.links()));
        StallWatch stalls = watchForStalls();
        var assurances = new Assurances(pools, calls, clock);
        var remoteWatchdog = RemotePoolWatchdog.of(
                services, () -> isRemoved() ? List.of() : catalog.directory().pools(), pools, calls, assurances);
        var targets = new Targets(pools, calls, shell.machine(), clock, stalls, answered -> {
            metrics.answered(answered);
            if (answered.answer() instanceof Answer.Accepted accepted
                    && pools.find(answered.pool()).isEmpty()) {
                settingsOf(answered.pool()).forEach(pool -> {
                    assurances.accepted(answered.pool(), accepted.epoch(), pool.getDeadlineMs());
                    remoteWatchdog.accepted(
                            answered.pool(), pool.getDeadlineMs() - answered.ageMillis() - answered.tookMillis());
                });
            }
        });
        new TargetRoute(poolFinder, targets).mount(router);
        new OrderRoute(poolFinder, pools, shell.machine()).mount(router);
        var streams = new EventStreams(this::isRemoved);
        new NoticeRoute(services.notices(), this::settingsOf, streams, informed).mount(router);
        remoteWatchdog.keepLooking(loop("looking for unwatched pools"));
        new Timers(this::watchdogs, clock, parts.own(shell.machine().worker("timers"))).keepTicking();
        Loop warnings = parts.own(shell.machine().worker("warnings"));
        new WarningKeeper(KeptWarnings.of(services), pools, clock).keepWriting(warnings);
        WarningCourier.of(KeptWarnings.of(services), pools, calls, this::replicasOf, clock)
                .keepOffering(warnings);
        new AlarmRoute(this::alarms, clock, streams, informed).mount(router);
        new ConditionRoute(pools, streams).mount(router);
        var onCall = new OnCallRoutes(selfCheck, pools, catalog, calls, clock);
        onCall.mount(router, deskTime);
        new IncidentRoutes(pools, catalog, calls, clock).mount(router);
        new TroubleRoute(catalog, poolFinder, pools, calls).mount(router);
        var backups = new BackupTimes(config.data(), catalog, calls, clock);
        backups.mount(router);
        metrics.mount(router, selfCheck, backups);
        Description.mount(router);
        var logs = parts.own(new ClusterLogs(config, services.archive(), catalog, calls, shell.credentials()));
        CatalogApi.mount(
                router,
                catalog,
                clock,
                stalls::unseenMillis,
                deskTime,
                new LoggedDuties(logs),
                () -> offers.apply(onCall));
        SettlementRoutes.mount(router, logs, new QueryPace(clock::nowMillis, () -> sheds(CpuStrain.Work.READING)));
        parts.own(new Settler(services.archive(), logs, clock)).keepSettling(loop("settling the series"));
        return targets;
    }

    public Catalog catalog() {
        return runner.catalog();
    }

    public HostedPools pools() {
        return pools;
    }

    NoticeBoard notices() {
        return services.notices();
    }

    Calls calls() {
        return calls;
    }

    /** By rising number. */
    List<Integer> nodes() {
        return catalog().directory().nodes().stream().map(NodeAddress::id).toList();
    }

    /** It stops with the core, and not before. */
    Loop loop(String task) {
        OwnedLoop loop = shell.machine().loop(task);
        parts.own(() -> loop.stop(() -> {}));
        return Background.enduring(task, loop);
    }

    private boolean sheds(CpuStrain.Work work) {
        return shell.machine().tickLength().strain().sheds(work, shell.clock().nowMillis());
    }

    /** An empty or old copy of the catalog may only have forgotten them. */
    private boolean hasNoPeers() {
        return catalog().informed() && staying().stream().allMatch(row -> row.getId() == services.node());
    }

    private List<NodeRow> staying() {
        return catalog().directory().nodeRows().stream()
                .filter(Directory::stays)
                .toList();
    }

    private Stream<PoolSettings> settingsOf(String pool) {
        return Stream.concat(
                catalog().directory().pool(pool).map(Placement::settings).stream(),
                pools.find(pool).flatMap(HostedPool::loggedSettings).stream());
    }

    private boolean isRemoved() {
        return catalog()
                .directory()
                .nodeRow(services.node())
                .filter(row -> row.getState() == NodeRow.State.REMOVED)
                .isPresent();
    }

    private List<Integer> replicasOf(String pool) {
        return catalog().directory().pool(pool).map(Placement::replicas).orElse(List.of());
    }

    private List<NoticeWatchdog> watchdogs() {
        var all = new ArrayList<NoticeWatchdog>(pools.all().size());
        pools.all().forEach(pool -> pool.watchdog().ifPresent(all::add));
        return all;
    }

    private Map<String, Alarm> alarms() {
        var byPool = new LinkedHashMap<String, Alarm>();
        for (HostedPool pool : pools.all()) {
            pool.watchdog()
                    .flatMap(watchdog -> watchdog.episode().newest())
                    .ifPresent(alarm -> byPool.put(pool.placement().pool(), alarm));
        }
        return byPool;
    }

    private StallWatch watchForStalls() {
        var stalls = new StallWatch(shell.clock());
        stalls.keepWatch(loop("watching for stalls"));
        return stalls;
    }

    @Override
    public void close() {
        parts.close();
    }
}
