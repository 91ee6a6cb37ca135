package tidewell.node.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * How many routine jobs may run at once. A process may get far less than its machine's cores. Jobs that share too little
 * each take many times as long, and a target cannot pass the job that its own pool is in.
 */
final class JobHeadroom {
    static final int LOOKS_PER_VERDICT = 10;

    /** Cores are shared out by thread, so with fewer a process would lose its share to busy neighbours. */
    private static final int THREADS_PER_CORE = 3;

    private static final long REMEMBERED_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final int most;
    private volatile int jobs;
    private volatile boolean starved;
    private long starvedUntilNanos;
    private int looks;
    private int seenAtWork;
    private long sinceNanos;
    private long cpuBeforeNanos;

    JobHeadroom(int most) {
        this.most = most;
        jobs = most;
    }

    /** Several threads have lately had to share what would be one core. */
    boolean isStarved() {
        return starved;
    }

    int jobs() {
        return jobs;
    }

    /** From one thread, at a steady pace. {@code cpuNanos} is all that the working threads have used. */
    void look(long nowNanos, int atWork, LongSupplier cpuNanos) {
        seenAtWork += atWork;
        if (++looks < LOOKS_PER_VERDICT) {
            return;
        }
        long usedNanos = cpuNanos.getAsLong();
        double room = THREADS_PER_CORE * (double) (usedNanos - cpuBeforeNanos) / (nowNanos - sinceNanos);
        boolean crowded = seenAtWork > looks * Math.max(1, room);
        if (crowded && seenAtWork >= looks * THREADS_PER_CORE) {
            starvedUntilNanos = nowNanos + REMEMBERED_NANOS;
        }
        starved = nowNanos < starvedUntilNanos;
        int allowed = jobs;
        jobs = Math.clamp(crowded ? (long) Math.ceil(room) : allowed + 1L, 1, most);
        looks = seenAtWork = 0;
        sinceNanos = nowNanos;
        cpuBeforeNanos = usedNanos;
    }
}
