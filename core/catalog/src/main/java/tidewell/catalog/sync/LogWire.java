package tidewell.catalog.sync;

import com.google.protobuf.ByteString;
import tidewell.catalog.directory.CatalogCodec;
import tidewell.catalog.wire.Envelope;
import tidewell.protocol.Wire;

/** Carries the messages of the catalog's Raft group among the catalog's others. */
public record LogWire(Wire shared) implements Wire {
    /** The most that an envelope adds. */
    private static final int WRAPPING_BYTES = 8;

    @Override
    public void send(int node, ByteString message) {
        shared.send(node, wrap(message));
    }

    @Override
    public void sendBehind(int node, ByteString message, int earlierBytes) {
        shared.sendBehind(node, wrap(message), earlierBytes + WRAPPING_BYTES);
    }

    private static ByteString wrap(ByteString message) {
        return Envelope.newBuilder()
                .setFormat(CatalogCodec.FORMAT)
                .setRaft(message)
                .build()
                .toByteString();
    }
}
