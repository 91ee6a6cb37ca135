package tidewell.protocol;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;

/**
 * Makes the failure of work that nobody waits for seen. Executors, timers and futures keep an exception to themselves,
 * so this takes it to where a thread's own goes: the handler of uncaught exceptions. A node shows what arrives there in
 * its status. It is for bugs. A failure that is expected, such as a full disk, needs its own advice.
 */
public final class Background {
    /** What a task threw, under the name that a person knows the task by. */
    public static final class Failure extends RuntimeException {
        private static final long serialVersionUID = 1;

        private Failure(String task, Throwable cause) {
            super(task, cause, false, false);
        }
    }

    private Background() {}

    /** The result never throws, so a repeated task keeps its schedule. */
    public static Runnable task(String name, Runnable work) {
        return () -> {
            try {
                work.run();
            } catch (RuntimeException | Error cause) {
                failed(name, cause);
            }
        };
    }

    /** To be cancelled is no failure. */
    public static void watch(String name, CompletionStage<?> work) {
        work.exceptionally(thrown -> {
            Throwable cause =
                    thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
            if (!(cause instanceof CancellationException)) {
                failed(name, cause);
            }
            return null;
        });
    }

    public static void failed(String name, Throwable cause) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, new Failure(name, cause));
    }
}
