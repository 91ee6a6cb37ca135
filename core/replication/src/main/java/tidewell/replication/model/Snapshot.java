package tidewell.replication.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import tidewell.replication.format.Roster;
import tidewell.replication.format.SnapshotBody;

/** The state at a place in the log, in pieces, of which a follower fetches one in each round trip. */
public record Snapshot(Position position, Roster roster, List<ByteString> pieces) {
    private static final int MAX_PIECE_BYTES = 4 << 20;

    private static final int VERSION = 1;

    /** Cuts a state machine's chunks, whatever their sizes, into one or more pieces. */
    public static List<ByteString> cut(List<ByteString> chunks) {
        ByteString body = SnapshotBody.newBuilder().setVersion(VERSION).build().toByteString();
        for (ByteString chunk : chunks) {
            body = body.concat(ProtobufRopes.field(SnapshotBody.CHUNKS_FIELD_NUMBER, chunk));
        }
        var pieces = new ArrayList<ByteString>();
        for (int at = 0; at < body.size(); at += MAX_PIECE_BYTES) {
            pieces.add(body.substring(at, Math.min(body.size(), at + MAX_PIECE_BYTES)));
        }
        return pieces;
    }

    public static List<ByteString> join(List<ByteString> pieces) {
        try {
            return ProtobufRopes.parse(SnapshotBody.parser(), ByteString.copyFrom(pieces))
                    .getChunksList();
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
