package tidewell.drill.local;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import tidewell.drill.support.Tasks;

/**
 * TCP relays that can be cut or slowed. As on a real network, a cut tells neither end: connections stay open, senders' buffers
 * fill, and what was sent arrives late, once the cut is mended. A node's messages travel only on connections that it
 * dialled, so a one-way cut stalls those whole, and leaves the others' connections to it alone.
 */
public final class Network implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 * 1_024;
    /** What a slow link can have on its way, as with TCP's largest window on Linux. */
    private static final int WINDOW_BYTES = 6 << 20;

    /** No bytes means that the sender has gone. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Chunk(byte[] bytes, long dueNanos) {}

    private final List<SlowLinks> lags = new ArrayList<>();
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

    synchronized void slow(SlowLinks links) {
        lags.add(links);
    }

    synchronized void mend(SlowLinks links) {
        lags.remove(links);
    }

    private synchronized long delayNanos(int from, int to) {
        long nanos = 0;
        for (SlowLinks lag : lags) {
            nanos += lag.delayNanos(from, to);
        }
        return nanos;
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

    /** Carries bytes one way and in order, and then the news that the sender has gone. */
    private void carry(Socket source, Socket sink, int from, int to) throws IOException, InterruptedException {
        BlockingQueue<Chunk> onTheWay = new LinkedBlockingQueue<>();
        var window = new Semaphore(WINDOW_BYTES);
        try (sink) {
            sink.setTcpNoDelay(true);
            relays.start(() -> takeIn(source, from, to, onTheWay, window));
            while (true) {
                Chunk chunk = onTheWay.take();
                TimeUnit.NANOSECONDS.sleep(chunk.dueNanos - System.nanoTime());
                awaitPassage(from, to);
                if (chunk.bytes.length == 0) {
                    return;
                }
                sink.getOutputStream().write(chunk.bytes);
                window.release(chunk.bytes.length);
            }
        } finally {
            // Frees a reader that waits for room, which then finds its socket closed.
            window.release(WINDOW_BYTES);
        }
    }

    /** It reads nothing more during a cut, so that the sender's buffers fill. */
    private void takeIn(Socket source, int from, int to, BlockingQueue<Chunk> onTheWay, Semaphore window)
            throws InterruptedException {
        byte[] buffer = new byte[BUFFER_BYTES];
        int count;
        do {
            count = Math.max(0, read(source, buffer));
            awaitPassage(from, to);
            window.acquire(count);
            onTheWay.add(new Chunk(Arrays.copyOf(buffer, count), System.nanoTime() + delayNanos(from, to)));
        } while (count > 0);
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
