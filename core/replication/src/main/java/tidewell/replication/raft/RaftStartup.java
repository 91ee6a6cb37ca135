package tidewell.replication.raft;

import static tidewell.replication.model.RaftCodec.MODELS;

import io.microraft.RaftConfig;
import io.microraft.persistence.RestoredRaftState;
import java.util.function.UnaryOperator;
import tidewell.replication.format.Roster;
import tidewell.replication.liveness.RaftTime;
import tidewell.replication.liveness.SilenceLimit;
import tidewell.replication.model.Peer;
import tidewell.replication.model.RaftCodec;
import tidewell.replication.model.RaftGroup;
import tidewell.replication.model.RestartRule;
import tidewell.replication.model.Snapshot;
import tidewell.replication.storage.StoredState;

/** The settings and the state that MicroRaft is started with. Its seconds are ticks: see {@link RaftTime}. */
final class RaftStartup {
    private static final long CANDIDACY_MILLIS = 150;

    private static final int MAX_BATCH_ENTRIES = 64;

    /** Room in MicroRaft's ring of entries for those that open terms, which no limit may refuse. */
    private static final int SPARE_ENTRIES = 2_048;

    private RaftStartup() {}

    static RaftConfig config(RaftGroup group, StoredState stored) {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(SilenceLimit.WARY_MILLIS / RaftTime.TICK_MILLIS)
                .setLeaderElectionTimeoutMillis(CANDIDACY_MILLIS)
                .setAppendEntriesRequestBatchSize(MAX_BATCH_ENTRIES)
                .setCommitCountToTakeSnapshot(Compaction.mostEntries(group.limits()))
                .setMaxPendingLogEntryCount(SPARE_ENTRIES + stored.entries().size())
                .setTransferSnapshotsFromFollowersEnabled(false)
                .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
                .build();
    }

    /** The replica starts as one that has voted for itself, so it votes for nobody else in the adopted term. */
    static RestoredRaftState restored(RaftGroup group, StoredState stored, RestartRule.Outcome outcome) {
        var self = new Peer(group.self());
        boolean behind = !stored.last().reaches(outcome.floor());
        UnaryOperator<Roster> usable = behind ? RaftStartup::neverAlone : UnaryOperator.identity();
        Roster first = usable.apply(
                stored.firstRoster(group.founders()).toBuilder().setIndex(0).build());
        return new RestoredRaftState(
                MODELS.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(self)
                        .setVoting(first.getVotersList().contains(group.self()))
                        .build(),
                RaftCodec.view(first),
                MODELS.createRaftTermPersistentStateBuilder()
                        .setTerm(outcome.term())
                        .setVotedFor(self)
                        .build(),
                stored.snapshot()
                        .map(found -> new Snapshot(found.position(), usable.apply(found.roster()), found.pieces()))
                        .map(RaftCodec::snapshotEntry)
                        .orElse(null),
                stored.entries().stream()
                        .map(item -> item.hasRoster()
                                ? item.toBuilder()
                                        .setRoster(usable.apply(item.getRoster()))
                                        .build()
                                : item)
                        .map(RaftCodec::entry)
                        .toList());
    }

    /** MicroRaft makes a sole voter leader as it starts. The log that this replica lacks brings the real roster. */
    private static Roster neverAlone(Roster roster) {
        return roster.getVotersCount() == 1
                ? roster.toBuilder()
                        .addMembers(Peer.NOBODY.node())
                        .addVoters(Peer.NOBODY.node())
                        .build()
                : roster;
    }
}
