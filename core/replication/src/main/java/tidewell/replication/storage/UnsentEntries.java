package tidewell.replication.storage;

import java.util.List;
import tidewell.replication.format.LogItem;
import tidewell.replication.format.Roster;

/**
 * Release 0.6.0 could append an entry that was too large to send, and then committed nothing more. No other replica has
 * such an entry. So unless its leader voted alone it never took effect, and is read as one that does nothing.
 */
public final class UnsentEntries {
    private static final int MOST_SENT_BYTES = 64 << 20;

    private UnsentEntries() {}

    public static StoredState voided(StoredState found, List<Integer> founders) {
        List<LogItem> entries = found.entries().stream()
                .map(entry -> entry.getPayload().size() > MOST_SENT_BYTES && !hadSoleVoter(entry, found, founders)
                        ? entry.toBuilder().clearPayload().build()
                        : entry)
                .toList();
        return new StoredState(found.term(), found.snapshot(), entries, found.committedIndex());
    }

    /** From then to the end of its term. Later terms do not count, so that every start comes to the same answer. */
    private static boolean hadSoleVoter(LogItem large, StoredState found, List<Integer> founders) {
        Roster roster = found.firstRoster(founders);
        for (LogItem entry : found.entries()) {
            if (entry.getTerm() > large.getTerm()) {
                break;
            }
            roster = entry.hasRoster() ? entry.getRoster() : roster;
            if (entry.getIndex() >= large.getIndex() && roster.getVotersCount() == 1) {
                return true;
            }
        }
        return false;
    }
}
