package tidewell.replication.storage;

import java.util.List;
import java.util.Optional;
import tidewell.replication.format.LogEnd;
import tidewell.replication.format.LogItem;
import tidewell.replication.format.Roster;
import tidewell.replication.format.Standing;
import tidewell.replication.model.Position;
import tidewell.replication.model.RaftCodec;
import tidewell.replication.model.RestartRule;
import tidewell.replication.model.Snapshot;

/**
 * What a replica finds on its disk. Its vote is of no interest, since it never votes in the term that it starts in.
 *
 * @param committedIndex covers every change of roster that the replica knew to be committed
 */
public record StoredState(int term, Optional<Snapshot> snapshot, List<LogItem> entries, long committedIndex) {
    public static final StoredState NOTHING = new StoredState(0, Optional.empty(), List.of(), 0);

    public long snapshotIndex() {
        return snapshot.map(found -> found.position().index()).orElse(0L);
    }

    public Position last() {
        return entries.isEmpty()
                ? snapshot.map(Snapshot::position).orElse(Position.START)
                : new Position(entries.getLast().getTerm(), entries.getLast().getIndex());
    }

    /** The roster in force before the first of the entries. */
    public Roster firstRoster(List<Integer> founders) {
        return snapshot.map(Snapshot::roster).orElseGet(() -> RaftCodec.roster(0, founders, founders));
    }

    public LogEnd logEnd(List<Integer> founders) {
        return last().logEnd(Math.max(
                snapshotIndex(), standing(founders).getCommitted().getIndex()));
    }

    public Standing.Builder standing(List<Integer> founders) {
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
