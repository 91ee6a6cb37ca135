package tidewell.drill.support;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Work that runs side by side, a thread for each piece, so that none waits for another. */
public final class Tasks implements AutoCloseable {
    /** One piece of work. An interrupt ends it, and is no failure. */
    public interface Task {
        void run() throws IOException, InterruptedException;
    }

    private final ThreadFactory factory;
    private final Queue<Thread> running = new ConcurrentLinkedQueue<>();
    private final AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();

    /** Tasks that mostly wait for the network. */
    public static Tasks light(String name) {
        return new Tasks(Thread.ofVirtual().name(name).factory());
    }

    /** Tasks that must run on time, or that block on disks and processes. */
    public static Tasks dedicated(String name) {
        return new Tasks(Thread.ofPlatform().daemon().name(name).factory());
    }

    private Tasks(ThreadFactory factory) {
        this.factory = factory;
    }

    public void start(Task task) {
        Thread thread = factory.newThread(() -> run(task));
        running.add(thread);
        thread.start();
    }

    private void run(Task task) {
        try {
            task.run();
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException failure) {
            firstFailure.compareAndSet(null, failure);
        } finally {
            running.remove(Thread.currentThread());
        }
    }

    /** Waits for all tasks, those that they start included, and throws the first failure. */
    public void finish() throws IOException, InterruptedException {
        for (Thread thread = running.peek(); thread != null; thread = running.peek()) {
            thread.join();
        }
        switch (firstFailure.get()) {
            case IOException failure -> throw failure;
            case RuntimeException failure -> throw failure;
            case null, default -> {}
        }
    }

    @Override
    public void close() {
        running.forEach(Thread::interrupt);
    }
}
