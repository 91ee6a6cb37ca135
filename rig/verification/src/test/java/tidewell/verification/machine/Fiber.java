package tidewell.verification.machine;

import java.lang.reflect.Constructor;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A virtual thread that runs only as a task of its program, from one wait to the next. So code that blocks takes its
 * turn in the timeline like any other. The JDK lets a scheduler be chosen only by reflection.
 */
final class Fiber implements Executor {
    private static final Constructor<?> BUILDER = builder();
    private static final long LONGEST_LOCK_SECONDS = 300;

    /** Those of one world that a thread outside it has woken, as a lock's late signal does. They only go back to waiting. */
    static final class Strays {
        private final Queue<Runnable> woken = new ConcurrentLinkedQueue<>();

        void settle() {
            for (Runnable stray = woken.poll(); stray != null; stray = woken.poll()) {
                stray.run();
            }
        }
    }

    final Thread thread;
    private final Program program;
    private final BlockingQueue<Runnable> atOnce = new LinkedBlockingQueue<>();
    private boolean hasTurn;

    Fiber(Program program, Runnable work) {
        this.program = program;
        try {
            thread = ((Thread.Builder) BUILDER.newInstance(this)).unstarted(work);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("no virtual thread can be made", e);
        }
    }

    private static Constructor<?> builder() {
        try {
            var builder = Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
                    .getDeclaredConstructor(Executor.class);
            builder.setAccessible(true);
            return builder;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK builds its virtual threads in another way", e);
        }
    }

    @Override
    public void execute(Runnable next) {
        if (takesAtOnce(next)) {
            return;
        }
        if (program.world().isCalling()) {
            program.execute(() -> takeTurn(next));
        } else {
            program.world().strays.woken.add(() -> takeTurn(next));
        }
    }

    private synchronized boolean takesAtOnce(Runnable next) {
        return hasTurn && atOnce.add(next);
    }

    /** A lock of the JVM's, such as on a cache, may be another world's just now. No virtual time passes over that. */
    private void takeTurn(Runnable next) {
        synchronized (this) {
            hasTurn = true;
        }
        next.run();
        while (!endsTurn()) {
            try {
                Runnable unblocked = atOnce.poll(LONGEST_LOCK_SECONDS, TimeUnit.SECONDS);
                if (unblocked == null) {
                    throw stuck("waits for a lock that is held through a wait");
                }
                unblocked.run();
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private synchronized boolean endsTurn() {
        Thread.State state = thread.getState();
        if (state == Thread.State.TIMED_WAITING) {
            throw stuck("waits in real time: add the call to VirtualJdk");
        }
        Object blocker = LockSupport.getBlocker(thread);
        boolean locked = blocker != null && blocker.getClass().getName().contains("locks.Reentrant");
        hasTurn = !atOnce.isEmpty() || (state != Thread.State.TERMINATED && (state != Thread.State.WAITING || locked));
        return !hasTurn;
    }

    private IllegalStateException stuck(String how) {
        var stuck = new IllegalStateException("a thread " + how);
        stuck.setStackTrace(thread.getStackTrace());
        return stuck;
    }
}
