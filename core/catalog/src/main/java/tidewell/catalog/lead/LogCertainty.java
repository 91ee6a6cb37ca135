package tidewell.catalog.lead;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.Poll;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.ReplicaReport;

/**
 * Whether the log can lack versions that were committed. A member that starts cannot tell an old disk from a sound one,
 * and if most are old, only another node's copy or a pool's log shows it. A change before those are heard would make two
 * histories.
 */
public final class LogCertainty {
    private static final long NO_TERM = -1;

    private final NodePolls polls;

    /** Their disks hold as little of this catalog as empty ones. */
    private final Supplier<List<Integer>> strangers;

    /** The pools and shards whose logs have been heard to hold nothing that this one lacks. */
    private final Set<String> agreeing = new HashSet<>();

    private boolean sure;
    private long certainTerm = NO_TERM;

    public LogCertainty(NodePolls polls, Supplier<List<Integer>> strangers) {
        this.strangers = strangers;
        this.polls = polls;
    }

    /** This replica holds all that it has ever acknowledged. */
    public boolean sure() {
        return sure;
    }

    /** By a person's word, or since it has caught up with a leader that is certain. */
    public void assure() {
        sure = true;
    }

    public boolean certainIn(long term) {
        return term == certainTerm;
    }

    /** On the leader, while nothing shows a loss. Once it is empty, it stays so for the term. */
    public Optional<LeaderDoubt> doubt(
            long term, Directory directory, List<Integer> voters, Supplier<NodeCensus> census) {
        if (certainIn(term)) {
            return Optional.empty();
        }
        List<Integer> silent = directory.nodeRows().stream()
                .filter(node -> node.getState() != NodeRow.State.LEAVING)
                .map(NodeRow::getId)
                .filter(node ->
                        polls.freshPoll(node).isEmpty() && !strangers.get().contains(node))
                .toList();
        List<Integer> unsure = voters.stream()
                .filter(node -> polls.freshPoll(node).map(Poll::getUnsure).orElse(true))
                .toList();
        // What follows on from version 0 is another founding, which the nodes of this one ignore. An only member must
        // not
        // begin one by itself: it has had no other member to ask whether the cluster exists.
        if ((directory.version() > 0 || voters.size() == 1) && 2 * unsure.size() > voters.size()) {
            List<String> unheard = silent.isEmpty() ? unheardLogs(directory, census.get()) : List.of();
            List<String> unlisted = silent.isEmpty() ? unlistedLogs(directory, census.get()) : List.of();
            if (!silent.isEmpty() || !unheard.isEmpty() || !unlisted.isEmpty()) {
                return Optional.of(new LeaderDoubt(
                        silent,
                        unheard,
                        unlisted,
                        unsure.stream().filter(node -> !silent.contains(node)).toList()));
            }
        }
        certainTerm = term;
        sure = true;
        agreeing.clear();
        return Optional.empty();
    }

    private List<String> unheardLogs(Directory directory, NodeCensus census) {
        directory.poolRows().stream()
                .filter(group -> hasSaidAll(group, census) || isBlank(group, census))
                .forEach(group -> agreeing.add(group.getSettings().getName()));
        return directory.poolRows().stream()
                .map(group -> group.getSettings().getName())
                .filter(name -> !agreeing.contains(name))
                .toList();
    }

    /** A node sets aside a log that moves away, so these may have come there in versions that are lost. */
    private static List<String> unlistedLogs(Directory directory, NodeCensus census) {
        return census.polls().entrySet().stream()
                .flatMap(poll -> poll.getValue().getIdleLogsList().stream()
                        .filter(log -> directory
                                .poolRow(log)
                                .filter(row -> Directory.hosts(row).contains(poll.getKey())
                                        || isLeftover(row, poll.getKey(), census))
                                .isEmpty())
                        .map(log -> log + " on node " + poll.getKey()))
                .sorted()
                .toList();
    }

    /** The catalog knows that the log was once there, and the group's coordinator knows of no move that the catalog lacks. */
    private static boolean isLeftover(PoolRow group, int node, NodeCensus census) {
        return (group.getFormerHostsList().contains(node)
                        || group.getFoundersList().contains(node))
                && census.coordinator(group)
                        .filter(report -> !report.getMembersList().contains(node))
                        .filter(report -> report.getMembersList().containsAll(group.getReplicasList()))
                        .isPresent();
    }

    /** A damaged log says no more until the catalog has given it a leap. */
    private static boolean hasSaidAll(PoolRow group, NodeCensus census) {
        return Directory.hosts(group).stream()
                .flatMap(node -> census.report(group, node).stream())
                .anyMatch(report -> report.getReady() || report.getDamagedAndAlone());
    }

    /** Such a group may need the catalog to get a coordinator at all. A node that is silent here is not waited for. */
    private static boolean isBlank(PoolRow group, NodeCensus census) {
        return Directory.hosts(group).stream()
                .filter(census::heard)
                .allMatch(node -> census.report(group, node)
                        .filter(ReplicaReport::getBlank)
                        .isPresent());
    }
}
