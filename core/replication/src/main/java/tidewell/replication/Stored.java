package tidewell.replication;

import java.util.List;
import java.util.Optional;
import tidewell.replication.format.LogEnd;
import tidewell.replication.format.LogItem;
import tidewell.replication.format.Roster;
import tidewell.replication.format.Standing;

/**
 * What a replica finds on its disk. Its vote is of no interest, since it never votes in the term that it starts in.
 *
 * @param committedIndex covers every change of roster that the replica knew to be committed
 */
record Stored(int term, Optional<Snapshot> snapshot, List<LogItem> entries, long committedIndex) {
    static final Stored NOTHING = new Stored(0, Optional.empty(), List.of(), 0);

    long snapshotIndex() {
        return snapshot.map(found -> found.position().index()).orElse(0L);
    }

    Position last() {
        return entries.isEmpty()
                ? snapshot.map(Snapshot::position).orElse(Position.START)
                : new Position(entries.getLast().getTerm(), entries.getLast().getIndex());
    }

    /** The roster in force before the first of the entries. */
    Roster firstRoster(List<Integer> founders) {
        return snapshot.map(Snapshot::roster).orElseGet(() -> Codec.roster(0, founders, founders));
    }

    LogEnd logEnd(List<Integer> founders) {
        return last().logEnd(Math.max(
                snapshotIndex(), standing(founders).getCommitted().getIndex()));
    }

    Standing.Builder standing(List<Integer> founders) {
        Roster committed = firstRoster(founders);
        Roster latest = committed;
        for (LogItem entry : entries) {
            if (entry.hasRoster()) {
                // A leader starts a change only when the one before it is committed.
                committed = entry.getIndex() <= committedIndex ? entry.getRoster() : latest;
                latest = entry.getRoster();
            }
        }
        return RestartRule.standing(Math.max(term, last().term()), last(), committed, latest);
    }
}
