package tidewell.node.runtime;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Starves all loops of this process for a while, so that a rehearsal takes the branches of an overload. It uses no processor,
 * which the compilers need: loops that only sleep take turns with the others, and ever more of them.
 * See journal/decisions/rehearsal.md.
 */
public final class Squeeze implements AutoCloseable {
    private static final int STAGES = 4;
    private static final Duration STAGE = Duration.ofSeconds(2);

    /** Much longer, and a turn would count as blocked, and get a thread of its own. */
    private static final Duration NAP = Duration.ofMillis(80);

    private volatile boolean closed;

    /** Returns at once. It ends by itself, or when it is closed. */
    public void start() {
        long endNanos = System.nanoTime() + STAGES * STAGE.toNanos();
        for (int i = 0; i < STAGES * SharedThreads.MOST_AT_WORK; i++) {
            var loop = new SerialLoop("squeeze");
            loop.schedule(() -> nap(loop, endNanos), i / SharedThreads.MOST_AT_WORK * STAGE.toMillis());
        }
    }

    private void nap(SerialLoop loop, long endNanos) {
        if (!closed && System.nanoTime() - endNanos < 0) {
            LockSupport.parkNanos(NAP.toNanos());
            loop.execute(() -> nap(loop, endNanos));
        }
    }

    @Override
    public void close() {
        closed = true;
    }
}
