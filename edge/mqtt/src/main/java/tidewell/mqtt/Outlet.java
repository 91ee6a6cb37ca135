package tidewell.mqtt;

import java.nio.ByteBuffer;
import tidewell.protocol.unit.Downlink;
import tidewell.web.identity.Identity;

/** One pool's way to one client. Any thread may use it, and no call blocks. */
public interface Outlet {
    String pool();

    Identity client();

    /** Whether the client has subscribed as a broker's bridge does. */
    boolean isBridge();

    /** Whether the client has left so much unread that {@link #send} would drop a message. */
    boolean congested();

    /** False if the message, or a part of it, was dropped. */
    boolean send(Downlink message);

    /**
     * As {@link #send}, for an encoded {@link Downlink} whose bytes are good only during this call. It is dropped if the
     * connection's thread gets to it only at this time or later.
     */
    boolean sendBy(ByteBuffer message, long byMillis);

    /** As {@link #send}, but the message waits up to a tenth of a second for a write that it can share. */
    boolean sendSoon(Downlink message);

    /** Charges the client for more memory that is kept until it leaves. False if it has no room left, and is being closed. */
    default boolean charge(long bytes) {
        return true;
    }

    /** Closes the connection of a client whose payload breaks the unit protocol, unless it is a bridge. */
    void reject(String reason);
}
