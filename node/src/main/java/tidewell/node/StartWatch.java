package tidewell.node;

import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Ends a process whose start hangs, so that the service manager starts it again. Nothing else would: it has no port open on
 * which to say that it is unwell. It counts looks and not time, so that a pause of the process is not taken for a hang.
 */
final class StartWatch implements AutoCloseable {
    private static final Duration LOOK_GAP = Duration.ofSeconds(10);
    private static final int EXIT_CODE = 3;

    /** A start that is only slow is given this many looks. */
    private static final int MOST_LOOKS = 12;

    /** A thread that worked less between two looks is waiting for something. */
    private static final Duration LEAST_WORK = Duration.ofMillis(5);

    private final Thread watcher;

    /** It watches the calling thread. The log is passed by, since it may be what hangs. */
    StartWatch(Duration lookGap, PrintStream out, Runnable end) {
        Thread starting = Thread.currentThread();
        watcher = Thread.ofPlatform().daemon().name("start-watch").start(() -> {
            try {
                awaitHang(starting, lookGap);
                report(out);
                end.run();
            } catch (InterruptedException started) {
                // The start is over.
            }
        });
    }

    static StartWatch ofThisProcess() {
        return new StartWatch(LOOK_GAP, System.err, () -> Runtime.getRuntime().halt(EXIT_CODE));
    }

    private static void awaitHang(Thread starting, Duration lookGap) throws InterruptedException {
        long workedNanos = 0;
        for (int look = 0; look < MOST_LOOKS; look++) {
            Thread.sleep(lookGap);
            long before = workedNanos;
            workedNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(starting.threadId());
            if (look > 0 && workedNanos - before < LEAST_WORK.toNanos()) {
                return;
            }
        }
    }

    private static void report(PrintStream out) {
        out.println("ERROR the node's start hangs, so the process ends. Keep these stacks for a bug report.");
        Thread.getAllStackTraces().forEach((thread, stack) -> {
            out.println("thread " + thread.getName() + ", " + thread.getState());
            for (StackTraceElement frame : stack) {
                out.println("\tat " + frame);
            }
        });
        out.flush();
    }

    @Override
    public void close() {
        watcher.interrupt();
    }
}
