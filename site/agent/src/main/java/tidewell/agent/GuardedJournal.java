package tidewell.agent;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tidewell.protocol.unit.DeliveryRecord;

/**
 * A journal whose calls may fail, as flash does when it is full or read-only. What could not be saved is kept in memory
 * until it has been, and no failure reaches the agent as an exception.
 */
final class GuardedJournal {
    private final Journal journal;
    private final Warnings warnings = new Warnings();
    /** At most two, since no command is applied while there is one. */
    private final List<DeliveryRecord> unsaved = new ArrayList<>(0);

    private long token;
    private boolean tokenUnsaved;
    /** An append that threw may have been made all the same. */
    private boolean appendInDoubt;

    GuardedJournal(Journal journal) {
        this.journal = journal;
        token = journal.token();
    }

    long token() {
        return token;
    }

    /** A higher token fences from now on, even if it cannot be saved. */
    void see(long seen) {
        if (seen > token) {
            token = seen;
            tokenUnsaved = true;
            save();
        }
    }

    void append(DeliveryRecord record) {
        if (!allSaved() || appendInDoubt) {
            unsaved.add(record);
            save();
            return;
        }
        try {
            journal.append(record);
        } catch (RuntimeException e) {
            appendInDoubt = true;
            unsaved.addFirst(record);
            warnings.failed("write the journal", e);
        }
    }

    /** For the next {@link #save}, since a write may be under way. */
    void keep(DeliveryRecord record) {
        unsaved.add(record);
    }

    /** None is written before an unsaved record, which it would overtake. One that fails is made good by the next. */
    void note(DeliveryRecord soFar) {
        try {
            if (unsaved.isEmpty()) {
                journal.note(soFar);
            }
        } catch (RuntimeException e) {
            warnings.failed("note the open record in the journal", e);
        }
    }

    /** Writes whatever is unsaved, in order. */
    void save() {
        try {
            if (tokenUnsaved) {
                journal.saveToken(token);
                tokenUnsaved = false;
            }
            while (!unsaved.isEmpty()) {
                if (!appendInDoubt || !journal.records().contains(unsaved.getFirst())) {
                    appendInDoubt = true;
                    journal.append(unsaved.getFirst());
                }
                appendInDoubt = false;
                unsaved.removeFirst();
            }
        } catch (RuntimeException e) {
            warnings.failed("write the journal", e);
        }
    }

    boolean allSaved() {
        return !tokenUnsaved && unsaved.isEmpty();
    }

    /** Whether a closed record is in this process's memory alone. */
    boolean risksRecords() {
        return !unsaved.isEmpty();
    }

    int room() {
        try {
            return journal.room();
        } catch (RuntimeException e) {
            warnings.failed("read the journal", e);
            return 0;
        }
    }

    /** The saved ones and then the others. Empty if the journal cannot be read, since a report must skip none. */
    Optional<Collection<DeliveryRecord>> records() {
        try {
            return Optional.of(
                    unsaved.isEmpty()
                            ? journal.records()
                            : Stream.concat(journal.records().stream(), unsaved.stream())
                                    .distinct()
                                    .toList());
        } catch (RuntimeException e) {
            warnings.failed("read the journal", e);
            return Optional.empty();
        }
    }

    void forgetThrough(long stamp) {
        if (!unsaved.isEmpty() && unsaved.removeIf(record -> MemoryJournal.stampOf(record) <= stamp)) {
            // Some write must show that the journal works again.
            tokenUnsaved = true;
        }
        try {
            journal.forgetThrough(stamp);
        } catch (RuntimeException e) {
            warnings.failed("note a receipt in the journal", e);
        }
    }
}
