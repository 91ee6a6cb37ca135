package tidewell.node.runtime;

import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Does the arithmetic of one port's TLS handshakes, so that newcomers hold up neither those connected nor another port.
 *
 * <p>Handshakes that have begun go first, and then the newest. Taken in turn, a storm would never end: each would begin
 * just before its time ran out, and none would finish. A connection has one step waiting at most, so the port's limit
 * on connections bounds the queue.
 */
final class Handshakes implements AutoCloseable {
    private static final long IDLE_THREAD_SECONDS = 10;

    private record Step(boolean begun, long number, Runnable work) implements Runnable, Comparable<Step> {
        @Override
        public void run() {
            work.run();
        }

        @Override
        public int compareTo(Step other) {
            return begun != other.begun ? Boolean.compare(other.begun, begun) : Long.compare(other.number, number);
        }
    }

    private final AtomicLong stepsTaken = new AtomicLong();
    private final ThreadPoolExecutor threads;

    Handshakes(String port, int threadCount) {
        threads = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_THREAD_SECONDS,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(),
                new DefaultThreadFactory(port + "-tls", true));
        threads.allowCoreThreadTimeOut(true);
    }

    /** Takes the steps of one connection's handshake. One that still waits when it closes is dropped. */
    Executor of(Channel connection) {
        var begun = new AtomicBoolean();
        return work -> {
            var step = new Step(begun.getAndSet(true), stepsTaken.getAndIncrement(), work);
            threads.execute(step);
            if (!step.begun) {
                var _ = connection.closeFuture().addListener(_ -> threads.remove(step));
            }
        };
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
