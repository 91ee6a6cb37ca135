package tidewell.replication.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.function.Consumer;
import tidewell.replication.format.Empty;
import tidewell.replication.format.Envelope;
import tidewell.replication.format.LogItem;

/** Envelopes as bytes, and what they say. */
public final class Envelopes {
    public static final Empty EMPTY = Empty.getDefaultInstance();

    private Envelopes() {}

    /** {@code stamps} adds what every message carries. */
    public static ByteString encode(Envelope envelope, Consumer<Envelope.Builder> stamps) {
        var head = envelope.toBuilder().clearEntries().clearSnapshotPiece();
        stamps.accept(head);
        head.setVersion(Formats.NEWEST);
        ByteString bytes = head.build().toByteString();
        for (LogItem entry : envelope.getEntriesList()) {
            bytes = bytes.concat(ProtobufRopes.field(Envelope.ENTRIES_FIELD_NUMBER, entry));
        }
        return envelope.hasSnapshotPiece()
                ? bytes.concat(ProtobufRopes.field(Envelope.SNAPSHOT_PIECE_FIELD_NUMBER, envelope.getSnapshotPiece()))
                : bytes;
    }

    public static Envelope decode(ByteString bytes) throws InvalidProtocolBufferException {
        Envelope envelope = ProtobufRopes.parse(Envelope.parser(), bytes);
        if (!Formats.readable(envelope.getVersion()) || envelope.getKindCase() == Envelope.KindCase.KIND_NOT_SET) {
            throw new InvalidProtocolBufferException("it is in format %d, and this release reads up to format %d"
                    .formatted(envelope.getVersion(), Formats.NEWEST));
        }
        return envelope;
    }

    public static Position position(Envelope envelope) {
        return new Position(envelope.getLogTerm(), envelope.getLogIndex());
    }

    /** From a leader to a follower. */
    public static boolean isRequest(Envelope envelope) {
        return envelope.hasAppendWithCommitIndex() || envelope.hasSnapshot();
    }

    /** From a follower to a leader. */
    public static boolean isReply(Envelope envelope) {
        return envelope.hasAppended() || envelope.hasMismatchAtNextIndex() || envelope.hasWantsPiece();
    }

    /** A follower believes a commit only as far as the request shows that its log matches. */
    public static long commitIndexTold(Envelope request) {
        long reachIndex = request.getLogIndex() + request.getEntriesCount();
        return request.hasSnapshot() ? reachIndex : Math.min(request.getAppendWithCommitIndex(), reachIndex);
    }

    public static Envelope.Builder at(int logTerm, long logIndex) {
        return Envelope.newBuilder().setLogTerm(logTerm).setLogIndex(logIndex);
    }
}
