package tidewell.mqtt;

import com.google.protobuf.ByteString;
import tidewell.protocol.unit.Hello;

/** Takes what one client sends to one pool, on the connection's own thread. */
public interface Inlet {
    void hello(Hello hello);

    /** {@code readMillis} was read from the clock after the payload was read from the socket, as the fence needs. */
    void reports(ByteString payload, long readMillis);

    void closed();
}
