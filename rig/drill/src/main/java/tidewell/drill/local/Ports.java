package tidewell.drill.local;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import tidewell.common.InputException;
import tidewell.drill.support.DrillFailure;

/** The ports of one node on loopback, kept for it while it is down. */
public final class Ports implements AutoCloseable {
    public static final String HOST = "127.0.0.1";

    // Below the ranges from which kernels number outgoing connections, which could take a starting or dead node's port.
    // Linux starts at 32,768 by default, but some hosts lower that by half.
    private static final int FIRST_PORT = 10_000;
    private static final int END_PORT = 16_384;
    private static final int BLOCK_PORTS = 4;
    private static final int MAX_TRIES = 1_000;

    private static final int USUAL_PEER_PORT = 7_100;
    private static final int USUAL_SPACING = 100;

    private final int peer;
    private final int spacing;
    private final ServerSocket claim;

    /** Listens on the port before the node's three, which makes any other drill pass the whole block over. */
    private Ports(int peer, int spacing) throws IOException {
        this.peer = peer;
        this.spacing = spacing;
        for (int port : new int[] {peer(), http(), mqtt()}) {
            listen(port).close();
        }
        if (iec104().isPresent()) {
            listen(iec104().getAsInt()).close();
        }
        claim = listen(peer - spacing);
    }

    /** A block that nothing else on this machine uses. */
    public static Ports anyFree() throws IOException {
        for (int tries = 0; tries < MAX_TRIES; tries++) {
            int block = ThreadLocalRandom.current().nextInt(FIRST_PORT / BLOCK_PORTS, END_PORT / BLOCK_PORTS);
            try {
                return new Ports(block * BLOCK_PORTS + 1, 1);
            } catch (BindException _) {
                // Another block may be free.
            }
        }
        throw new DrillFailure("no free ports were found from %d to %d".formatted(FIRST_PORT, END_PORT - 1));
    }

    /** The ports that the docs use for this node: 7100, 7200, 7300 and 7400 for node 0, and so on. */
    public static Ports usual(int node) throws IOException {
        try {
            return new Ports(USUAL_PEER_PORT + node, USUAL_SPACING);
        } catch (BindException taken) {
            throw new InputException(taken.getMessage() + ". Stop what listens there, or add --any-ports.", taken);
        }
    }

    static ServerSocket listen(int port) throws IOException {
        var socket = new ServerSocket();
        try {
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port), 1_024);
            return socket;
        } catch (BindException taken) {
            socket.close();
            throw new BindException("port " + port + " is in use");
        }
    }

    public static String address(int port) {
        return HOST + ":" + port;
    }

    public int peer() {
        return peer;
    }

    public int http() {
        return peer + spacing;
    }

    public int mqtt() {
        return peer + 2 * spacing;
    }

    /** Only the usual ports have one, since no drill uses it. */
    OptionalInt iec104() {
        return spacing == USUAL_SPACING ? OptionalInt.of(peer + 3 * spacing) : OptionalInt.empty();
    }

    @Override
    public void close() throws IOException {
        claim.close();
    }
}
