package tidewell.verification.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.TimeUnit;

/** Gives each job a thread of the program that hands it in, since a static pool serves many programs and worlds. */
final class ThreadForEach extends AbstractExecutorService {
    private final List<Thread> running = new ArrayList<>();
    private boolean shutDown;

    @Override
    public synchronized void execute(Runnable job) {
        running.add(Program.current().thread(() -> {
            job.run();
            ended();
        }));
    }

    private synchronized void ended() {
        running.remove(Thread.currentThread());
    }

    @Override
    public synchronized void shutdown() {
        shutDown = true;
    }

    @Override
    public synchronized List<Runnable> shutdownNow() {
        shutdown();
        running.forEach(Thread::interrupt);
        return List.of();
    }

    @Override
    public synchronized boolean isShutdown() {
        return shutDown;
    }

    @Override
    public synchronized boolean isTerminated() {
        return shutDown && running.isEmpty();
    }

    @Override
    public boolean awaitTermination(long time, TimeUnit unit) {
        throw new UnsupportedOperationException("nothing in the world waits for a pool of threads yet");
    }
}
