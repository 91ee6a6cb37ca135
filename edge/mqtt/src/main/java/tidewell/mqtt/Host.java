package tidewell.mqtt;

import io.netty.channel.Channel;
import java.util.Optional;
import tidewell.web.identity.Identity;

/** What stands behind a {@link Server}. It is called on a connection's own thread, and must not block. */
public interface Host {
    /** Empty if the client has no certificate that holds. */
    Optional<Identity> identify(Channel channel);

    /** Empty if the client may not connect. */
    default Optional<Allowance> allowance(Identity client) {
        return Allowance.of(client.role());
    }

    /** Whether there is such a pool, as far as this node knows. */
    default boolean has(String pool) {
        return true;
    }

    /** The memory of the certificates that the client has shown, which its connection keeps. */
    default int certificateBytes(Channel channel) {
        return 0;
    }

    /** A client has published for a pool for the first time. */
    Inlet open(Outlet outlet);

    /** How long a write to a client may wait for others to join it. Any thread may ask. */
    default int roundMillis() {
        return 0;
    }

    /** A message was not sent, since its deadline had passed. */
    default void droppedLate() {}

    /** A message that broke the unit protocol was dropped, and the bridge that passed it on stays connected. */
    default void droppedFromBridge(Channel channel, String reason) {}

    /** The connection is being closed for something that its client did. */
    void rejected(Channel channel, String reason);
}
