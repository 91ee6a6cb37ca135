package tidewell.replication;

import static tidewell.replication.Codec.MODELS;

import io.microraft.RaftConfig;
import io.microraft.persistence.RestoredRaftState;

/** The settings and the state that MicroRaft is started with. Its seconds are ticks: see {@link RaftTime}. */
final class Startup {
    private static final long CANDIDACY_MILLIS = 150;

    private static final int MAX_BATCH_ENTRIES = 64;

    /** Room in MicroRaft's ring of entries for those that open terms, which no limit may refuse. */
    private static final int SPARE_ENTRIES = 2_048;

    private Startup() {}

    static RaftConfig config(RaftLog.Group group, Stored stored) {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(Patience.WARY_MILLIS / RaftTime.TICK_MILLIS)
                .setLeaderElectionTimeoutMillis(CANDIDACY_MILLIS)
                .setAppendEntriesRequestBatchSize(MAX_BATCH_ENTRIES)
                .setCommitCountToTakeSnapshot(group.limits().entries())
                .setMaxPendingLogEntryCount(SPARE_ENTRIES + stored.entries().size())
                .setTransferSnapshotsFromFollowersEnabled(false)
                .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
                .build();
    }

    /** The replica starts as one that has voted for itself, so it votes for nobody else in the adopted term. */
    static RestoredRaftState restored(RaftLog.Group group, Stored stored, RestartRule.Outcome outcome) {
        var self = new Peer(group.self());
        var first = stored.firstRoster(group.founders()).toBuilder().setIndex(0);
        if (first.getVotersCount() == 1 && !stored.last().reaches(outcome.floor())) {
            // MicroRaft makes a sole founder leader as it starts. The log that this one lacks brings the real roster.
            first.addMembers(Peer.NOBODY.node()).addVoters(Peer.NOBODY.node());
        }
        return new RestoredRaftState(
                MODELS.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(self)
                        .setVoting(first.getVotersList().contains(group.self()))
                        .build(),
                Codec.view(first.build()),
                MODELS.createRaftTermPersistentStateBuilder()
                        .setTerm(outcome.term())
                        .setVotedFor(self)
                        .build(),
                stored.snapshot().map(Codec::snapshotEntry).orElse(null),
                stored.entries().stream().map(Codec::entry).toList());
    }
}
