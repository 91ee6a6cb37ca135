package tidewell.lab;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.placement.ShardHandover;
import tidewell.catalog.wire.PoolRow;
import tidewell.dispatch.PoolReplica;
import tidewell.dispatch.overload.TickLength;
import tidewell.dispatch.status.PoolStatus;
import tidewell.planner.Planner;
import tidewell.protocol.Layout;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Unit;
import tidewell.scenario.Event;
import tidewell.scenario.NodeFault;
import tidewell.scenario.NodeSelector;
import tidewell.testkit.VirtualTime;

/** The production replicas of one pool in virtual time, the links between their machines, and the faults that strike those. */
final class Cluster {
    private static final int RESTART_MILLIS = 1_500;
    private static final int CATALOG_EVERY_MILLIS = 500;

    final VirtualTime time;

    private final Supplier<Planner> newPlanner;
    private final Recording recording;
    private final SplittableRandom random;
    private final Sharding sharding;
    private final Map<Integer, Group> groups = new TreeMap<>();
    private final ShardHandover handover = new ShardHandover();
    private final Node.State[] states;
    private final int[] cuts;
    private final long[] lagMillis;
    private final long[][] lastArrivalMillis;
    private List<Unit> roster;
    private ShardTree tree;
    private long version;
    private Layout layout = new Layout(0, List.of());
    private long processes;

    Cluster(PoolCase pool, PoolSettings settings, Supplier<Planner> newPlanner, VirtualTime time, Recording recording) {
        this.newPlanner = newPlanner;
        this.time = time;
        this.recording = recording;
        roster = pool.roster();
        random = new SplittableRandom(pool.seed());
        sharding = pool.sharding();
        states = new Node.State[sharding.machines()];
        Arrays.fill(states, Node.State.RUNNING);
        cuts = new int[states.length];
        lagMillis = new long[states.length];
        lastArrivalMillis = new long[states.length][states.length];
        var empty = new ShardTree(PoolRow.newBuilder().setSettings(settings).build());
        PoolRow founded = empty.split(sharding.splitAtSeconds() < 0 ? sharding.shards() : 0)
                .pool();
        tree = new ShardTree(founded.toBuilder()
                .setSlots(roster.size())
                .setOneBucket(founded.getOneBucket() || sharding.crowded())
                .build());
        redefine(tree);
    }

    void schedule(Schedule schedule) {
        settings(pool -> pool.toBuilder().setSchedule(schedule).build());
    }

    void settings(UnaryOperator<PoolSettings> change) {
        redefine(new ShardTree(tree.pool().toBuilder()
                .setSettings(change.apply(tree.pool().getSettings()))
                .build()));
    }

    /** The fleet desk changes what is enrolled of the units. The batteries stay as they are. */
    void amend(UnaryOperator<Unit> change) {
        roster = roster.stream().map(change).toList();
        redefine(tree);
    }

    void gatherBuckets() {
        redefine(new ShardTree(tree.pool().toBuilder().setOneBucket(true).build()));
    }

    void split() {
        redefine(tree.split(sharding.shards()));
        handOver();
    }

    private void handOver() {
        IntFunction<Optional<Long>> epochs = shard -> Optional.of(group(shard).leader())
                .filter(leader -> leader.isRunning() && group(shard).log.isLed())
                .flatMap(leader -> leader.replica.status())
                .filter(status -> status.enrolmentVersion() >= version)
                .map(PoolStatus::epoch);
        handover.next(tree, epochs, time.nowMillis()).map(tree::with).ifPresent(this::redefine);
        if (ShardHandover.isUnderWay(tree)) {
            time.schedule(this::handOver, CATALOG_EVERY_MILLIS);
        }
    }

    private void redefine(ShardTree next) {
        tree = next;
        version++;
        for (int shard = Shards.NONE; shard < tree.shards().size(); shard++) {
            groups.computeIfAbsent(
                    shard, number -> new Group(number, states.length, this, random, recording::committed));
        }
        layout = layoutOf(Shards.NONE);
        for (Group group : groups.values()) {
            for (int machine : group.members) {
                Node node = group.nodeByMachine.get(machine);
                if (node == null) {
                    start(group, machine);
                } else {
                    node.run(() -> inform(group, node));
                }
            }
        }
    }

    private Layout layoutOf(int shard) {
        return tree.layoutOf(shard, version, number -> group(number).holders());
    }

    private void inform(Group group, Node node) {
        PoolSettings settings = group.shard == Shards.NONE
                ? tree.pool().getSettings()
                : tree.settingsOf(tree.shards().get(group.shard));
        node.replica.layout(layoutOf(group.shard));
        node.replica.define(version, settings, tree.unitsOf(settings, roster));
    }

    private void start(Group group, int machine) {
        var node = new Node(machine, group.shard, ++processes, newPlanner, this);
        if (sharding.crowded()) {
            node.replica.tickBy(new TickLength(1));
        }
        group.nodeByMachine.put(machine, node);
        inform(group, node);
        group.log.start(node);
        node.become(states[machine]);
    }

    Group group(int shard) {
        return Objects.requireNonNull(groups.get(shard));
    }

    Layout layout() {
        return layout;
    }

    Node leader() {
        return group(Shards.NONE).leader();
    }

    void advance() {
        groups.values().forEach(group -> group.log.advance());
    }

    boolean isDead(int machine) {
        return states[machine] == Node.State.DEAD;
    }

    boolean connects(int from, int to) {
        return states[from] == Node.State.RUNNING
                && states[to] == Node.State.RUNNING
                && (from == to || cuts[from] + cuts[to] == 0);
    }

    long delayMillis(int from, int to) {
        return from == to ? 0 : Math.max(lagMillis[from], lagMillis[to]);
    }

    void send(int from, int to, int shard, Consumer<PoolReplica> receive) {
        Node peer = group(shard).nodeByMachine.get(to);
        if (peer != null && (from == to || cuts[from] + cuts[to] == 0)) {
            long[] arrivals = lastArrivalMillis[from];
            arrivals[to] = Math.max(arrivals[to], time.nowMillis() + delayMillis(from, to));
            peer.schedule(() -> receive.accept(peer.replica), arrivals[to] - time.nowMillis());
        }
    }

    void noticed(Notice notice) {
        recording.noticed(notice);
    }

    /** Any pool may be led by any node, so a fault on one node strikes the coordinator of a pool with one log. */
    void suffer(Event.OnNodes event) {
        List<Integer> hit = event.node() instanceof NodeSelector.Numbered(List<Integer> listed)
                        && (listed.size() > 1 || groups.size() > 1)
                ? listed.stream().map(id -> id % states.length).distinct().toList()
                : List.of(leader().id);
        long forMillis = Math.round(Math.min(event.forSeconds(), Integer.MAX_VALUE) * 1000);
        hit.forEach(machine -> strike(machine, event.fault(), forMillis));
    }

    private void strike(int machine, NodeFault fault, long forMillis) {
        switch (fault) {
            case NodeFault.Kill _, NodeFault.FullDisk _ -> {
                become(machine, Node.State.DEAD);
                time.schedule(() -> restart(machine), forMillis + RESTART_MILLIS);
            }
            case NodeFault.Pause _ -> {
                become(machine, Node.State.PAUSED);
                time.schedule(() -> become(machine, Node.State.RUNNING), forMillis);
            }
            case NodeFault.Partition _ -> {
                cuts[machine]++;
                time.schedule(() -> cuts[machine]--, forMillis);
            }
            case NodeFault.Lag lag -> lag(machine, Math.round(lag.delayMillis()), forMillis);
            case NodeFault.SlowCpu slow -> lag(machine, Math.round(50 * Math.max(0, 1 - slow.share())), forMillis);
            case NodeFault.SlowDisk slow -> lag(machine, slow.syncMs() / 2, forMillis);
        }
    }

    private void become(int machine, Node.State state) {
        states[machine] = states[machine] == Node.State.DEAD ? Node.State.DEAD : state;
        groupsOn(machine).forEach(group -> group.node(machine).become(state));
    }

    private void restart(int machine) {
        states[machine] = Node.State.RUNNING;
        groupsOn(machine).forEach(group -> start(group, machine));
    }

    private Stream<Group> groupsOn(int machine) {
        return groups.values().stream().filter(group -> group.members.contains(machine));
    }

    private void lag(int machine, long delayMillis, long forMillis) {
        lagMillis[machine] += delayMillis;
        time.schedule(() -> lagMillis[machine] -= delayMillis, forMillis);
    }
}
