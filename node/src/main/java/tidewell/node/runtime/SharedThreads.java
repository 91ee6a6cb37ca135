package tidewell.node.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Threads that wake as seldom as they can. Waking one, with its caches cold, costs more than most jobs do. So a thread
 * that is at work takes the next job too, and another joins it only when a job has waited for a few milliseconds. A
 * job that blocks thus holds up the others for a moment at most.
 *
 * <p>None joins while one is already on its way to the jobs. So there is about one thread for each job that runs at
 * once, however late a starved machine makes them all.
 */
final class SharedThreads {
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** A late job is noticed when another comes or starts. If none does, it is noticed at this pace. */
    private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long UNTIL_WOKEN = Long.MAX_VALUE;

    private record Job(long dueNanos, long number, Runnable work) implements Comparable<Job> {
        @Override
        public int compareTo(Job other) {
            int byTime = Long.compare(dueNanos, other.dueNanos);
            return byTime != 0 ? byTime : Long.compare(number, other.number);
        }
    }

    private final ThreadFactory threads;

    /** It does the rounds, and starts new threads. That is slow on a starved machine, so no lock is held meanwhile. */
    private final Thread supervisor;

    private final QuietLog log = new QuietLog(SharedThreads.class, new ProcessClock());
    private final long originNanos = System.nanoTime();
    private final Queue<Job> jobs = new PriorityQueue<>();

    /** The thread that stopped last comes first, since its caches are the warmest. */
    private final Deque<Thread> resting = new ArrayDeque<>();

    /** Of those awake. It falls without the lock, since a thread that waits for the lock is on its way. */
    private final AtomicInteger atWork = new AtomicInteger();

    private long jobsTaken;
    private int awake;
    private boolean newThreadWanted;
    private long reinforcedNanos;

    /** The resting thread that wakes by itself for the next job, and when. */
    private @Nullable Thread lookout;

    private long lookoutNanos;

    SharedThreads(String name) {
        this(name, Thread.ofPlatform().name(name + "-", 0).daemon().factory());
    }

    SharedThreads(String name, ThreadFactory threads) {
        this.threads = threads;
        supervisor = Thread.ofPlatform().name(name + "-rounds").daemon().unstarted(this::doRounds);
        supervisor.start();
    }

    /** Jobs may run side by side, and must not throw. */
    synchronized void schedule(Runnable work, long delayMillis) {
        long nowNanos = nowNanos();
        var job = new Job(nowNanos + TimeUnit.MILLISECONDS.toNanos(delayMillis), jobsTaken++, work);
        jobs.add(job);
        if (awake > 0) {
            reinforceIfLate(nowNanos);
        } else if (lookout == null || job.dueNanos() < lookoutNanos) {
            wakeOne();
        }
    }

    private void doRounds() {
        while (true) {
            LockSupport.parkNanos(ROUND_NANOS);
            if (wantsNewThread()) {
                startThread();
            }
        }
    }

    private synchronized boolean wantsNewThread() {
        reinforceIfLate(nowNanos());
        boolean wanted = newThreadWanted;
        newThreadWanted = false;
        return wanted;
    }

    private void startThread() {
        try {
            threads.newThread(this::work).start();
        } catch (OutOfMemoryError refused) {
            synchronized (this) {
                awake--;
            }
            log.warn("could not start a thread, so pools may hold each other up: raise the limit on threads. "
                    + refused);
        }
    }

    private void reinforceIfLate(long nowNanos) {
        Job first = jobs.peek();
        boolean late = first != null && nowNanos - Math.max(first.dueNanos(), reinforcedNanos) > PATIENCE_NANOS;
        if (late && atWork.get() == awake) {
            reinforcedNanos = nowNanos;
            wakeOne();
        }
    }

    private void wakeOne() {
        awake++;
        Thread thread = resting.pollFirst();
        if (thread == null) {
            newThreadWanted = true;
            LockSupport.unpark(supervisor);
        } else {
            relieveFromLookout(thread);
            LockSupport.unpark(thread);
        }
    }

    private void relieveFromLookout(Thread thread) {
        if (thread.equals(lookout)) {
            lookout = null;
        }
    }

    private void work() {
        while (true) {
            Job job;
            long restNanos = 0;
            synchronized (this) {
                getUp();
                job = takeDue();
                if (job == null) {
                    restNanos = lieDown();
                }
            }
            if (job == null) {
                LockSupport.parkNanos(restNanos);
            } else {
                job.work().run();
                atWork.decrementAndGet();
            }
        }
    }

    /** Nothing to do for a thread that was at work, or that another has woken. */
    private void getUp() {
        if (resting.remove(Thread.currentThread())) {
            awake++;
            relieveFromLookout(Thread.currentThread());
        }
    }

    private @Nullable Job takeDue() {
        long nowNanos = nowNanos();
        Job first = jobs.peek();
        if (first == null || first.dueNanos() > nowNanos) {
            return null;
        }
        jobs.remove();
        atWork.incrementAndGet();
        reinforceIfLate(nowNanos);
        return first;
    }

    /** Says for how long. The last thread to lie down makes sure that one is up when the next job is due. */
    private long lieDown() {
        awake--;
        resting.addFirst(Thread.currentThread());
        Job first = jobs.peek();
        if (first == null) {
            return UNTIL_WOKEN;
        }
        long wakeNanos = first.dueNanos() + (awake > 0 ? PATIENCE_NANOS : 0);
        if (lookout != null && lookoutNanos <= wakeNanos) {
            return UNTIL_WOKEN;
        }
        lookout = Thread.currentThread();
        lookoutNanos = wakeNanos;
        return wakeNanos - nowNanos();
    }

    private long nowNanos() {
        return System.nanoTime() - originNanos;
    }
}
