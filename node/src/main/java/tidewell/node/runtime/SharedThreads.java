package tidewell.node.runtime;

import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidewell.node.runtime.JobAgenda.Job;

/**
 * Threads that wake as seldom as they can. Waking one, with its caches cold, costs more than most jobs do. So a thread
 * that is at work takes the next job too, and another joins it only when a job has waited for a few milliseconds. A
 * job that blocks thus holds up the others for a moment at most.
 *
 * <p>None joins while one is already on its way to the jobs, or while there is one at work for each core. More would get no more done,
 * and would take the processor from the threads that must be prompt: those of timers and sockets.
 *
 * <p>Routine jobs wait for all others, until they are so late that they get half of the time.
 */
final class SharedThreads {
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** A late job is noticed when another comes or starts. If none does, it is noticed at this pace. */
    private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A job that has run for this long may be blocked, so its thread is not taken to fill a core. */
    private static final long STUCK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long STARVED_STUCK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Well under the silence after which a replica that does not tick is out of reach. */
    private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    static final int MOST_AT_WORK = Math.max(4, Runtime.getRuntime().availableProcessors());

    private static final long UNTIL_WOKEN = Long.MAX_VALUE;

    private static final class Worker {
        final long threadId = Thread.currentThread().threadId();
        boolean routine;
        /** When its job began, and never while it has none. */
        volatile long sinceNanos = Long.MAX_VALUE;
        /** 1 or -1 if its job, routine or not, went before one of the other kind. Otherwise 0. */
        int contested;

        long contestedNanos;
    }

    private final ThreadFactory threads;

    /** It does the rounds, and starts new threads. That is slow on a starved machine, so no lock is held meanwhile. */
    private final Thread supervisor;

    private final QuietLog log = new QuietLog(SharedThreads.class, new ProcessClock());
    private final int mostAtWork;
    private final JobHeadroom headroom;
    private final LongSupplier nanos;
    private final long originNanos;
    private final JobAgenda jobs = new JobAgenda();
    private final JobAgenda routineJobs = new JobAgenda();
    private final List<Worker> workers = new CopyOnWriteArrayList<>();

    /** The thread that stopped last comes first, since its caches are the warmest. */
    private final Deque<Thread> resting = new ArrayDeque<>();

    /** Of those awake. It falls without the lock, since a thread that waits for the lock is on its way. */
    private final AtomicInteger atWork = new AtomicInteger();

    /** A thread that is woken may take the waker's core, so that waits until the lock is free. */
    private final Queue<Thread> called = new ConcurrentLinkedQueue<>();

    private int awake;
    private boolean newThreadWanted;
    /** How much more time overdue routine jobs have had than the others, while both kinds waited. */
    private long routineAheadNanos;

    private long reinforcedNanos;

    /** The resting thread that wakes by itself for the next job, and when. */
    private @Nullable Thread lookout;

    private long lookoutNanos;

    SharedThreads(String name) {
        this(name, Thread.ofPlatform().name(name + "-", 0).daemon().factory());
    }

    SharedThreads(String name, ThreadFactory threads) {
        this(name, threads, MOST_AT_WORK, System::nanoTime);
    }

    SharedThreads(String name, ThreadFactory threads, int mostAtWork, LongSupplier nanos) {
        this.threads = threads;
        this.mostAtWork = mostAtWork;
        this.nanos = nanos;
        headroom = new JobHeadroom(mostAtWork);
        originNanos = nanos.getAsLong();
        supervisor = Thread.ofPlatform().name(name + "-rounds").daemon().unstarted(this::doRounds);
        supervisor.start();
    }

    boolean isStarved() {
        return headroom.isStarved();
    }

    /** The process gets too little processor time for a routine job on each core. */
    boolean isCramped() {
        return headroom.isStarved() || headroom.jobs() < mostAtWork;
    }

    /** Jobs may run side by side, and must not throw. */
    void schedule(Runnable work, long delayMillis) {
        add(jobs, work, TimeUnit.MILLISECONDS.toNanos(delayMillis));
        wakeTheCalled();
    }

    /** It passes the other jobs that are not routine, as {@link JobAgenda} says. */
    void scheduleAhead(Runnable work) {
        addAhead(work);
        wakeTheCalled();
    }

    synchronized void dropTimers(Predicate<Runnable> unwanted) {
        jobs.dropTimers(unwanted);
        routineJobs.dropTimers(unwanted);
    }

    void scheduleRoutine(Runnable work, long delayMillis) {
        add(routineJobs, work, TimeUnit.MILLISECONDS.toNanos(delayMillis));
        wakeTheCalled();
    }

    /** It goes before the routine jobs that have waited for less. */
    void scheduleOverdue(Runnable work, long overdueNanos) {
        add(routineJobs, work, -overdueNanos);
        wakeTheCalled();
    }

    private synchronized void add(JobAgenda agenda, Runnable work, long delayNanos) {
        long nowNanos = nowNanos();
        seeTo(agenda.add(work, nowNanos, delayNanos), nowNanos);
    }

    private synchronized void addAhead(Runnable work) {
        long nowNanos = nowNanos();
        seeTo(jobs.addAhead(work, nowNanos), nowNanos);
    }

    private void seeTo(Job job, long nowNanos) {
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
            wakeTheCalled();
            headroom.look(nowNanos(), atWork.get(), this::cpuNanos);
        }
    }

    private long cpuNanos() {
        return workers.stream()
                .mapToLong(worker -> ManagementFactory.getThreadMXBean().getThreadCpuTime(worker.threadId))
                .sum();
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
        Job first = first(nowNanos);
        // Routine work can wait to see whether the last thread that joined is enough. A burst of targets cannot.
        boolean late = jobs.isDue(nowNanos - PATIENCE_NANOS)
                || (first != null && nowNanos - Math.max(first.dueNanos(), reinforcedNanos) > PATIENCE_NANOS);
        if (late && atWork.get() == awake && hasRoomFor(awake + 1, nowNanos)) {
            reinforcedNanos = nowNanos;
            wakeOne();
        }
    }

    private boolean hasRoomFor(int count, long nowNanos) {
        int unstuck = count;
        for (int i = 0; i < workers.size() && unstuck > mostAtWork; i++) {
            unstuck -= workers.get(i).sinceNanos < nowNanos - STUCK_NANOS ? 1 : 0;
        }
        return unstuck <= mostAtWork;
    }

    private boolean hasRoomForRoutine(long nowNanos) {
        int left = headroom.jobs();
        if (atWork.get() < left) {
            return true;
        }
        long stuckNanos = headroom.isStarved() ? STARVED_STUCK_NANOS : STUCK_NANOS;
        for (Worker worker : workers) {
            left -= worker.routine && Math.abs(nowNanos - worker.sinceNanos) <= stuckNanos ? 1 : 0;
        }
        return left > 0;
    }

    private @Nullable Job first(long nowNanos) {
        Job job = jobs.peek();
        Job routine = hasRoomForRoutine(nowNanos) ? routineJobs.peek() : null;
        return job == null || (routine != null && routine.dueNanos() < job.dueNanos()) ? routine : job;
    }

    private void wakeOne() {
        awake++;
        Thread thread = resting.pollFirst();
        if (thread == null) {
            newThreadWanted = true;
            called.add(supervisor);
        } else {
            relieveFromRemoteWatchdog(thread);
            called.add(thread);
        }
    }

    private void wakeTheCalled() {
        for (Thread thread = called.poll(); thread != null; thread = called.poll()) {
            LockSupport.unpark(thread);
        }
    }

    private void relieveFromRemoteWatchdog(Thread thread) {
        if (thread.equals(lookout)) {
            lookout = null;
        }
    }

    private void work() {
        var self = new Worker();
        workers.add(self);
        while (true) {
            Job job;
            long restNanos = 0;
            synchronized (this) {
                getUp();
                job = takeDue(self);
                if (job == null) {
                    restNanos = lieDown();
                }
            }
            wakeTheCalled();
            if (job == null) {
                LockSupport.parkNanos(restNanos);
            } else {
                job.work().run();
                self.sinceNanos = Long.MAX_VALUE;
                atWork.decrementAndGet();
            }
        }
    }

    /** Nothing to do for a thread that was at work, or that another has woken. */
    private void getUp() {
        if (resting.remove(Thread.currentThread())) {
            awake++;
            relieveFromRemoteWatchdog(Thread.currentThread());
        }
    }

    private @Nullable Job takeDue(Worker taker) {
        long nowNanos = nowNanos();
        routineAheadNanos = Math.clamp(
                routineAheadNanos + taker.contested * (nowNanos - taker.contestedNanos), -PATIENCE_NANOS, STUCK_NANOS);
        taker.contested = 0;
        boolean pressing = jobs.isDue(nowNanos);
        boolean waiting = routineJobs.isDue(nowNanos) && hasRoomForRoutine(nowNanos);
        if (!(pressing || waiting) || !hasRoomFor(awake, nowNanos)) {
            return null;
        }
        boolean overdue = waiting && routineJobs.isDue(nowNanos - OVERDUE_NANOS);
        boolean routine = !pressing || (overdue && routineAheadNanos < 0);
        taker.contested = pressing && overdue ? (routine ? 1 : -1) : 0;
        taker.contestedNanos = nowNanos;
        Job job = (routine ? routineJobs : jobs).remove();
        taker.sinceNanos = nowNanos;
        taker.routine = routine;
        atWork.incrementAndGet();
        reinforceIfLate(nowNanos);
        return job;
    }

    /** Says for how long. The last thread to lie down makes sure that one is up when the next job is due. */
    private long lieDown() {
        awake--;
        resting.addFirst(Thread.currentThread());
        long nowNanos = nowNanos();
        Job first = first(nowNanos);
        if (first == null) {
            return UNTIL_WOKEN;
        }
        long wakeNanos = Math.max(first.dueNanos(), nowNanos) + (awake > 0 ? PATIENCE_NANOS : 0);
        if (lookout != null && lookoutNanos <= wakeNanos) {
            return UNTIL_WOKEN;
        }
        lookout = Thread.currentThread();
        lookoutNanos = wakeNanos;
        return wakeNanos - nowNanos();
    }

    private long nowNanos() {
        return nanos.getAsLong() - originNanos;
    }
}
