package tidewell.mqtt;

import com.google.protobuf.ByteString;

/** Takes what one client sends to one pool, on the connection's own thread. */
public interface Inlet {
    /** A {@code Hello}, still encoded. Large payloads of either kind come as several small ones. */
    void hello(ByteString payload);

    /** {@code readMillis} was read from the clock after the payload was read from the socket, as the fence needs. */
    void reports(ByteString payload, long readMillis);

    void closed();
}
