package tidewell.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.directory.ClusterOrigin;
import tidewell.node.runtime.NodeCounters.Count;
import tidewell.node.runtime.Sockets;
import tidewell.protocol.Background;

/**
 * One lane to one node. It dials when there is something to send, and hangs up when idle or when the other end gives
 * no sign of life. What waited for a connection that failed is dropped, so nothing arrives long out of date.
 */
final class Outbound {
    private static final long REDIAL_MILLIS = 100;
    private static final long TICK_MILLIS = 250;
    // Ticks are counted, not time, so that a pause of this process is not blamed on the other.
    private static final int DEAD_AFTER_TICKS = 6;
    private static final int HANDSHAKE_TICKS = 14;
    private static final int IDLE_AFTER_TICKS = 240;
    private static final int MESSAGE_OVERHEAD_BYTES = 128;

    /** The first two are told as well, since the node's last messages may be read after the first. */
    private static final int REFUSALS_FOR_EACH_TOLD = 5;

    /** Small messages share a buffer up to this size. */
    private static final int SHARED_BUFFER_BYTES = 16 << 10;

    /** Not virtual threads: those that load classes hold their carriers, which can stall a node that is starting. */
    private static final Executor RESOLVERS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("resolver").factory());

    private final SocketPeers peers;
    private final int node;
    private final Lane lane;
    private final Carrier carrier;
    private final Queue<Message> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicLong unsentBytes = new AtomicLong();
    private final AtomicBoolean pumpDue = new AtomicBoolean();

    private boolean dialling;
    private long refusals;
    private volatile @Nullable Connection live;

    /** What one lane has for all nodes. */
    record Carrier(EventLoop thread, Rounds rounds) {
        static Carrier of(Lane lane, EventLoop thread) {
            return new Carrier(
                    thread, new Rounds(lane, System::nanoTime, (work, nanos) -> laterOn(thread, work, nanos)));
        }
    }

    Outbound(SocketPeers peers, int node, Lane lane, Carrier carrier) {
        this.peers = peers;
        this.node = node;
        this.lane = lane;
        this.carrier = carrier;
    }

    void send(Message message) {
        if (unsentBytes.get() > lane.maxQueuedBytes) {
            peers.counters.add(Count.PEER_MESSAGES_SHED);
            return;
        }
        unsentBytes.addAndGet(weight(message));
        waiting.add(message);
        if (pumpDue.compareAndSet(false, true)) {
            carrier.rounds().join(Background.task("sending to other nodes", this::pump), peers.lingerMillis());
        }
    }

    boolean isLive() {
        return live != null;
    }

    private static long weight(Message message) {
        return (long) message.payload().size() + MESSAGE_OVERHEAD_BYTES;
    }

    private void later(Runnable work, long delayMillis) {
        laterOn(carrier.thread(), work, TimeUnit.MILLISECONDS.toNanos(delayMillis));
    }

    private static void laterOn(EventLoop thread, Runnable work, long delayNanos) {
        Runnable task = Background.task("sending to other nodes", work);
        try {
            if (delayNanos == 0) {
                thread.execute(task);
            } else {
                var _ = thread.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
            }
        } catch (RejectedExecutionException stopping) {
            // The node is closing, and sends nothing more.
        }
    }

    private void pump() {
        pumpDue.set(false);
        Connection connection = live;
        if (connection != null) {
            connection.writeWaiting();
        } else if (!dialling && !waiting.isEmpty()) {
            dialling = true;
            // A name server may take seconds, and this thread carries other nodes' heartbeats.
            RESOLVERS.execute(() -> {
                InetSocketAddress address = peers.resolve(node);
                later(() -> dial(address), 0);
            });
        }
    }

    private void dial(InetSocketAddress address) {
        if (address.isUnresolved()) {
            lost("its host name is not known");
            return;
        }
        peers.sockets
                .dial(carrier.thread(), address, channel -> channel.pipeline().addLast(new Connection(channel)))
                .addListener(dialled -> {
                    if (!dialled.isSuccess()) {
                        if (dialled.cause() instanceof ConnectException
                                && !(dialled.cause() instanceof ConnectTimeoutException)) {
                            refused();
                        }
                        lost(dialled.cause().getMessage());
                    }
                });
    }

    private void refused() {
        if (lane == Lane.URGENT && (++refusals <= 2 || refusals % REFUSALS_FOR_EACH_TOLD == 2)) {
            peers.disconnected(node);
        }
    }

    private void lost(@Nullable String cause) {
        live = null;
        for (Message message = waiting.poll(); message != null; message = waiting.poll()) {
            unsentBytes.addAndGet(-weight(message));
        }
        if (lane == Lane.URGENT && cause != null) {
            peers.lost(node, cause);
        }
        dialling = true;
        later(
                () -> {
                    dialling = false;
                    pump();
                },
                REDIAL_MILLIS);
    }

    private final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
        private final Channel channel;
        private int ticksToLive = peers.sockets.secure() ? HANDSHAKE_TICKS : DEAD_AFTER_TICKS;
        private int idleTicks;
        private @Nullable ClusterOrigin introduced;
        private boolean heard;
        private boolean closedByUs;
        private @Nullable String cause = "it closed the connection";

        Connection(Channel channel) {
            this.channel = channel;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            Sockets.send(channel, peers.greeting(node).bytes());
            later(this::tick, TICK_MILLIS);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf signOfLife) {
            ticksToLive = DEAD_AFTER_TICKS;
            if (!heard) {
                peers.checkIdentity(channel, node);
                int version = signOfLife.readUnsignedByte();
                if (!Versions.OWN.contains(version)) {
                    throw new DecoderException(
                            "it runs another release, with version " + version + " of the peer protocol");
                }
                heard = true;
                live = this;
                refusals = 0;
                if (lane == Lane.URGENT) {
                    peers.reached(node);
                }
                writeWaiting();
            }
        }

        void writeWaiting() {
            idleTicks = 0;

            while (!waiting.isEmpty()) {
                introduce();
                writeBuffer();
            }
            channel.flush();
        }

        private void introduce() {
            ClusterOrigin origin = peers.origin();
            if (!origin.equals(introduced)) {
                introduced = origin;
                ByteBuf frame = channel.alloc().ioBuffer();
                StrangerFilter.introduction(origin).writeFrame(frame);
                Sockets.send(channel, frame);
            }
        }

        private void writeBuffer() {
            var messages = new ArrayList<Message>();
            int frameBytes = 0;
            for (Message next = waiting.peek();
                    next != null && (messages.isEmpty() || frameBytes + next.frameBytes() <= SHARED_BUFFER_BYTES);
                    next = waiting.peek()) {
                messages.add(waiting.remove());
                frameBytes += next.frameBytes();
            }
            ByteBuf frames = channel.alloc().ioBuffer(frameBytes);
            long payloadBytes = 0;
            for (Message message : messages) {
                message.writeFrame(frames);
                payloadBytes += message.payload().size();
            }
            peers.counters.add(Count.PEER_BYTES_SENT, payloadBytes);
            long weight = payloadBytes + (long) messages.size() * MESSAGE_OVERHEAD_BYTES;
            channel.write(frames).addListener(_ -> unsentBytes.addAndGet(-weight));
        }

        private void tick() {
            if (!channel.isActive()) {
                return;
            }
            if (ticksToLive < DEAD_AFTER_TICKS && heard) {
                Sockets.send(channel, Unpooled.copyInt(0));
            }
            if (--ticksToLive < 0) {
                closedByUs = true;
                hangUp("it gives no sign of life");
            } else if (++idleTicks > IDLE_AFTER_TICKS && unsentBytes.get() == 0) {
                closedByUs = true;
                hangUp(null);
            } else {
                later(this::tick, TICK_MILLIS);
            }
        }

        private void hangUp(@Nullable String why) {
            cause = why;
            // Past TLS, whose farewell would wait for an end that does not read.
            var _ = channel.pipeline().firstContext().close();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
            boolean expected = problem instanceof IOException || problem instanceof DecoderException;
            hangUp(expected ? problem.getMessage() : problem.toString());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (!closedByUs) {
                refused();
            }
            lost(cause);
        }
    }
}
