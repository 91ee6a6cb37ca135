package tidewell.verification.world;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import tidewell.replication.ReplicaStatus;
import tidewell.replication.ReplicaStatus.Need;

/** A person who resizes the group and ends its waits, and who never says what is not true. */
public final class Keeper {
    private static final long LONGEST_RETURN_MILLIS = 6_000;

    private final Cluster<?> cluster;
    private final Timeline timeline;
    private final NodeFaults faults;
    private final Map<String, Long> counts;
    private final Set<Integer> toEmpty = new TreeSet<>();
    private int listed;
    private boolean over;

    public Keeper(Cluster<?> cluster, NodeFaults faults, Map<String, Long> counts) {
        this.cluster = cluster;
        this.faults = faults;
        this.counts = counts;
        timeline = cluster.timeline;
        listed = cluster.wanted().size();
        timeline.every(100, this::listGrowth);
        timeline.every(1_000, this::emptyTheKeptOut);
        timeline.every(timeline.spread(200, 3_000), () -> {
            if (!over) {
                cluster.running().forEach(replica -> replica.life.execute(() -> endWait(replica)));
            }
        });
        timeline.every(timeline.spread(2_000, 12_000), this::resize);
    }

    public void end() {
        over = true;
        List.copyOf(toEmpty).forEach(this::empty);
    }

    private void endWait(Cluster.Replica<?> replica) {
        ReplicaStatus status = replica.log.status();
        if (over || faults.forgetful().contains(replica.node)) {
            return;
        }
        if (status.need() == Need.WORD_FOR_DISK) {
            timeline.tell("a word for the disk of node " + replica.node + ", without " + status.waitingFor());
            replica.log.vouch();
            counts.merge("words for a disk", 1L, Long::sum);
        } else if (status.need() == Need.WORD_FOR_LOST_VOTERS
                && faults.forgetful().isEmpty()
                && status.waitingFor().size() <= (listed - 1) / 2
                && status.waitingFor().stream()
                        .allMatch(node -> cluster.find(node).isEmpty())) {
            giveUp(replica, status.waitingFor());
        }
    }

    /** Those nodes are lost disks from then on, and are emptied before they run again. */
    private void giveUp(Cluster.Replica<?> replica, List<Integer> gone) {
        timeline.tell("node " + replica.node + " is told to give up " + gone);
        replica.log.vouch(gone);
        counts.merge("voters given up", (long) gone.size(), Long::sum);
        for (int node : gone) {
            faults.lost(node);
            toEmpty.add(node);
            cluster.keepDown(node, true);
            timeline.after(timeline.spread(100, LONGEST_RETURN_MILLIS), () -> empty(node));
        }
    }

    /** So is one that was down at the word and has a longer log, or that got one from replicas which had not heard of it. */
    private void emptyTheKeptOut() {
        for (int node : cluster.wanted()) {
            if (cluster.find(node)
                    .flatMap(replica -> replica.log.status().conflict())
                    .filter(problem -> problem.contains("without node " + node + ","))
                    .isPresent()) {
                cluster.cutPower(node);
                toEmpty.add(node);
                empty(node);
            }
        }
    }

    private void empty(int node) {
        if (toEmpty.remove(node)) {
            cluster.volume(node).replaceWith(Map.of());
            timeline.tell("node " + node + " is emptied");
            faults.lost(node);
            cluster.keepDown(node, false);
            cluster.start(node);
        }
    }

    /** As the catalog does, it goes from one odd size to the next, and only when the last change is over. */
    private void resize() {
        if (over || listed != cluster.wanted().size() || !cluster.settled()) {
            return;
        }
        int size = listed == 3 ? timeline.anyOf(List.of(1, 5)) : 3;
        if (size < listed && !faults.forgetful().isEmpty()) {
            return;
        }
        List<Integer> nodes = IntStream.range(0, size).boxed().toList();
        counts.merge(size < listed ? "shrinkings" : listed == 1 ? "growths from one" : "growths", 1L, Long::sum);
        cluster.want(nodes);
        nodes.forEach(cluster::start);
        list(Math.min(size, listed));
    }

    private void listGrowth() {
        if (listed < cluster.wanted().size() && cluster.settled()) {
            list(cluster.wanted().size());
        }
    }

    private void list(int size) {
        listed = size;
        cluster.chronicle.resize(size);
        faults.resize(size);
    }
}
