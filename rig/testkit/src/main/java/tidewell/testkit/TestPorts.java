package tidewell.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/** TCP ports on loopback for servers that must be told theirs, or come back on the same one. */
public final class TestPorts {
    // Below those of drills, and those from which kernels number outgoing connections.
    private static final int FIRST_PORT = 8_000;
    private static final int END_PORT = 10_000;

    /** The UDP port of the same number keeps the tests of other processes off each, until this one ends. */
    private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

    private TestPorts() {}

    /** A port that is free now, and that no other test is given. */
    public static synchronized int claim() {
        for (int port = FIRST_PORT; port < END_PORT; port++) {
            try {
                CLAIMS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
                return port;
            } catch (BindException _) {
                // The next may be free.
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
        throw new IllegalStateException("every port from " + FIRST_PORT + " to " + (END_PORT - 1) + " is taken");
    }
}
