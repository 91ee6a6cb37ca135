package tidewell.node.mqtt;

import com.google.protobuf.ByteString;

/** Takes what clients send. It is called on an I/O thread, so it only hands things on. */
public interface Uplink {
    /** Whether there is such a pool, as far as this node knows. */
    default boolean has(String pool) {
        return true;
    }

    void hello(ClientLink link, ByteString payload);

    /** {@code readMillis} was read from the clock after the payload was read from the socket, as the fence needs. */
    void reports(ClientLink link, ByteString payload, long readMillis);

    void closed(ClientLink link);
}
