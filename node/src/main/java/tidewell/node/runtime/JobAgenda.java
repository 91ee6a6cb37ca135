package tidewell.node.runtime;

import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Jobs in the order in which they are due, but for those that have a head start. Most are due at once, and need not
 * be sorted past thousands of timers.
 *
 * <p>A large log does its work in many turns, and a small one in a single turn. If each went to the back of the queue, the
 * large log would get one turn for each round of the small ones, however much it needed. See journal/decisions/large-logs.md.
 */
final class JobAgenda {
    /** Where other jobs are later than this, the node is overloaded, and all wait again. */
    static final long HEAD_START_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    record Job(long dueNanos, long number, Runnable work) implements Comparable<Job> {
        @Override
        public int compareTo(Job other) {
            int byTime = Long.compare(dueNanos, other.dueNanos);
            return byTime != 0 ? byTime : Long.compare(number, other.number);
        }
    }

    private final Queue<Job> atOnce = new ArrayDeque<>();
    private final Queue<Job> timers = new PriorityQueue<>();
    private final Queue<Job> ahead = new ArrayDeque<>();
    private long added;

    Job add(Runnable work, long nowNanos, long delayNanos) {
        var job = new Job(nowNanos + delayNanos, added++, work);
        (delayNanos == 0 ? atOnce : timers).add(job);
        return job;
    }

    /** It is due at once. */
    Job addAhead(Runnable work, long nowNanos) {
        var job = new Job(nowNanos, added++, work);
        ahead.add(job);
        return job;
    }

    /** The one that is due first. */
    @Nullable
    Job peek() {
        return earlier(earlier(atOnce, timers), ahead).peek();
    }

    /** The next of those that are due, of which there must be one. */
    Job remove() {
        Queue<Job> others = earlier(atOnce, timers);
        boolean passes = !ahead.isEmpty()
                && (others.isEmpty()
                        || ahead.element().dueNanos() - HEAD_START_NANOS
                                <= others.element().dueNanos());
        return (passes ? ahead : others).remove();
    }

    void dropTimers(Predicate<Runnable> unwanted) {
        timers.removeIf(job -> unwanted.test(job.work()));
    }

    boolean isDue(long byNanos) {
        Job first = peek();
        return first != null && first.dueNanos() <= byNanos;
    }

    private static Queue<Job> earlier(Queue<Job> one, Queue<Job> other) {
        return one.isEmpty() || (!other.isEmpty() && other.element().compareTo(one.element()) < 0) ? other : one;
    }
}
