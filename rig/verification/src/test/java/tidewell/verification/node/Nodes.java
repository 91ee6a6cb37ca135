package tidewell.verification.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.directory.StoredNodes;
import tidewell.catalog.placement.ShardSplitter;
import tidewell.common.Folders;
import tidewell.common.InputException;
import tidewell.desk.fleet.Offers;
import tidewell.node.NodeConfig;
import tidewell.node.NodeCore;
import tidewell.node.WithoutTls;
import tidewell.node.clock.AgreedClock;
import tidewell.node.mqtt.ClientLink;
import tidewell.node.mqtt.FairShare;
import tidewell.node.mqtt.Uplink;
import tidewell.node.oncall.SelfCheck;
import tidewell.node.runtime.NodeCounters;
import tidewell.node.runtime.TaskFailures;
import tidewell.protocol.Shards;
import tidewell.replication.ReplicaStatus;
import tidewell.verification.machine.Computer;
import tidewell.verification.machine.Network;
import tidewell.verification.machine.Program;
import tidewell.verification.machine.VirtualPeers;
import tidewell.verification.world.Timeline;
import tidewell.web.Router;
import tidewell.web.VirtualServer;

/** The cluster's computers, and the node's core that runs on each. */
final class Nodes {
    static final int LEAST = 3;

    private static final long INBOX_BYTES = 1L << 30;

    record Running(Program program, NodeCore core) {}

    private final Network network;
    private final Timeline timeline;
    private final Path folder;
    private final boolean sited;
    private final Map<Integer, Computer> computers = new TreeMap<>();
    private final Map<Integer, Running> running = new TreeMap<>();
    private List<Integer> founders;
    private int nextId;

    Nodes(Network network, Path folder, int count) {
        this.network = network;
        this.folder = folder;
        timeline = network.timeline;
        sited = count > 3 && timeline.chance(0.3);
        founders = IntStream.range(0, count).map(_ -> buy()).boxed().toList();
    }

    /** A computer for a node with a new number. */
    int buy() {
        int id = nextId++;
        computers.put(id, new Computer(network, id, "node " + id, home(id).resolve("data")));
        return id;
    }

    void scrap(int node) {
        cutPower(node);
        computers.remove(node);
    }

    /** Every disk is gone, and the configs list today's nodes as the founders. */
    void loseAll() {
        ids().forEach(this::cutPower);
        ids().forEach(this::replaceComputer);
        while (ids().size() < LEAST) {
            buy();
        }
        founders = ids();
    }

    /** It loses what lies beside its data folder too. */
    void replaceComputer(int node) {
        computer(node).drive.replaceWith(Map.of());
        delete(home(node));
    }

    boolean areSited() {
        return sited;
    }

    List<Integer> ids() {
        return List.copyOf(computers.keySet());
    }

    int any() {
        return timeline.anyOf(ids());
    }

    Computer computer(int node) {
        return Objects.requireNonNull(computers.get(node));
    }

    Optional<Running> find(int node) {
        return Optional.ofNullable(running.get(node));
    }

    static URI address(int node, String path) {
        return URI.create("http://127.0.0.1:" + (Network.HTTP_PORT + node) + path);
    }

    /** Does nothing if the node runs, or is scrapped. */
    void start(int node) {
        if (running.containsKey(node) || !computers.containsKey(node)) {
            return;
        }
        timeline.tell("node " + node + " starts");
        NodeConfig config = configure(node);
        if (refusesItsDisk(config)) {
            return;
        }
        var program = new Program(computer(node));
        program.call(() -> {
            var clock = new AgreedClock(program);
            var peers = new VirtualPeers(program, clock);
            var counters = new NodeCounters();
            var core = new NodeCore(
                    config,
                    new NodeCore.Shell(program, clock, peers, counters, new TaskFailures(), Optional.empty(), () -> 0));
            Uplink units = core.serveUnits();
            var router = new Router();
            core.serveOperators(router, () -> true, _ -> new Offers(Map.of()));
            WithoutTls.mountRevocations(core, router);
            var inboxes = new FairShare(INBOX_BYTES);
            network.listen(
                    node,
                    new Network.Listener(
                            program,
                            peers,
                            new VirtualServer(router),
                            outlet -> new ClientLink(outlet, units, counters, inboxes)));
            running.put(node, new Running(program, core));
        });
    }

    /** Asked first, since a core that fails half made would leave its tasks running here. */
    private boolean refusesItsDisk(NodeConfig config) {
        try {
            var _ = StoredNodes.in(config.data().resolve("catalog"), config.founders());
            return false;
        } catch (InputException _) {
            timeline.tell("it ends, since its disk is of a cluster with other founders");
            return true;
        }
    }

    /** Only the process dies. Its computer closes its connections, and refuses new ones. */
    void crash(int node) {
        Running dead = running.remove(node);
        if (dead != null) {
            timeline.tell("node " + node + (network.hasPower(node) ? " crashes" : " loses power"));
            dead.program().die();
        }
    }

    void cutPower(int node) {
        network.powerOff(node);
        crash(node);
        Optional.ofNullable(computers.get(node)).ifPresent(computer -> computer.drive.losePower());
    }

    /** It has heard the catalog's leader, and holds all that its logs have committed. */
    boolean isWhole(int node) {
        return find(node)
                .map(Running::core)
                .filter(core -> core.catalog().informed()
                        && SelfCheck.ready(core.pools(), core.catalog())
                        && core.catalog().seatStatus().stream()
                                .allMatch(seat -> seat.phase() == ReplicaStatus.Phase.CURRENT))
                .isPresent();
    }

    boolean knows(int node, String log) {
        return find(node)
                .flatMap(running -> running.core().catalog().directory().poolRow(log))
                .isPresent();
    }

    /** By this node's directory, no unit is leaving the pool, and it has all the shards that it should. */
    boolean hasNoJobUnderWay(int node, String pool) {
        return find(node)
                .flatMap(running -> running.core().catalog().directory().poolRow(pool))
                .filter(row -> row.getTransfers() == 0
                        && !Shards.isBeingSplit(row.getSettings())
                        && ShardSplitter.childrenDue(new ShardTree(row)) == 1)
                .isPresent();
    }

    boolean anyKnowsOfAStoppedTest(String pool) {
        return running.values().stream()
                .flatMap(node -> node.core().catalog().directory().poolRow(pool).stream())
                .anyMatch(row -> row.getSettings().getPrequalification().getStopped());
    }

    /** Stops every node, and takes away what it has of the logs whose names match. */
    void loseLogs(String pattern) {
        for (int node : ids()) {
            cutPower(node);
            for (String kind : List.of("pools", "archive")) {
                Folders.list(home(node).resolve("data").resolve(kind), "").stream()
                        .filter(log -> log.getFileName().toString().matches(pattern))
                        .forEach(Nodes::delete);
            }
        }
    }

    private static void delete(Path path) {
        try {
            Folders.delete(path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path home(int node) {
        return folder.resolve("node-" + node);
    }

    private NodeConfig configure(int node) {
        var text = new StringBuilder("node: " + node + "\ndata: data\nnodes:\n");
        founders.forEach(id -> text.append("  - {id: " + id + ", " + ports(id) + "}\n"));
        if (!founders.contains(node)) {
            text.append("joins: {" + ports(node) + "}\n");
        }
        try {
            Files.createDirectories(home(node).resolve("data"));
            return NodeConfig.read(Files.writeString(home(node).resolve("node.yaml"), text));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String ports(int node) {
        return "host: 127.0.0.1, peer_port: " + (Network.PEER_PORT + node) + ", http_port: "
                + (Network.HTTP_PORT + node) + ", mqtt_port: " + (Network.MQTT_PORT + node)
                + (sited ? ", site: s" + node % 3 : "");
    }
}
