package tidewell.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.Catalog;
import tidewell.common.InputException;
import tidewell.node.api.TargetRoute;
import tidewell.node.api.Targets;
import tidewell.node.clock.AgreedClock;
import tidewell.node.iec104.ClusterPlant;
import tidewell.node.iec104.StationPort;
import tidewell.node.mqtt.MqttServer;
import tidewell.node.mqtt.Uplink;
import tidewell.node.oncall.OnCallRoutes;
import tidewell.node.peer.Calls;
import tidewell.node.peer.SocketPeers;
import tidewell.node.pool.HostedPools;
import tidewell.node.runtime.Machine;
import tidewell.node.runtime.NodeCounters;
import tidewell.node.runtime.ProcessClock;
import tidewell.node.runtime.RealMachine;
import tidewell.node.runtime.Sockets;
import tidewell.node.runtime.TaskFailures;
import tidewell.protocol.Background;
import tidewell.protocol.Clock;
import tidewell.web.Router;
import tidewell.web.WebServer;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;

/**
 * One dispatch process: a {@link NodeCore} with real threads and sockets. All that can be refused (identity, folder,
 * ports) is taken before any replica starts, and a refusal gives back what was taken.
 */
public final class Node implements AutoCloseable {
    private static final Duration REPORT_READ_GAP = Duration.ofMillis(20);
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    private interface Binder<T> {
        T bind(InetSocketAddress address) throws IOException;
    }

    private final NodeConfig config;
    private final Machine machine;
    private final AgreedClock clock;
    private final NodeCounters counters = new NodeCounters();

    private final Router router = new Router();
    private final OpenedParts parts = new OpenedParts();

    private @Nullable NodeCore started;

    private Node(NodeConfig config, Machine machine) {
        this.config = config;
        this.machine = machine;
        clock = new AgreedClock(machine.clock());
    }

    public static Node start(NodeConfig config) {
        return start(config, new ProcessClock());
    }

    static Node start(NodeConfig config, Clock machine) {
        var node = new Node(config, new RealMachine(machine));
        try {
            node.open();
            return node;
        } catch (RuntimeException refused) {
            node.close();
            throw refused;
        }
    }

    void expectColdCode() {
        machine.tickLength().triage().coldCode().expect();
    }

    HostedPools pools() {
        return core().pools();
    }

    NodeCounters counters() {
        return counters;
    }

    NodeCore core() {
        return Objects.requireNonNull(started);
    }

    List<Router.Route> routes() {
        return router.routes();
    }

    private void open() {
        int self = config.self().id();
        TaskFailures failures = parts.own(TaskFailures.watchProcess());
        var revoked = new RevokedSerials(config.data());
        Optional<Credentials> credentials = credentials(config, revoked);
        DataFolder folder = parts.own(DataFolder.hold(config));
        Sockets peerSockets = parts.own(new Sockets("peer", Math.clamp(CORES / 4, 1, 2), credentials.orElse(null)));
        Sockets mqttSockets =
                parts.own(new Sockets("mqtt", Math.clamp(CORES / 4, 1, 2), credentials.orElse(null), REPORT_READ_GAP));
        var peers = new SocketPeers(config.cluster(), self, peerSockets, clock, counters);
        var mqtt = new MqttServer(mqttSockets, clock, counters);
        bind("peer_port", config.self().peerPort(), peers::bind);
        bind("mqtt_port", config.self().mqttPort(), address -> mqtt.bind(address, config.maxLinks()));
        bind("http_port", config.self().httpPort(), Node::probe);
        Sockets stationSockets = parts.own(new Sockets("iec104", 1, credentials.orElse(null)));
        var station = new StationPort(stationSockets, config.iec104Points(), clock);
        config.iec104Port().ifPresent(port -> bind("iec104_port", port, station::bind));
        folder.claim(config);

        NodeCore core = parts.own(new NodeCore(
                config, new NodeCore.Shell(machine, clock, peers, counters, failures, credentials, mqtt::links)));
        started = core;
        Catalog catalog = core.catalog();
        Calls calls = core.calls();
        peers.paceBy(core.pools().pace());
        mqtt.paceBy(core.pools().pace());
        peers.serve();
        var watch = credentials.map(inUse ->
                parts.own(new CredentialsWatch(inUse, revoked, List.of(peerSockets, mqttSockets, stationSockets))));
        var poll = watch.map(own -> new RevocationPoll(own, calls, new RevocationSources(catalog, core.pools())));
        poll.ifPresent(own -> own.catchUp(core.loop("asking what is revoked")));
        CompletableFuture<Boolean> informed =
                poll.map(RevocationPoll::informed).orElse(CompletableFuture.completedFuture(true));
        Uplink units = core.serveUnits();
        Targets targets = core.serveOperators(router, informed::isDone, OnCallRoutes::offers);
        var plant = new ClusterPlant(catalog, core.pools(), targets, calls, clock);
        Background.watch("opening the ports of units and masters", informed.thenRun(() -> {
            mqtt.serve(units);
            station.serve(plant);
        }));
        parts.own(new DashboardSite(core.pools(), core.notices(), catalog, calls, clock, config::httpAddress)
                .mount(router));
        TargetRoute.rehearse();
        // Only now, so that until then an operator is refused at once and turns to another node, rather than waiting.
        WebServer web = parts.own(bind(
                "http_port", config.self().httpPort(), address -> WebServer.bind(address, credentials.orElse(null))));
        watch.ifPresent(own -> own.guard(web));
        new RevocationRoutes(watch, catalog, calls).mount(router);
        web.serve(poll.map(own -> new RevocationGate(self, own, catalog).before(router))
                .orElse(router));
    }

    static Optional<Credentials> credentials(NodeConfig config, RevokedSerials revoked) {
        return config.tls().map(folder -> credentials(config, folder, revoked));
    }

    private static Credentials credentials(NodeConfig config, Path folder, RevokedSerials revoked) {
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

    @Override
    public void close() {
        parts.close();
    }
}
