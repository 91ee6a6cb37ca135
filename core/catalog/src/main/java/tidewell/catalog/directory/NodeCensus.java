package tidewell.catalog.directory;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.catalog.wire.Founding;
import tidewell.catalog.wire.NodeReport;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.Poll;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.ReplicaReport;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.LastingLoads;

/**
 * What the catalog's leader has lately heard from each node.
 *
 * @param polls of the nodes that were heard within {@link #FRESH_MILLIS}
 * @param reports what those polls say, by node and group
 * @param silentMillis how long this leader, and those before it, have missed each node that is absent
 * @param seated the members of the catalog's own Raft group
 */
public record NodeCensus(
        long nowMillis,
        Map<Integer, Poll> polls,
        Map<Integer, Map<String, ReplicaReport>> reports,
        Map<Integer, Long> silentMillis,
        List<Integer> seated) {
    public static final long FRESH_MILLIS = 2_000;

    /** Longer than a restart, so that one does not leave a node without its share of new pools. */
    public static final long ABSENT_MILLIS = 15_000;

    /** Longer than a reboot or a passing partition, and short enough to have all copied again within five minutes. */
    public static final long DEAD_MILLIS = 180_000;

    public boolean heard(int node) {
        return polls.containsKey(node);
    }

    /** It has not been heard for {@link #ABSENT_MILLIS}. */
    public boolean absent(int node) {
        return silentMillis.containsKey(node);
    }

    public boolean dead(int node) {
        return silentMillis.getOrDefault(node, 0L) >= DEAD_MILLIS;
    }

    public Poll.Processor processor(int node) {
        return polls.getOrDefault(node, Poll.getDefaultInstance()).getProcessor();
    }

    /** It is dead, or its disk has taken no write for as long. */
    public boolean needsReplacing(int node) {
        return dead(node) || polls.getOrDefault(node, Poll.getDefaultInstance()).getDiskDead();
    }

    /** The nodes that may be given a replica now. */
    public Set<Integer> homes(Directory directory) {
        return directory.nodeRows().stream()
                .filter(node -> Directory.stays(node) && heard(node.getId()) && !needsReplacing(node.getId()))
                .map(NodeRow::getId)
                .collect(Collectors.toSet());
    }

    /** Enough nodes run to found its shards, and none is away that may soon be back and should then have its part of them. */
    public boolean allowsSplit(PoolRow pool, Directory directory) {
        return homes(directory).size() >= pool.getWantedReplicas()
                && directory.nodeRows().stream().map(NodeRow::getId).allMatch(node -> heard(node) || dead(node));
    }

    /** What a node has said of one group. */
    sealed interface Answer {
        /** It is silent, or has not seen the group's placement as it is now. */
        record Unknown() implements Answer {}

        record NoReplica() implements Answer {}

        record Reported(ReplicaReport report) implements Answer {}
    }

    Answer answer(PoolRow pool, int node) {
        Poll poll = polls.get(node);
        if (poll == null || poll.getVersion() < Lineups.version(pool)) {
            return new Answer.Unknown();
        }
        ReplicaReport report =
                reports.getOrDefault(node, Map.of()).get(pool.getSettings().getName());
        return report == null ? new Answer.NoReplica() : new Answer.Reported(report);
    }

    /** For a step that waits until a replica has said something. That it is empty shows nothing. */
    public Optional<ReplicaReport> report(PoolRow pool, int node) {
        return answer(pool, node) instanceof Answer.Reported(var report) ? Optional.of(report) : Optional.empty();
    }

    public boolean holdsNothingOf(PoolRow pool, int node) {
        return answer(pool, node) instanceof Answer.NoReplica;
    }

    /** What the pool's hosts have lately said, however old their copies of its placement. */
    public Stream<ReplicaReport> latest(PoolRow pool) {
        return Directory.hosts(pool).stream()
                .flatMap(node -> Stream.ofNullable(reports.getOrDefault(node, Map.of())
                        .get(pool.getSettings().getName())));
    }

    /** What a log may still have in force, by the word of a replica that has this version. Empty if none knows. */
    public Optional<LastingLoads> loads(PoolRow log, long version) {
        return latest(log)
                .filter(report -> report.hasLoads() && report.getEnrolmentVersion() >= version)
                .filter(report -> !report.getLost() && !report.getDisputesDefinition())
                .max(Comparator.comparing(ReplicaReport::getReady).thenComparingLong(ReplicaReport::getEpoch))
                .map(ReplicaReport::getLoads);
    }

    /** As {@link #latest}: some replica has said that it coordinates. */
    public boolean hearsCoordinator(PoolRow pool) {
        String name = pool.getSettings().getName();
        return Directory.hosts(pool).stream()
                .anyMatch(node -> Optional.ofNullable(
                                reports.getOrDefault(node, Map.of()).get(name))
                        .filter(report -> report.getReady() && report.getCoordinator() == node)
                        .isPresent());
    }

    /** The replica has caught up, with its sealed segments too. */
    public boolean ready(PoolRow pool, int node) {
        return report(pool, node)
                .filter(report -> report.getReady() && report.getWhole())
                .isPresent();
    }

    /** The node runs and knows the pool's placement, and yet its replica is not ready. */
    public boolean failing(PoolRow pool, int node) {
        return !(answer(pool, node) instanceof Answer.Unknown) && !ready(pool, node);
    }

    /** The report of the replica that says it coordinates. */
    public Optional<ReplicaReport> coordinator(PoolRow pool) {
        return Directory.hosts(pool).stream()
                .flatMap(node ->
                        report(pool, node)
                                .filter(report -> report.getReady() && report.getCoordinator() == node)
                                .stream())
                .findFirst();
    }

    /** It is new, and waits for no node that is away. */
    private boolean isStarting(PoolRow pool, int node) {
        return pool.getReplicasList().stream().allMatch(this::heard)
                && (pool.getFounding() != Founding.FOUNDED
                        || report(pool, node)
                                .filter(own -> own.getAwaitsCatalog() && own.getCoordinator() != ReplicatedLog.NOBODY)
                                .isPresent());
    }

    public List<NodeReport> survey(Directory directory) {
        var byNode = new TreeMap<Integer, NodeReport.Builder>();
        for (var node : directory.nodeRows()) {
            var poll = polls.getOrDefault(node.getId(), Poll.getDefaultInstance());
            boolean seatReady = node.getSeat() != NodeRow.Seat.MEMBER || poll.getSeated();
            byNode.put(
                    node.getId(),
                    NodeReport.newBuilder()
                            .setId(node.getId())
                            .setHeard(heard(node.getId()))
                            .setProcessId(poll.getProcessId())
                            .setReady(heard(node.getId()) && seatReady));
        }
        for (var pool : directory.poolRows()) {
            for (int node : Directory.hosts(pool)) {
                var report = Objects.requireNonNull(byNode.get(node));
                report.setReady(report.getReady() && ready(pool, node));
                if (isStarting(pool, node)) {
                    report.addStarting(pool.getSettings().getName());
                }
                if (report(pool, node)
                        .filter(own -> own.getCoordinator() == node)
                        .isPresent()) {
                    report.addCoordinates(pool.getSettings().getName());
                } else if (answer(pool, node) instanceof Answer.Unknown
                        && coordinator(pool).isEmpty()) {
                    report.addMayCoordinate(pool.getSettings().getName());
                }
            }
        }
        return byNode.values().stream().map(NodeReport.Builder::build).toList();
    }
}
