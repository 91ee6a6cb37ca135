package tidewell.protocol;

import com.google.protobuf.ByteString;

/** Reaches the same part of the same group on other nodes. Messages may be lost, late, repeated or reordered. */
@FunctionalInterface
public interface Wire {
    /** Never blocks. */
    void send(int node, ByteString message);
}
