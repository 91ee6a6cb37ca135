package tidewell.protocol;

import com.google.protobuf.ByteString;

/** Reaches the same part of the same group on other nodes. Messages may be lost, late, repeated or reordered. */
@FunctionalInterface
public interface Wire {
    /** Never blocks. */
    void send(int node, ByteString message);

    /**
     * Sends a message the way that one of {@code earlierBytes} takes, so that it does not pass such a one. A wire that
     * lets small messages overtake large ones overrides this.
     */
    default void sendBehind(int node, ByteString message, int earlierBytes) {
        send(node, message);
    }
}
