package tidewell.node.runtime;

import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Jobs in the order in which they are due. Most are due at once, and need not be sorted past thousands of timers. */
final class JobAgenda {
    record Job(long dueNanos, long number, Runnable work) implements Comparable<Job> {
        @Override
        public int compareTo(Job other) {
            int byTime = Long.compare(dueNanos, other.dueNanos);
            return byTime != 0 ? byTime : Long.compare(number, other.number);
        }
    }

    private final Queue<Job> atOnce = new ArrayDeque<>();
    private final Queue<Job> timers = new PriorityQueue<>();
    private long added;

    Job add(Runnable work, long nowNanos, long delayNanos) {
        var job = new Job(nowNanos + delayNanos, added++, work);
        (delayNanos == 0 ? atOnce : timers).add(job);
        return job;
    }

    @Nullable
    Job peek() {
        return withTheFirst().peek();
    }

    Job remove() {
        return withTheFirst().remove();
    }

    void dropTimers(Predicate<Runnable> unwanted) {
        timers.removeIf(job -> unwanted.test(job.work()));
    }

    boolean isDue(long byNanos) {
        Job first = peek();
        return first != null && first.dueNanos() <= byNanos;
    }

    private Queue<Job> withTheFirst() {
        return atOnce.isEmpty() || (!timers.isEmpty() && timers.element().compareTo(atOnce.element()) < 0)
                ? timers
                : atOnce;
    }
}
