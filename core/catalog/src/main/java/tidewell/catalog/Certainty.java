package tidewell.catalog;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.Poll;

/**
 * Whether the log can lack versions that were committed. A member that starts cannot tell an old disk from a sound one,
 * and if most are old, only another node's copy shows it. A change before that node is heard would make two histories.
 */
final class Certainty {
    private static final long NO_TERM = -1;

    private final Attendance attendance;

    /** Their disks hold as little of this catalog as empty ones. */
    private final Supplier<List<Integer>> strangers;

    private boolean sure;
    private long certainTerm = NO_TERM;

    Certainty(Attendance attendance, Supplier<List<Integer>> strangers) {
        this.strangers = strangers;
        this.attendance = attendance;
    }

    /** This replica holds all that it has ever acknowledged. */
    boolean sure() {
        return sure;
    }

    /** By a person's word, or since it has caught up with a leader that is certain. */
    void assure() {
        sure = true;
    }

    boolean certainIn(long term) {
        return term == certainTerm;
    }

    /** On the leader, while nothing shows a loss. Once it is empty, it stays so for the term. */
    Optional<Doubt> doubt(long term, Directory directory, List<Integer> voters) {
        if (certainIn(term)) {
            return Optional.empty();
        }
        List<Integer> silent = directory.nodeRows().stream()
                .filter(node -> node.getState() != NodeRow.State.LEAVING)
                .map(NodeRow::getId)
                .filter(node ->
                        attendance.freshPoll(node).isEmpty() && !strangers.get().contains(node))
                .toList();
        List<Integer> unsure = voters.stream()
                .filter(node -> attendance.freshPoll(node).map(Poll::getUnsure).orElse(true))
                .toList();
        // What follows on from version 0 is another founding, which the nodes of this one ignore.
        if (directory.version() > 0 && !silent.isEmpty() && 2 * unsure.size() > voters.size()) {
            return Optional.of(new Doubt(
                    silent,
                    unsure.stream().filter(node -> !silent.contains(node)).toList()));
        }
        certainTerm = term;
        sure = true;
        return Optional.empty();
    }
}
