package tidewell.replication.model;

import static tidewell.replication.model.Envelopes.EMPTY;
import static tidewell.replication.model.Envelopes.at;
import static tidewell.replication.model.Envelopes.position;
import static tidewell.replication.model.RaftCodec.MODELS;

import com.google.protobuf.ByteString;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import tidewell.replication.format.Envelope;
import tidewell.replication.format.LogItem;
import tidewell.replication.format.SnapshotOffer;

/** MicroRaft's messages, into envelopes and out of them. */
public final class RaftMessages {
    /** An append stops at the entry that takes it past this size. */
    private static final int BATCH_BYTES = 4 << 20;

    /** With the rest of its append, a larger one would not fit a message between nodes. */
    public static final int MAX_ENTRY_BYTES = 56 << 20;

    private RaftMessages() {}

    /** @param lastIndex the sender's, which tells a leader how far back a mismatch lies */
    public static Envelope wrap(RaftMessage message, long lastIndex) {
        Envelope.Builder envelope = switch (message) {
            case AppendEntriesRequest m -> wrapAppend(m);
            case AppendEntriesSuccessResponse m ->
                at(0, m.getLastLogIndex())
                        .setAppended(EMPTY)
                        .setFlow(m.getFlowControlSequenceNumber())
                        .setQuery(m.getQuerySequenceNumber());
            case AppendEntriesFailureResponse m ->
                at(0, lastIndex)
                        .setMismatchAtNextIndex(m.getExpectedNextIndex())
                        .setFlow(m.getFlowControlSequenceNumber())
                        .setQuery(m.getQuerySequenceNumber());
            case InstallSnapshotRequest m -> wrapSnapshot(m);
            case InstallSnapshotResponse m ->
                at(0, m.getSnapshotIndex())
                        .setWantsPiece(m.getRequestedSnapshotChunkIndex())
                        .setFlow(m.getFlowControlSequenceNumber())
                        .setQuery(m.getQuerySequenceNumber());
            case PreVoteRequest m -> at(m.getLastLogTerm(), m.getLastLogIndex()).setPreVote(EMPTY);
            case PreVoteResponse m -> Envelope.newBuilder().setPreVoteGranted(m.isGranted());
            case VoteRequest m -> at(m.getLastLogTerm(), m.getLastLogIndex()).setVoteUnlessLed(m.isSticky());
            case VoteResponse m -> Envelope.newBuilder().setVoteGranted(m.isGranted());
            case TriggerLeaderElectionRequest m ->
                at(m.getLastLogTerm(), m.getLastLogIndex()).setTakeOver(EMPTY);
            default -> throw new IllegalArgumentException("not a Raft message: " + message);
        };
        return envelope.setTerm(message.getTerm()).build();
    }

    private static Envelope.Builder wrapAppend(AppendEntriesRequest m) {
        var envelope = at(m.getPreviousLogTerm(), m.getPreviousLogIndex())
                .setAppendWithCommitIndex(m.getCommitIndex())
                .setFlow(m.getFlowControlSequenceNumber())
                .setQuery(m.getQuerySequenceNumber());
        return withBatch(envelope, m.getLogEntries());
    }

    public static Envelope.Builder withBatch(Envelope.Builder envelope, List<LogEntry> entries) {
        long bytes = 0;
        for (LogEntry entry : entries) {
            LogItem item = RaftCodec.item(entry);
            envelope.addEntries(item);
            bytes += item.getPayload().size();
            if (bytes >= BATCH_BYTES) {
                break;
            }
        }
        return envelope;
    }

    private static Envelope.Builder wrapSnapshot(InstallSnapshotRequest m) {
        var envelope = at(m.getSnapshotTerm(), m.getSnapshotIndex())
                .setFlow(m.getFlowControlSequenceNumber())
                .setQuery(m.getQuerySequenceNumber());
        var offer = SnapshotOffer.newBuilder()
                .setRoster(RaftCodec.roster(m.getGroupMembersView()))
                .setPieces(m.getTotalSnapshotChunkCount());
        var chunk = m.getSnapshotChunk();
        if (chunk != null) {
            offer.setPiece(chunk.getSnapshotChunkIndex());
            envelope.setSnapshotPiece((ByteString) chunk.getOperation());
        }
        return envelope.setSnapshot(offer);
    }

    public static RaftMessage unwrap(String group, Peer sender, Envelope e) {
        return switch (e.getKindCase()) {
            case APPEND_WITH_COMMIT_INDEX ->
                MODELS.createAppendEntriesRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(e.getTerm())
                        .setPreviousLogTerm(e.getLogTerm())
                        .setPreviousLogIndex(e.getLogIndex())
                        .setCommitIndex(e.getAppendWithCommitIndex())
                        .setLogEntries(entries(e))
                        .setFlowControlSequenceNumber(e.getFlow())
                        .setQuerySequenceNumber(e.getQuery())
                        .build();
            case APPENDED ->
                MODELS.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(e.getTerm())
                        .setLastLogIndex(e.getLogIndex())
                        .setFlowControlSequenceNumber(e.getFlow())
                        .setQuerySequenceNumber(e.getQuery())
                        .build();
            case MISMATCH_AT_NEXT_INDEX ->
                MODELS.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(e.getTerm())
                        .setExpectedNextIndex(e.getMismatchAtNextIndex())
                        .setFlowControlSequenceNumber(e.getFlow())
                        .setQuerySequenceNumber(e.getQuery())
                        .build();
            case SNAPSHOT -> unwrapSnapshot(group, sender, e);
            case WANTS_PIECE ->
                MODELS.createInstallSnapshotResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(e.getTerm())
                        .setSnapshotIndex(e.getLogIndex())
                        .setRequestedSnapshotChunkIndex(e.getWantsPiece())
                        .setFlowControlSequenceNumber(e.getFlow())
                        .setQuerySequenceNumber(e.getQuery())
                        .build();
            default -> unwrapElection(group, sender, e);
        };
    }

    private static List<LogEntry> entries(Envelope e) {
        var entries = new ArrayList<LogEntry>(e.getEntriesCount());
        for (LogItem item : e.getEntriesList()) {
            entries.add(RaftCodec.entry(item));
        }
        return entries;
    }

    private static RaftMessage unwrapSnapshot(String group, Peer sender, Envelope e) {
        SnapshotOffer offer = e.getSnapshot();
        var request = MODELS.createInstallSnapshotRequestBuilder()
                .setGroupId(group)
                .setSender(sender)
                .setTerm(e.getTerm())
                .setSenderLeader(true)
                .setSnapshotTerm(e.getLogTerm())
                .setSnapshotIndex(e.getLogIndex())
                .setTotalSnapshotChunkCount(offer.getPieces())
                .setSnapshottedMembers(List.of(sender))
                .setGroupMembersView(RaftCodec.view(offer.getRoster()))
                .setFlowControlSequenceNumber(e.getFlow())
                .setQuerySequenceNumber(e.getQuery());
        if (e.hasSnapshotPiece()) {
            request.setSnapshotChunk(RaftCodec.chunk(
                    position(e), offer.getRoster(), offer.getPiece(), offer.getPieces(), e.getSnapshotPiece()));
        }
        return request.build();
    }

    private static RaftMessage unwrapElection(String group, Peer sender, Envelope e) {
        return switch (e.getKindCase()) {
            case PRE_VOTE ->
                MODELS.createPreVoteRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(e.getTerm())
                        .setLastLogTerm(e.getLogTerm())
                        .setLastLogIndex(e.getLogIndex())
                        .build();
            case PRE_VOTE_GRANTED ->
                MODELS.createPreVoteResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(e.getTerm())
                        .setGranted(e.getPreVoteGranted())
                        .build();
            case VOTE_UNLESS_LED ->
                MODELS.createVoteRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(e.getTerm())
                        .setLastLogTerm(e.getLogTerm())
                        .setLastLogIndex(e.getLogIndex())
                        .setSticky(e.getVoteUnlessLed())
                        .build();
            case VOTE_GRANTED ->
                MODELS.createVoteResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(e.getTerm())
                        .setGranted(e.getVoteGranted())
                        .build();
            case TAKE_OVER ->
                MODELS.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(e.getTerm())
                        .setLastLogTerm(e.getLogTerm())
                        .setLastLogIndex(e.getLogIndex())
                        .build();
            default -> throw new IllegalArgumentException("not a Raft message: " + e.getKindCase());
        };
    }
}
