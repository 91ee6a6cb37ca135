package tidewell.settlement.query;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;

/** Waits for many nodes at once. */
public final class Parallel {
    /** Well within the requests that a node takes at a time. */
    private static final int MAX_AT_ONCE = 48;

    public interface Task<T, R> {
        R run(T item) throws IOException, InterruptedException;
    }

    /** A node never starts them. */
    private static final class AllCores {
        static final ExecutorService THREADS = Executors.newFixedThreadPool(
                Runtime.getRuntime().availableProcessors(),
                Thread.ofPlatform().name("statement-", 0).daemon().factory());
    }

    private Parallel() {}

    /** A thread for each core, for work that never waits. */
    public static ExecutorService allCores() {
        return AllCores.THREADS;
    }

    /** In the order of the items. The first failure in that order is thrown, and ends the rest. */
    public static <T, R> List<R> map(List<T> items, Task<T, R> task) throws IOException {
        return map(items, task, MAX_AT_ONCE, Thread.ofVirtual().factory());
    }

    /** The same for a few tasks that keep a core busy, and would hold up the virtual threads that answer requests. */
    public static <T, R> List<R> compute(List<T> items, Task<T, R> task) throws IOException {
        return compute(items, MAX_AT_ONCE, task);
    }

    public static <T, R> List<R> compute(List<T> items, int atOnce, Task<T, R> task) throws IOException {
        return map(
                items,
                task,
                atOnce,
                Thread.ofPlatform().name("settler-", 0).daemon().factory());
    }

    private static <T, R> List<R> map(List<T> items, Task<T, R> task, int atOnce, ThreadFactory factory)
            throws IOException {
        var threads = Executors.newFixedThreadPool(atOnce, factory);
        try {
            List<Future<R>> futures = items.stream()
                    .map(item -> threads.submit(() -> task.run(item)))
                    .toList();
            var results = new ArrayList<R>();
            for (Future<R> future : futures) {
                results.add(result(future));
            }
            return results;
        } finally {
            threads.shutdownNow();
        }
    }

    /** Throws what the task threw. */
    public static <R> R result(Future<R> future) throws IOException {
        try {
            return future.get();
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the query was given up");
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof RuntimeException cause) {
                throw cause;
            }
            throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure.getCause());
        }
    }
}
