package tidewell.protocol;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;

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

    /** One item's failure keeps no other from its turn. */
    public static <T> void forEach(String name, Iterable<T> items, Consumer<T> work) {
        for (T item : items) {
            task(name, () -> work.accept(item)).run();
        }
    }

    /** The same loop, for rounds that each start afresh: one that fails does not end it. */
    public static Loop enduring(String name, Loop loop) {
        return new Loop() {
            @Override
            public void execute(Runnable work) {
                loop.execute(task(name, work));
            }

            @Override
            public void schedule(Runnable work, long delayMillis) {
                loop.schedule(task(name, work), delayMillis);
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
