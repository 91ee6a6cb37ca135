package tidewell.catalog.lead;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.Poll;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.ReplicaReport;
import tidewell.protocol.Clock;
import tidewell.protocol.Shards;

/** Each node's last poll, from which a leader takes its {@link NodeCensus}. */
public final class NodePolls {
    private record Heard(Poll poll, Map<String, ReplicaReport> reports, long atMillis) {}

    private final Clock clock;
    private final Map<Integer, Heard> heard = new HashMap<>();

    /** Since a node was last heard, or first missed. */
    private final Map<Integer, Long> silentSinceMillis = new HashMap<>();

    public NodePolls(Clock clock) {
        this.clock = clock;
    }

    public void heard(int node, Poll poll) {
        var reports = poll.getReplicasList().stream()
                .collect(Collectors.toMap(ReplicaReport::getPool, report -> report, (first, _) -> first));
        heard.put(node, new Heard(poll, reports, clock.nowMillis()));
        silentSinceMillis.put(node, clock.nowMillis());
    }

    public void tick() {
        long now = clock.nowMillis();
        heard.values().removeIf(last -> now - last.atMillis() > NodeCensus.ABSENT_MILLIS);
    }

    /** Nodes poll only the leader, so a new one counts on from what those before it have logged. */
    public void beginTerm(Directory directory) {
        long now = clock.nowMillis();
        for (var node : directory.nodeRows()) {
            boolean fresh = heard.containsKey(node.getId())
                    && now - silentSinceMillis.getOrDefault(node.getId(), now) <= NodeCensus.FRESH_MILLIS;
            silentSinceMillis.put(node.getId(), fresh ? now : now - node.getSilentMs());
        }
    }

    /** None is absent to a leader that has not led for long enough to be found. */
    public NodeCensus census(Directory directory, List<Integer> seated, long ledMillis) {
        var polls = new HashMap<Integer, Poll>();
        var reports = new HashMap<Integer, Map<String, ReplicaReport>>();
        long now = clock.nowMillis();
        heard.forEach((node, last) -> {
            if (now - last.atMillis() <= NodeCensus.FRESH_MILLIS) {
                polls.put(node, last.poll());
                reports.put(node, last.reports());
            }
        });
        var absent = new HashMap<Integer, Long>();
        for (var node : directory.nodeRows()) {
            long silentMillis = now - silentSinceMillis.computeIfAbsent(node.getId(), _ -> now);
            if (ledMillis >= NodeCensus.FRESH_MILLIS && silentMillis > NodeCensus.ABSENT_MILLIS) {
                absent.put(node.getId(), silentMillis);
            }
        }
        return new NodeCensus(now, polls, reports, absent, List.copyOf(seated));
    }

    public boolean heardWithin(int node, long millis) {
        Heard last = heard.get(node);
        return last != null && clock.nowMillis() - last.atMillis() <= millis;
    }

    public Optional<Poll> freshPoll(int node) {
        return Optional.ofNullable(heard.get(node))
                .filter(_ -> heardWithin(node, NodeCensus.FRESH_MILLIS))
                .map(Heard::poll);
    }

    public List<Integer> contradictedBy(Directory directory) {
        return heard.entrySet().stream()
                .filter(last -> directory.contradicts(last.getValue().poll()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** A pool or shard whose log has taken a definition that is not in this history. A replica that is kept out has no say. */
    public Optional<String> groupBeyond(Directory directory) {
        return heard.entrySet().stream()
                .flatMap(last -> last.getValue().poll().getReplicasList().stream()
                        .filter(report -> report.getReady() || report.getCoordinator() == last.getKey()))
                .filter(report -> report.getDisputesDefinition()
                        || report.getEnrolmentVersion() > definedAt(directory, report.getPool()))
                .map(ReplicaReport::getPool)
                .findFirst();
    }

    private static long definedAt(Directory directory, String group) {
        return directory
                .poolRow(Shards.poolOf(group))
                .map(PoolRow::getDefinitionVersion)
                .orElse(0L);
    }

    public boolean anyKnowsLaterThan(long version) {
        return heard.values().stream().anyMatch(last -> last.poll().getVersion() > version);
    }
}
