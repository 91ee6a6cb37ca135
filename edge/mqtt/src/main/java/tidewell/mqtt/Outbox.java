package tidewell.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Background;

/**
 * What is published to one client, until the connection's thread gets to it. It all leaves in one write, since a write costs
 * a hundred times what a small packet does. Any thread may add to it.
 */
final class Outbox {
    static final long ANY_TIME = Long.MAX_VALUE;

    private record Packet(byte[] bytes, long byMillis) {}

    private final Server server;
    private final Channel channel;
    private @Nullable List<Packet> waiting;
    private volatile long waitingBytes;
    private boolean threadCalled;

    Outbox(Server server, Channel channel) {
        this.server = server;
        this.channel = channel;
    }

    boolean congested() {
        return waitingBytes >= channel.bytesBeforeUnwritable();
    }

    /** It is dropped if the connection's thread gets to it only at this time or later. */
    void sendBy(byte[] packet, long byMillis) {
        if (add(new Packet(packet, byMillis), true)) {
            unlessClosing(() -> call(channel.eventLoop()));
        }
    }

    /** It leaves with the next write, or else with the next slow round. */
    void sendSoon(byte[] packet) {
        if (channel.isOpen() && add(new Packet(packet, ANY_TIME), false)) {
            unlessClosing(() -> server.slowRoundOf(channel.eventLoop()).join(flushing()));
        }
    }

    private static void unlessClosing(Runnable call) {
        try {
            call.run();
        } catch (RejectedExecutionException stopping) {
            // The node is closing, and sends nothing more.
        }
    }

    /** Says whether the thread has yet to be told. */
    private synchronized boolean add(Packet packet, boolean callsThread) {
        boolean news = callsThread ? !threadCalled : waiting == null;
        waiting = waiting == null ? new ArrayList<>() : waiting;
        waiting.add(packet);
        waitingBytes += packet.bytes().length;
        threadCalled |= callsThread;
        return news;
    }

    private void call(EventLoop thread) {
        if (server.host.roundMillis() > 0) {
            server.roundOf(thread).join(flushing());
        } else if (thread.inEventLoop()) {
            flush();
        } else {
            thread.execute(flushing());
        }
    }

    private Runnable flushing() {
        return Background.task("sending to an MQTT client", this::flush);
    }

    /** On the connection's thread. A write that fails reaches the pipeline as an exception. */
    void flush() {
        List<Packet> packets = take();
        if (packets == null) {
            return;
        }
        int bytes = 0;
        for (Packet packet : packets) {
            bytes += packet.bytes().length;
        }
        ByteBuf all = channel.alloc().ioBuffer(bytes);
        long nowMillis = server.clockMillis.getAsLong();
        for (Packet packet : packets) {
            if (nowMillis < packet.byMillis()) {
                all.writeBytes(packet.bytes());
            } else {
                server.host.droppedLate();
            }
        }
        if (all.isReadable()) {
            var _ = channel.writeAndFlush(all, channel.voidPromise());
        } else {
            all.release();
        }
        synchronized (this) {
            waitingBytes -= bytes;
        }
    }

    private synchronized @Nullable List<Packet> take() {
        List<Packet> packets = waiting;
        waiting = null;
        threadCalled = false;
        return packets;
    }
}
