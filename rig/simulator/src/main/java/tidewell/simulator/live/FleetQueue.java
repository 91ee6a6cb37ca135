package tidewell.simulator.live;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/** How other threads hand work to the one that owns the fleet, and the clock that they all stamp it with. */
final class FleetQueue implements AutoCloseable {
    /** When it is full the sockets are not read, so the pressure reaches the nodes. */
    private static final int MAX_WAITING = 1 << 17;

    private static final int CLOSE_CHECK_MILLIS = 100;
    private static final long WALL_AT_NANO_ZERO_MICROS = wallAtNanoZeroMicros();

    private final BlockingQueue<Runnable> waiting = new ArrayBlockingQueue<>(MAX_WAITING);
    private final List<Runnable> taken = new ArrayList<>();
    private volatile boolean closed;

    /** The wall clock as it stood at the start, run on by the monotonic clock, so that it never steps. */
    static long nowMicros() {
        return WALL_AT_NANO_ZERO_MICROS + System.nanoTime() / 1000;
    }

    void post(Runnable task) {
        try {
            boolean posted = false;
            while (!posted && !closed) {
                posted = waiting.offer(task, CLOSE_CHECK_MILLIS, TimeUnit.MILLISECONDS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    void runWaiting() {
        waiting.drainTo(taken);
        taken.forEach(Runnable::run);
        taken.clear();
    }

    @Override
    public void close() {
        closed = true;
    }

    /** A stall between the two readings can only lower the difference, so the highest of a few is the truest. */
    private static long wallAtNanoZeroMicros() {
        long best = Long.MIN_VALUE;
        for (int i = 0; i < 10; i++) {
            best = Math.max(best, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000);
        }
        return best;
    }
}
