package tidewell.replication.model;

import com.google.protobuf.ByteString;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.report.RaftGroupMembers;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import tidewell.replication.format.LogItem;
import tidewell.replication.format.Roster;

/** Entries, rosters and snapshots, between MicroRaft's types and the stored ones. */
public final class RaftCodec {
    public static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    /** The operation with which a leader opens its term. */
    public static final Object NEW_TERM = "new term";

    private RaftCodec() {}

    public static Position position(BaseLogEntry entry) {
        return new Position(entry.getTerm(), entry.getIndex());
    }

    public static int bytes(LogEntry entry) {
        return entry.getOperation() instanceof ByteString payload ? payload.size() : 0;
    }

    public static LogItem item(LogEntry entry) {
        var item = LogItem.newBuilder().setIndex(entry.getIndex()).setTerm(entry.getTerm());
        if (entry.getOperation() instanceof ByteString payload) {
            item.setPayload(payload);
        } else if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
            item.setRoster(rosterOfPeers(entry.getIndex(), change.getMembers(), change.getVotingMembers()));
        }
        return item.build();
    }

    public static LogEntry entry(LogItem item) {
        Object operation = switch (item.getContentCase()) {
            case PAYLOAD -> item.getPayload();
            case ROSTER -> change(item.getRoster());
            case CONTENT_NOT_SET -> NEW_TERM;
        };
        return MODELS.createLogEntryBuilder()
                .setIndex(item.getIndex())
                .setTerm(item.getTerm())
                .setOperation(operation)
                .build();
    }

    /**
     * The change names nobody. MicroRaft shuts down on applying one that names its own removal, so a node that had
     * once left could never replay the log to come back.
     */
    public static UpdateRaftGroupMembersOp change(Roster roster) {
        return MODELS.createUpdateRaftGroupMembersOpBuilder()
                .setMembers(Peer.padded(roster.getMembersList(), roster.getVotersCount()))
                .setVotingMembers(Peer.padded(roster.getVotersList(), roster.getVotersCount()))
                .setEndpoint(Peer.NOBODY)
                .setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
                .build();
    }

    public static Roster roster(long index, Collection<Integer> members, Collection<Integer> voters) {
        return Roster.newBuilder()
                .setIndex(index)
                .addAllMembers(members)
                .addAllVoters(voters)
                .build();
    }

    public static Roster roster(RaftGroupMembers group) {
        return rosterOfPeers(group.getLogIndex(), group.getMembers(), group.getVotingMembers());
    }

    public static Roster roster(RaftGroupMembersView view) {
        return rosterOfPeers(view.getLogIndex(), view.getMembers(), view.getVotingMembers());
    }

    public static RaftGroupMembersView view(Roster roster) {
        return MODELS.createRaftGroupMembersViewBuilder()
                .setLogIndex(roster.getIndex())
                .setMembers(Peer.padded(roster.getMembersList(), roster.getVotersCount()))
                .setVotingMembers(Peer.padded(roster.getVotersList(), roster.getVotersCount()))
                .build();
    }

    static SnapshotChunk chunk(Position position, Roster roster, int number, int count, ByteString piece) {
        return MODELS.createSnapshotChunkBuilder()
                .setIndex(position.index())
                .setTerm(position.term())
                .setGroupMembersView(view(roster))
                .setSnapshotChunkIndex(number)
                .setSnapshotChunkCount(count)
                .setOperation(piece)
                .build();
    }

    public static SnapshotEntry snapshotEntry(Snapshot snapshot) {
        List<ByteString> pieces = snapshot.pieces();
        List<SnapshotChunk> chunks = IntStream.range(0, pieces.size())
                .mapToObj(i -> chunk(snapshot.position(), snapshot.roster(), i, pieces.size(), pieces.get(i)))
                .toList();
        return MODELS.createSnapshotEntryBuilder()
                .setIndex(snapshot.position().index())
                .setTerm(snapshot.position().term())
                .setGroupMembersView(view(snapshot.roster()))
                .setSnapshotChunks(chunks)
                .build();
    }

    private static Roster rosterOfPeers(long index, Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
        return roster(index, Peer.nodesOf(members), Peer.nodesOf(voters));
    }
}
