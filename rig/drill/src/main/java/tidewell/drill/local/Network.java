package tidewell.drill.local;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tidewell.drill.support.Tasks;

/**
 * TCP relays that can be cut. As on a real network, a cut tells neither end: connections stay open, senders' buffers
 * fill, and what was sent arrives late, once the cut is mended. A node's messages travel only on connections that it
 * dialled, so a one-way cut stalls those whole, and leaves the others' connections to it alone.
 */
public final class Network implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 * 1_024;

    private final List<Cut> cuts = new ArrayList<>();
    private final Set<Closeable> open = ConcurrentHashMap.newKeySet();
    private final Tasks relays = Tasks.dedicated("relay");

    /** Opens a port through which one party reaches a port of another. */
    int relay(int from, int to, int port) throws IOException {
        ServerSocket listener = Ports.listen(0);
        open.add(listener);
        relays.start(() -> {
            while (!listener.isClosed()) {
                Socket caller = listener.accept();
                relays.start(() -> connect(caller, from, to, port));
            }
        });
        return listener.getLocalPort();
    }

    synchronized void cut(Cut cut) {
        cuts.add(cut);
    }

    synchronized void mend(Cut cut) {
        cuts.remove(cut);
        notifyAll();
    }

    public synchronized List<Cut> cuts() {
        return List.copyOf(cuts);
    }

    synchronized boolean blocks(int from, int to) {
        return cuts.stream().anyMatch(cut -> cut.blocks(from, to));
    }

    private synchronized void awaitPassage(int from, int to) throws InterruptedException {
        while (blocks(from, to)) {
            wait();
        }
    }

    private void connect(Socket caller, int from, int to, int port) throws IOException, InterruptedException {
        open.add(caller);
        try (caller) {
            awaitPassage(from, to);
            try (var callee = new Socket(InetAddress.ofLiteral(Ports.HOST), port)) {
                relays.start(() -> carry(callee, caller, from, to));
                carry(caller, callee, from, to);
            }
        } finally {
            open.remove(caller);
        }
    }

    /** Carries bytes one way, and then the news that the sender has gone. */
    private void carry(Socket source, Socket sink, int from, int to) throws IOException, InterruptedException {
        try (sink) {
            sink.setTcpNoDelay(true);
            byte[] buffer = new byte[BUFFER_BYTES];
            while (true) {
                int count = read(source, buffer);
                awaitPassage(from, to);
                if (count < 0) {
                    return;
                }
                sink.getOutputStream().write(buffer, 0, count);
            }
        }
    }

    private static int read(Socket source, byte[] buffer) {
        try {
            return source.getInputStream().read(buffer);
        } catch (IOException reset) {
            return -1;
        }
    }

    @Override
    public void close() throws IOException {
        relays.close();
        for (Closeable socket : open) {
            socket.close();
        }
    }
}
