package tidewell.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.catalog.Catalog;
import tidewell.catalog.NodeAddress;
import tidewell.catalog.desk.CatalogApi;
import tidewell.dispatch.StallWatch;
import tidewell.input.InputException;
import tidewell.node.api.ConditionRoute;
import tidewell.node.api.Description;
import tidewell.node.api.EventStreams;
import tidewell.node.api.Lookout;
import tidewell.node.api.NoticeRoute;
import tidewell.node.api.TargetRoute;
import tidewell.node.api.Targets;
import tidewell.node.api.Whereabouts;
import tidewell.node.clock.AgreedClock;
import tidewell.node.clock.ClockPoll;
import tidewell.node.iec104.ClusterPlant;
import tidewell.node.iec104.StationPort;
import tidewell.node.mqtt.MqttServer;
import tidewell.node.oncall.Metrics;
import tidewell.node.oncall.OnCallRoutes;
import tidewell.node.oncall.SelfCheck;
import tidewell.node.oncall.TroubleRoute;
import tidewell.node.peer.Calls;
import tidewell.node.peer.Peers;
import tidewell.node.pool.HostedPools;
import tidewell.node.pool.NoticeBoard;
import tidewell.node.pool.Premises;
import tidewell.node.pool.Switchboard;
import tidewell.node.runtime.ProcessClock;
import tidewell.node.runtime.SerialLoop;
import tidewell.node.runtime.Sockets;
import tidewell.node.runtime.Tally;
import tidewell.node.runtime.TaskFailures;
import tidewell.protocol.Clock;
import tidewell.settlement.Archive;
import tidewell.settlement.http.SettlementRoutes;
import tidewell.web.Router;
import tidewell.web.WebServer;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;

/**
 * One dispatch process, put together. All that can be refused (identity, folder, ports) is taken before any replica
 * starts, and a refusal gives back what was taken.
 */
public final class Node implements AutoCloseable {
    private static final Duration REPORT_READ_GAP = Duration.ofMillis(20);
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private interface Binder<T> {
        T bind(InetSocketAddress address) throws IOException;
    }

    private final NodeConfig config;
    private final AgreedClock clock;
    private final Tally tally = new Tally();
    private final Metrics metrics = new Metrics(tally);
    private final Router router = new Router();
    private final Deque<AutoCloseable> opened = new ArrayDeque<>();

    private Node(NodeConfig config, Clock machine) {
        this.config = config;
        clock = new AgreedClock(machine);
    }

    public static Node start(NodeConfig config) {
        return start(config, new ProcessClock());
    }

    static Node start(NodeConfig config, Clock machine) {
        var node = new Node(config, machine);
        try {
            node.open();
            return node;
        } catch (RuntimeException refused) {
            node.close();
            throw refused;
        }
    }

    List<Router.Route> routes() {
        return router.routes();
    }

    private void open() {
        int self = config.self().id();
        TaskFailures failures = own(TaskFailures.watchProcess());
        var revoked = new RevokedSerials(config.data());
        Optional<Credentials> credentials = config.tls().map(tls -> credentials(tls, revoked));
        DataFolder folder = own(DataFolder.hold(config));
        Sockets peerSockets = own(new Sockets("peer", Math.clamp(CORES / 4, 1, 2), credentials.orElse(null)));
        Sockets mqttSockets =
                own(new Sockets("mqtt", Math.clamp(CORES / 4, 1, 2), credentials.orElse(null), REPORT_READ_GAP));
        var peers = new Peers(config.cluster(), self, peerSockets, clock, tally);
        var mqtt = new MqttServer(mqttSockets, clock, tally);
        bind("peer_port", config.self().peerPort(), peers::bind);
        bind("mqtt_port", config.self().mqttPort(), address -> mqtt.bind(address, config.maxLinks()));
        bind("http_port", config.self().httpPort(), Node::probe);
        Sockets stationSockets = own(new Sockets("iec104", 1, credentials.orElse(null)));
        var station = new StationPort(stationSockets, config.iec104Points(), clock);
        config.iec104Port().ifPresent(port -> bind("iec104_port", port, station::bind));
        folder.claim(config);

        Archive archive =
                own(new Archive(config.data().resolve("archive"), self, Duration.ofDays(config.retentionDays())));
        var notices = new NoticeBoard(clock, metrics::noticed);
        var premises = new Premises(self, config.data().resolve("pools"), clock, peers, archive, notices, tally);
        HostedPools pools = own(new HostedPools(premises, node -> peers.locate(node.id(), config.peerAddress(node))));
        CatalogRunner runner = own(new CatalogRunner(config, premises, pools));
        Catalog catalog = runner.catalog();
        peers.onDisconnect(catalog::disconnected);
        peers.onDisconnect(node -> pools.all().forEach(pool -> pool.disconnected(node)));
        peers.serve();
        var calls = new Calls(peers);
        var watch = credentials.map(
                inUse -> own(new CredentialsWatch(inUse, revoked, List.of(peerSockets, mqttSockets, stationSockets))));
        watch.ifPresent(
                own -> new RevocationPoll(own, calls, () -> idsIn(catalog)).catchUp(loop("asking what is revoked")));
        mqtt.serve(new Switchboard(pools, catalog::directory, calls, tally));
        mount(
                new SelfCheck.Subject(
                        premises,
                        config.data(),
                        pools,
                        catalog,
                        runner::failure,
                        failures,
                        clock,
                        credentials,
                        mqtt::links),
                calls,
                station);
        TargetRoute.rehearse();
        // Only now, so that until then an operator is refused at once and turns to another node, rather than waiting.
        WebServer web = own(bind(
                "http_port", config.self().httpPort(), address -> WebServer.bind(address, credentials.orElse(null))));
        watch.ifPresent(own -> own.guard(web));
        new RevocationRoutes(watch, catalog, calls).mount(router);
        web.serve(router);
    }

    private void mount(SelfCheck.Subject parts, Calls calls, StationPort station) {
        Catalog catalog = parts.catalog();
        Premises premises = parts.premises();
        new ClockPoll(clock, calls, () -> idsIn(catalog)).keepAsking(loop("asking for the time"));
        var whereabouts = new Whereabouts(catalog, calls, config::httpAddress);
        var selfCheck = new SelfCheck(parts);
        var targets = new Targets(parts.pools(), calls, clock, watchForStalls(), metrics::answered);
        new TargetRoute(whereabouts, targets).mount(router);
        station.serve(new ClusterPlant(catalog, parts.pools(), targets, calls, clock));
        var streams = new EventStreams();
        new NoticeRoute(premises.notices(), pool -> catalog.directory().pool(pool), streams).mount(router);
        Lookout.of(premises, catalog, parts.pools(), calls).keepLooking(loop("looking for unwatched pools"));
        new ConditionRoute(parts.pools(), streams).mount(router);
        new OnCallRoutes(selfCheck, parts.pools(), catalog, calls, clock).mount(router);
        new TroubleRoute(catalog, whereabouts, parts.pools(), calls).mount(router);
        metrics.mount(router, selfCheck);
        Description.mount(router);
        CatalogApi.mount(router, catalog, clock);
        own(new DashboardSite(parts.pools(), premises.notices(), catalog, calls, clock, config::httpAddress)
                .mount(router));
        SettlementRoutes.mount(
                router, own(new ClusterLogs(config, premises.archive(), catalog, calls, parts.credentials())));
    }

    private static List<Integer> idsIn(Catalog catalog) {
        return catalog.directory().nodes().stream().map(NodeAddress::id).toList();
    }

    private StallWatch watchForStalls() {
        var stalls = new StallWatch(clock);
        stalls.keepWatch(loop("watching for stalls"));
        return stalls;
    }

    private SerialLoop loop(String task) {
        var loop = new SerialLoop(task);
        opened.push(() -> loop.stop(() -> {}));
        return loop;
    }

    private Credentials credentials(Path folder, RevokedSerials revoked) {
        Credentials credentials = Credentials.load(folder, revoked.stored());
        Identity wanted = Identity.node(config.self().id());
        String found = credentials
                .own()
                .map(identity -> "that of " + identity)
                .orElse("revoked, expired or from another authority");
        if (!credentials.own().equals(Optional.of(wanted))) {
            throw new InputException(config.file() + ", tls: the certificate in " + folder + " is " + found
                    + ". Use the folder that `tidewell pki` made for " + wanted + ".");
        }
        return credentials;
    }

    private <T> T bind(String key, int port, Binder<T> binder) {
        try {
            return binder.bind(new InetSocketAddress(config.listen(), port));
        } catch (IOException refused) {
            throw new InputException(
                    config.file() + ", " + key + ": cannot listen on "
                            + config.listen().getHostAddress() + ":" + port + " ("
                            + refused.getMessage() + "). If the port is in use, stop what holds it or choose another."
                            + " If the address is not this machine's, correct host or set listen.",
                    refused);
        }
    }

    private static int probe(InetSocketAddress address) throws IOException {
        try (var socket = new ServerSocket(address.getPort(), 1, address.getAddress())) {
            return socket.getLocalPort();
        }
    }

    private <T extends AutoCloseable> T own(T part) {
        opened.push(part);
        return part;
    }

    @Override
    public synchronized void close() {
        while (!opened.isEmpty()) {
            try {
                opened.pop().close();
            } catch (Exception problem) {
                LOG.warn("a part of the node did not stop cleanly", problem);
            }
        }
    }
}
