package tidewell.verification.world;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Draws faults for nodes, disks and the network between them. They overlap freely, with one limit, which is the
 * promises' own: at any time only a minority has lost state and not yet caught up.
 */
public final class NodeFaults {
    private static final long LONGEST_MILLIS = 8_000;
    private static final int SPARE_NODES = 2;

    private final Cluster<?> cluster;
    private final Timeline timeline;
    private int replicas;
    private boolean moves = true;
    private final List<Runnable> menu = new ArrayList<>();
    private final List<Runnable> undone = new ArrayList<>();
    private final Map<Integer, List<Map<String, ByteString>>> backups = new HashMap<>();
    private final Set<Integer> forgetful = new TreeSet<>();
    private final Set<Integer> leftAlone = new TreeSet<>();
    private boolean over;

    /** Each run draws from its own part of the menu, so that rare mixes get whole runs to themselves. */
    public NodeFaults(Cluster<?> cluster) {
        this.cluster = cluster;
        timeline = cluster.timeline;
        replicas = cluster.wanted().size();
        List<Runnable> all = List.of(
                () -> crash(victim()),
                this::blackout,
                this::falseRefusals,
                this::pause,
                this::partition,
                this::storm,
                this::emptyDisk,
                this::oldDisk,
                this::flipByte,
                this::slowDisk,
                this::fullDisk,
                this::handOver,
                this::move);
        all.stream().filter(_ -> timeline.chance(0.4)).forEach(menu::add);
        menu.add(timeline.anyOf(all));
    }

    /** No fault picks this node, so if it is down it stays down. */
    public void leaveAlone(int node) {
        leftAlone.add(node);
    }

    /** For a run in which another decides on the members. */
    public void makeNoMoves() {
        moves = false;
    }

    void resize(int size) {
        replicas = size;
    }

    /** Its earlier disks are gone with it. */
    void lost(int node) {
        backups.remove(node);
        forgetful.add(node);
    }

    /** Those that have lost state, and not yet caught up. */
    Set<Integer> forgetful() {
        forgetful.removeIf(other ->
                cluster.find(other).filter(replica -> replica.log.caughtUp()).isPresent());
        return forgetful;
    }

    /** Starts faults, about {@code gapMillis} apart, until {@link #end}. */
    public void begin(long gapMillis) {
        timeline.after(timeline.random().nextLong(2 * gapMillis), () -> {
            if (!over) {
                begin(gapMillis);
                for (int node : nodes()) {
                    backups.computeIfAbsent(node, _ -> new ArrayList<>())
                            .add(cluster.volume(node).image());
                }
                timeline.anyOf(menu).run();
            }
        });
    }

    public void end() {
        over = true;
        List.copyOf(undone).forEach(this::undo);
        cluster.running().forEach(replica -> replica.life.pauseAtStep(0, 0));
        timeline.tell("the faults end");
    }

    private void crash(int node) {
        if (timeline.chance(0.5)) {
            cluster.crash(node);
        } else {
            cluster.cutPower(node);
        }
        forAWhile(() -> cluster.start(node));
    }

    private void blackout() {
        for (var replica : cluster.running()) {
            cluster.cutPower(replica.node);
            forAWhile(() -> cluster.start(replica.node));
        }
    }

    /** As from a firewall that rejects. It makes rosters change far more often than crashes do. */
    private void falseRefusals() {
        int node = victim();
        timeline.tell("node " + node + " seems to refuse connections");
        Cluster.Cut cut = cluster.cut(Set.of(node), timeline.chance(0.4));
        Runnable refuse = () -> nodes().stream()
                .filter(peer -> peer != node)
                .forEach(peer -> cluster.onLoop(peer, replica -> replica.log.disconnected(node)));
        refuse.run();
        timeline.after(500, refuse);
        forAWhile(() -> cluster.mend(cut));
    }

    private void pause() {
        long millis = duration();
        cluster.find(victim()).ifPresent(replica -> {
            timeline.tell("node " + replica.node + " is about to pause for " + millis + " ms");
            replica.life.pauseAtStep(timeline.random().nextInt(1, 80), millis);
        });
    }

    private void partition() {
        var side = new TreeSet<>(Set.of(victim()));
        IntStream.range(0, timeline.random().nextInt(Math.max(1, replicas - 1)))
                .forEach(_ -> side.add(timeline.anyOf(nodes())));
        Cluster.Cut cut = cluster.cut(side, timeline.chance(0.4));
        forAWhile(() -> cluster.mend(cut));
    }

    private void storm() {
        cluster.weather(Weather.storm(timeline));
        forAWhile(() -> cluster.weather(Weather.LAN));
    }

    private void emptyDisk() {
        int node = victim();
        forget(node, "an empty disk", () -> cluster.volume(node).replaceWith(Map.of()));
    }

    private void oldDisk() {
        int node = victim();
        var image = timeline.anyOf(backups.getOrDefault(node, List.of(Map.of())));
        forget(node, "an old disk", () -> cluster.volume(node).replaceWith(image));
    }

    private void flipByte() {
        int node = victim();
        forget(node, "a flipped byte", () -> {
            var files = cluster.volume(node).image().entrySet().stream()
                    .filter(file -> !file.getValue().isEmpty())
                    .toList();
            if (!files.isEmpty()) {
                var file = timeline.anyOf(files);
                cluster.volume(node)
                        .flipByte(
                                file.getKey(),
                                timeline.random().nextInt(file.getValue().size()));
            }
        });
    }

    private void forget(int node, String what, Runnable harm) {
        if (forgetful().contains(node) || forgetful.size() < (replicas - 1) / 2) {
            forgetful.add(node);
            if (timeline.chance(0.5)) {
                cluster.crash(node);
            }
            cluster.cutPower(node);
            timeline.tell("node " + node + " gets " + what);
            harm.run();
            forAWhile(() -> cluster.start(node));
        }
    }

    private void slowDisk() {
        long millis = timeline.spread(20, 1_500);
        for (int node : timeline.chance(0.3) ? nodes() : List.of(victim())) {
            timeline.tell("node " + node + " takes " + millis + " ms to sync");
            cluster.volume(node).slow(millis);
            forAWhile(() -> cluster.volume(node).slow(0));
        }
    }

    private void fullDisk() {
        int node = victim();
        timeline.tell("node " + node + " has a full disk");
        cluster.volume(node).full(true);
        forAWhile(() -> cluster.volume(node).full(false));
    }

    private void handOver() {
        int successor = timeline.anyOf(nodes());
        timeline.tell("a handover to node " + successor);
        cluster.leader().ifPresent(leader -> leader.log.handOver(successor));
    }

    /** Swaps a member for a spare node, or for one that has left and still has its old log. */
    private void move() {
        var voters = new ArrayList<>(cluster.wanted());
        int newcomer = timeline.random().nextInt(replicas + SPARE_NODES);
        if (moves && !voters.contains(newcomer) && !cluster.chronicle.sequence().isEmpty()) {
            voters.set(timeline.random().nextInt(replicas), newcomer);
            cluster.want(voters);
            cluster.start(newcomer);
        }
    }

    private List<Integer> nodes() {
        return cluster.wanted().stream()
                .filter(node -> !leftAlone.contains(node))
                .toList();
    }

    /** Most often the leader. */
    private int victim() {
        int anyone = timeline.anyOf(nodes());
        return timeline.chance(0.4)
                ? cluster.leader().map(leader -> leader.node).orElse(anyone)
                : anyone;
    }

    private long duration() {
        return timeline.chance(0.5) ? timeline.spread(1, 1_000) : timeline.spread(1_000, LONGEST_MILLIS);
    }

    private void forAWhile(Runnable undo) {
        undone.add(undo);
        timeline.after(duration(), () -> undo(undo));
    }

    private void undo(Runnable undo) {
        if (undone.remove(undo)) {
            undo.run();
        }
    }
}
