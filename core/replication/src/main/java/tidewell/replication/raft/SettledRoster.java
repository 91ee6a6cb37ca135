package tidewell.replication.raft;

import java.util.List;
import java.util.stream.Stream;
import tidewell.replication.format.Roster;
import tidewell.replication.storage.LogStore;

/** The newest roster that this replica's disk shows to be committed. Others act on what a restart cannot undo. */
public final class SettledRoster {
    private final LogStore store;
    private Roster durable;
    private long awaitedIndex;

    public SettledRoster(LogStore store, Roster stored) {
        this.store = store;
        durable = stored;
        awaitedIndex = stored.getIndex();
    }

    /** Called after a step, when the mark of a commit has been queued. */
    public void follow(RaftEngine engine) {
        if (engine.committedRosterIndex() > awaitedIndex) {
            Roster committed = engine.committedRoster();
            awaitedIndex = committed.getIndex();
            store.whenDurable(() -> durable = committed);
        }
    }

    /** Those of either roster. */
    public List<Integer> members(Roster latest) {
        return latest.getIndex() == durable.getIndex()
                ? latest.getMembersList()
                : Stream.concat(latest.getMembersList().stream(), durable.getMembersList().stream())
                        .distinct()
                        .toList();
    }

    /** Those of both. */
    public List<Integer> voters(Roster latest) {
        return latest.getVotersList().equals(durable.getVotersList())
                ? latest.getVotersList()
                : latest.getVotersList().stream()
                        .filter(durable.getVotersList()::contains)
                        .toList();
    }
}
