package tidewell.replication;

import java.util.Optional;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.replication.format.Envelope;

/**
 * Tells two foundings of one group apart. A sole founder that has lost its disk, and hears nobody, cannot know that the
 * group exists. Its new log would use the old one's terms and indexes, and Raft would take the two for the same. So it
 * draws a random mark, which every replica keeps and every message carries.
 */
final class Lineage {
    private static final Logger LOG = LoggerFactory.getLogger(Lineage.class);

    /** The group has several founders, or was founded before there were marks, or this replica has yet to learn it. */
    private static final long UNMARKED = 0;

    private final RaftLog.Group group;
    private final Store store;
    private long mark;
    private Optional<String> conflict = Optional.empty();

    Lineage(RaftLog.Group group, Store store, long storedMark) {
        this.group = group;
        this.store = store;
        mark = storedMark;
    }

    /** Called when no member has any history. */
    void found(RandomGenerator random) {
        if (group.foundsAlone()) {
            adopt(random.nextLong() | 1);
        }
    }

    /** Whether a message belongs to this replica's history. One with an empty log follows whoever leads. */
    boolean admits(int from, Envelope envelope, boolean logEmpty) {
        long theirs = envelope.getLineage();
        if (theirs == UNMARKED || theirs == mark) {
            // Once the founder has been emptied, it speaks with no mark and then with this one.
            conflict = conflict.filter(_ -> from != group.founders().getFirst());
            return true;
        }
        if (mark == UNMARKED || logEmpty) {
            if (Envelopes.isRequest(envelope)) {
                adopt(theirs);
            }
            return true;
        }
        if (conflict.isEmpty()) {
            conflict = Optional.of(describe(from));
            LOG.error(conflict.orElseThrow());
        }
        return false;
    }

    void stamp(Envelope.Builder envelope) {
        envelope.setLineage(mark);
    }

    Optional<String> conflict() {
        return conflict;
    }

    private void adopt(long next) {
        mark = next;
        store.lineage(next);
    }

    private String describe(int peer) {
        int founder = group.founders().getFirst();
        return ("%s was founded twice, so nodes %d and %d ignore each other. Node %d lost its disk while it could not hear"
                        + " the others: stop it, empty its data folder, and start it while they run")
                .formatted(group.name(), group.self(), peer, founder);
    }
}
