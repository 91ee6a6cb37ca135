package tidewell.link;

import java.util.Collection;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;

/** A client's connections to nodes, each known by host:port. They belong to one thread, and no call blocks. */
public interface Links {
    /** It is called on that thread. */
    interface Listener {
        void connected(String address);

        void received(String pool, Downlink message);
    }

    /** Dials these, and hangs up on all others. Call it again and again. */
    void keep(Collection<String> wanted, long nowMillis);

    boolean isUp(String address);

    /** To those that are up. What is lost here is repeated by the protocol. */
    void hello(Collection<String> addresses, String pool, Hello hello);

    void report(Collection<String> addresses, String pool, Reports reports);
}
