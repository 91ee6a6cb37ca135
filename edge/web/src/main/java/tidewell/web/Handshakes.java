package tidewell.web;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import tidewell.web.identity.Credentials;

/**
 * Does the arithmetic of one port's TLS handshakes, so that newcomers hold up neither those connected nor another port.
 *
 * <p>Handshakes that have begun go first, then makers' clouds, and then the newest. Taken in turn, a storm would never end: each would begin
 * just before its time ran out, and none would finish. A connection has one step waiting at most, so the port's limit
 * on connections bounds the queue.
 */
public final class Handshakes implements AutoCloseable {
    private static final long IDLE_THREAD_SECONDS = 10;
    static final long LATE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final byte[] CLOUD = Credentials.CLOUD_PROTOCOL.getBytes(US_ASCII);

    /** In the order of their turns. */
    private enum Rank {
        BEGUN,
        CLOUD,
        OTHER,
        /** It was to be taken in turn, and has waited so long that its client would give up before its answer. */
        LATE
    }

    private record Step(Rank rank, long number, Runnable work) implements Runnable, Comparable<Step> {
        @Override
        public void run() {
            work.run();
        }

        @Override
        public int compareTo(Step other) {
            return rank != other.rank ? rank.compareTo(other.rank) : Long.compare(other.number, number);
        }
    }

    private final AtomicLong stepsTaken = new AtomicLong();
    private final ThreadPoolExecutor threads;
    private final LongSupplier nanos;

    public Handshakes(String port, int threadCount) {
        this(port, threadCount, System::nanoTime);
    }

    Handshakes(String port, int threadCount, LongSupplier nanos) {
        this.nanos = nanos;
        threads = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_THREAD_SECONDS,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(),
                new DefaultThreadFactory(port + "-tls", true));
        threads.allowCoreThreadTimeOut(true);
    }

    /** Takes the steps of one connection's handshake. The handler of TLS must be added to its pipeline afterwards. */
    public Executor of(Channel connection) {
        var handshake = new Handshake(connection, true);
        connection.pipeline().addLast(handshake);
        return handshake;
    }

    /**
     * For a port whose newcomers are mostly few enough to be taken in turn. One that has waited a second goes behind those that
     * have not, so that a storm ends here too. Begun handshakes still go first: a client of TLS 1.3 has sent its request by
     * then, and counts the wait as that for its answer.
     */
    Executor inTurn(Channel connection) {
        return new Handshake(connection, false);
    }

    /** What had arrived behind a failed handshake is still decoded. It has no identity, which says nothing of its certificate. */
    public static Optional<String> failureOf(Channel connection) {
        return Optional.ofNullable(connection.pipeline().get(SslHandler.class))
                .map(tls -> tls.handshakeFuture().cause())
                .map(cause -> "its TLS handshake was given up, as on a busy node, before its certificate was judged: "
                        + cause);
    }

    public int waiting() {
        return threads.getQueue().size();
    }

    /** Anyone may claim to be a cloud, which gains no more than being the newest does. */
    private final class Handshake extends ChannelInboundHandlerAdapter implements Executor {
        private final Channel connection;
        private final boolean newestFirst;
        private volatile Rank rank = Rank.OTHER;

        Handshake(Channel connection, boolean newestFirst) {
            this.newestFirst = newestFirst;
            this.connection = connection;
        }

        /** The JDK reads a ClientHello only in the step that has to wait. */
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (rank == Rank.BEGUN) {
                context.pipeline().remove(this);
            } else if (message instanceof ByteBuf hello
                    && ByteBufUtil.indexOf(Unpooled.wrappedBuffer(CLOUD), hello) >= 0) {
                rank = Rank.CLOUD;
            }
            context.fireChannelRead(message);
        }

        /** A first step that still waits when its connection closes is dropped. */
        @Override
        public void execute(Runnable work) {
            long number = stepsTaken.getAndIncrement();
            Rank now = rank;
            rank = Rank.BEGUN;
            if (newestFirst || now == Rank.BEGUN) {
                queue(new Step(now, newestFirst ? number : -number, work));
                return;
            }
            long cameNanos = nanos.getAsLong();
            queue(new Step(now, -number, () -> {
                if (nanos.getAsLong() - cameNanos < LATE_NANOS || threads.isShutdown()) {
                    work.run();
                } else {
                    queue(new Step(Rank.LATE, number, work));
                }
            }));
        }

        private void queue(Step step) {
            threads.execute(step);
            if (step.rank != Rank.BEGUN) {
                var _ = connection.closeFuture().addListener(_ -> threads.remove(step));
            }
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
