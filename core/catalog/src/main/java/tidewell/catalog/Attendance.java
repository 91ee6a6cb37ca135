package tidewell.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.Poll;
import tidewell.catalog.wire.ReplicaReport;
import tidewell.protocol.Clock;

/** Each node's last poll, from which a leader takes its {@link Census}. */
final class Attendance {
    private record Heard(Poll poll, Map<String, ReplicaReport> reports, long atMillis) {}

    private final Clock clock;
    private final Map<Integer, Heard> heard = new HashMap<>();

    /** Since a node was last heard, or first missed. */
    private final Map<Integer, Long> silentSinceMillis = new HashMap<>();

    Attendance(Clock clock) {
        this.clock = clock;
    }

    void heard(int node, Poll poll) {
        var reports = poll.getReplicasList().stream()
                .collect(Collectors.toMap(ReplicaReport::getPool, report -> report, (first, _) -> first));
        heard.put(node, new Heard(poll, reports, clock.nowMillis()));
        silentSinceMillis.put(node, clock.nowMillis());
    }

    void tick() {
        long now = clock.nowMillis();
        heard.values().removeIf(last -> now - last.atMillis() > Census.ABSENT_MILLIS);
    }

    /** Nodes poll only the leader, so none is absent to one that has not led for long. */
    Census census(Directory directory, List<Integer> seated, long ledMillis) {
        var polls = new HashMap<Integer, Poll>();
        var reports = new HashMap<Integer, Map<String, ReplicaReport>>();
        long now = clock.nowMillis();
        heard.forEach((node, last) -> {
            if (now - last.atMillis() <= Census.FRESH_MILLIS) {
                polls.put(node, last.poll());
                reports.put(node, last.reports());
            }
        });
        var absent = directory.nodeRows().stream()
                .map(NodeRow::getId)
                .filter(node -> ledMillis > Census.ABSENT_MILLIS && !heard.containsKey(node))
                .collect(Collectors.toSet());
        var dead = absent.stream()
                .filter(node -> Math.min(ledMillis, now - silentSinceMillis.computeIfAbsent(node, _ -> now))
                        > Census.DEAD_MILLIS)
                .collect(Collectors.toSet());
        return new Census(now, polls, reports, absent, dead, List.copyOf(seated));
    }

    boolean anyKnowsLaterThan(long version) {
        return heard.values().stream().anyMatch(last -> last.poll().getVersion() > version);
    }
}
