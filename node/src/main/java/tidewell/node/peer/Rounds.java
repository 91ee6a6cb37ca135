package tidewell.node.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;

/**
 * Says when one lane is written, for all nodes together. A write and its wake-ups cost far more than a message, so messages
 * share them, and their number does not grow with the pools. A lane that has been quiet is written at once.
 */
final class Rounds {
    private static final long LEAST_GAP_NANOS = MILLISECONDS.toNanos(1);
    private static final long LASTING_GAP_NANOS = MILLISECONDS.toNanos(4);
    /** So many rounds may come closer together than that. */
    private static final int BURST = 100;

    private final long lingerNanos;
    private final LongSupplier nanos;
    private final ObjLongConsumer<Runnable> afterNanos;
    private List<Runnable> writes = new ArrayList<>();
    private long nextNanos;
    /** When the rounds so far would have ended at the lasting gap. */
    private long pacedNanos;

    Rounds(Lane lane, LongSupplier nanos, ObjLongConsumer<Runnable> afterNanos) {
        this.nanos = nanos;
        this.afterNanos = afterNanos;
        lingerNanos = MILLISECONDS.toNanos(lane.lingerMillis);
        nextNanos = pacedNanos = nanos.getAsLong();
    }

    /** From any thread. A new round waits at least {@code lingerMillis}. */
    void join(Runnable write, int lingerMillis) {
        long delayNanos;
        synchronized (this) {
            writes.add(write);
            if (writes.size() > 1) {
                return;
            }
            delayNanos =
                    Math.max(nextNanos - nanos.getAsLong(), Math.max(lingerNanos, MILLISECONDS.toNanos(lingerMillis)));
        }
        afterNanos.accept(() -> begin().forEach(Runnable::run), delayNanos);
    }

    private synchronized List<Runnable> begin() {
        long nowNanos = nanos.getAsLong();
        pacedNanos = nowNanos + Math.max(0, pacedNanos - nowNanos) + LASTING_GAP_NANOS;
        nextNanos = nowNanos + Math.max(LEAST_GAP_NANOS, pacedNanos - nowNanos - BURST * LASTING_GAP_NANOS);
        List<Runnable> due = writes;
        writes = new ArrayList<>();
        return due;
    }
}
