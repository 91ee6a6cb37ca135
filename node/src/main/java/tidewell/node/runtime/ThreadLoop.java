package tidewell.node.runtime;

import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.protocol.Loop;

/**
 * A {@link Loop} on a thread of its own. A task that throws may have left its state half changed, so it is the last:
 * the loop drops all other work and tells its owner, on its own thread.
 */
public final class ThreadLoop implements Loop {
    /** Of other nodes' messages that wait for the loop. */
    public static final long MAX_WAITING_BYTES = 64 << 20;

    private static final int TASK_OVERHEAD_BYTES = 256;
    private static final long STOP_WAIT_SECONDS = 10;
    private static final Logger LOG = LoggerFactory.getLogger(ThreadLoop.class);

    private final String name;
    private final ScheduledThreadPoolExecutor executor;
    private final Consumer<Throwable> onFailure;
    private final AtomicLong waitingBytes = new AtomicLong();
    private boolean ended;

    public ThreadLoop(String name, Consumer<Throwable> onFailure) {
        this.name = name;
        this.onFailure = onFailure;
        executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    @Override
    public void execute(Runnable task) {
        schedule(task, 0);
    }

    @Override
    public void schedule(Runnable task, long delayMillis) {
        var _ = executor.schedule(() -> run(task), delayMillis, TimeUnit.MILLISECONDS);
    }

    /** Hands over a message that may be lost, unless too many wait already. */
    public boolean offer(int bytes, Runnable task) {
        if (waitingBytes.get() > MAX_WAITING_BYTES) {
            return false;
        }
        long weight = (long) bytes + TASK_OVERHEAD_BYTES;
        waitingBytes.addAndGet(weight);
        execute(() -> {
            waitingBytes.addAndGet(-weight);
            task.run();
        });
        return true;
    }

    private void run(Runnable task) {
        if (ended) {
            return;
        }
        try {
            task.run();
        } catch (OutOfMemoryError exhausted) {
            // Any thread of the process may have been hit, so none can be trusted.
            LOG.error("out of memory, so this node halts: give it a larger heap, or add nodes", exhausted);
            Runtime.getRuntime().halt(1);
        } catch (RuntimeException | Error failure) {
            end();
            onFailure.accept(failure);
        }
    }

    private void end() {
        ended = true;
        executor.shutdown();
    }

    /** Runs a last task after those that are due, and waits for it. Not for the loop's own thread. */
    public void stop(Runnable last) {
        execute(() -> {
            last.run();
            end();
        });
        try {
            if (!executor.awaitTermination(STOP_WAIT_SECONDS, TimeUnit.SECONDS)) {
                LOG.warn("{} did not stop within {} s", name, STOP_WAIT_SECONDS);
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
