package tidewell.dispatch.host;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;

/** One client's connection, as one pool sees it. The same object stands for it for as long as it is open. */
public interface UnitLink {
    /** Whether the client's identity covers this unit. */
    boolean speaksFor(Unit unit);

    /** Whether the client is a broker's bridge: many devices speak on it, and each of them hears all that is sent. */
    default boolean isBridge() {
        return false;
    }

    /** Whether the link is backed up. Nothing is queued for such a link: the next revision supersedes it anyway. */
    boolean congested();

    /** Never blocks. */
    void send(Downlink message);

    /**
     * Takes an encoded {@link Downlink}, whose bytes are good only during this call. A link with a queue of its own drops it
     * if it is not on its way by this time.
     */
    default void sendBy(ByteBuffer encoded, long byMillis) {
        send(ZeroCopyParser.trusted(Downlink.parser(), ByteString.copyFrom(encoded)));
    }

    /** For a message that can wait a tenth of a second, and so share a write. */
    default void sendSoon(Downlink message) {
        send(message);
    }

    /** Has the client answered as if it had sent this, by whichever log has those units. It may be lost. */
    default void greetAgain(Hello hello) {}

    /** Closes the connection of a client that broke the protocol. */
    void reject(String reason);

    /**
     * Charges the client for what has grown with its traffic. False if it has no room for that, and is being closed.
     *
     * @param keptBytes all that this replica now keeps of that kind for the link
     */
    default boolean affords(int keptBytes) {
        return true;
    }
}
