package tidewell.lab;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import tidewell.planner.Planner;
import tidewell.protocol.Layout;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.scenario.Event;
import tidewell.scenario.NodeFault;
import tidewell.scenario.NodeSelector;
import tidewell.testkit.VirtualTime;

/** Three production replicas of one pool in virtual time, the links between them, and the faults that strike them. */
final class Cluster {
    static final int NODES = 3;
    static final List<Integer> MEMBERS = List.of(0, 1, 2);
    static final Layout LAYOUT = new Layout(
            1, MEMBERS.stream().map(id -> new Layout.Holder(id, "lab:" + id)).toList());

    private static final int RESTART_MILLIS = 1_500;

    final VirtualTime time;

    private final PoolSettings settings;
    private final List<Unit> roster;
    private final Supplier<Planner> newPlanner;
    private final Recording recording;
    private final IdealLog log;
    private final List<Node> nodes = new ArrayList<>();
    private final int[] cuts = new int[NODES];
    private final long[] lagMillis = new long[NODES];
    private final long[][] lastArrivalMillis = new long[NODES][NODES];
    private long processes;

    Cluster(PoolCase pool, PoolSettings settings, Supplier<Planner> newPlanner, VirtualTime time, Recording recording) {
        this.settings = settings;
        this.newPlanner = newPlanner;
        this.time = time;
        this.recording = recording;
        roster = pool.roster();
        log = new IdealLog(this, new SplittableRandom(pool.seed()), recording::committed);
        MEMBERS.forEach(id -> nodes.add(start(id)));
    }

    private Node start(int id) {
        var node = new Node(id, ++processes, newPlanner.get(), this);
        node.replica.layout(LAYOUT);
        node.replica.define(1, settings, roster);
        log.start(node);
        return node;
    }

    Node node(int id) {
        return nodes.get(id);
    }

    Node leader() {
        return node(log.leader());
    }

    void advance() {
        log.advance();
    }

    boolean connects(int from, int to) {
        return node(from).isRunning() && node(to).isRunning() && (from == to || cuts[from] + cuts[to] == 0);
    }

    long delayMillis(int from, int to) {
        return from == to ? 0 : Math.max(lagMillis[from], lagMillis[to]);
    }

    void send(Node from, int to, ByteString message) {
        if (cuts[from.id] + cuts[to] == 0) {
            long[] arrivals = lastArrivalMillis[from.id];
            arrivals[to] = Math.max(arrivals[to], time.nowMillis() + delayMillis(from.id, to));
            Node peer = node(to);
            peer.schedule(() -> peer.replica.receive(from.id, message), arrivals[to] - time.nowMillis());
        }
    }

    void noticed(Notice notice) {
        recording.noticed(notice);
    }

    /** Any pool may be led by any node, so a fault on one node strikes this pool's coordinator. */
    void suffer(Event.OnNodes event) {
        List<Integer> hit = event.node() instanceof NodeSelector.Numbered(List<Integer> listed) && listed.size() > 1
                ? listed.stream().map(id -> id % NODES).distinct().toList()
                : List.of(log.leader());
        long forMillis = Math.round(Math.min(event.forSeconds(), Integer.MAX_VALUE) * 1000);
        hit.forEach(id -> strike(node(id), event.fault(), forMillis));
    }

    private void strike(Node node, NodeFault fault, long forMillis) {
        switch (fault) {
            case NodeFault.Kill _, NodeFault.FullDisk _ -> {
                node.become(Node.State.DEAD);
                time.schedule(() -> nodes.set(node.id, start(node.id)), forMillis + RESTART_MILLIS);
            }
            case NodeFault.Pause _ -> {
                node.become(Node.State.PAUSED);
                time.schedule(() -> node.become(Node.State.RUNNING), forMillis);
            }
            case NodeFault.Partition _ -> {
                cuts[node.id]++;
                time.schedule(() -> cuts[node.id]--, forMillis);
            }
            case NodeFault.Lag lag -> lag(node, Math.round(lag.delayMillis()), forMillis);
            case NodeFault.SlowDisk slow -> lag(node, slow.syncMs() / 2, forMillis);
        }
    }

    private void lag(Node node, long delayMillis, long forMillis) {
        lagMillis[node.id] += delayMillis;
        time.schedule(() -> lagMillis[node.id] -= delayMillis, forMillis);
    }
}
