package tidewell.node.runtime;

import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * A loop's tasks, and whether a turn is claimed for them, in one word. A loop is cold when a task comes, so each further
 * object would be a wait for memory. Any thread may add, and the rest is for the one that has the turn.
 */
final class TaskQueue {
    private static final class Link {
        final Runnable task;

        @Nullable
        Link next;

        Link(Runnable task) {
            this.task = task;
        }
    }

    private static final AtomicReferenceFieldUpdater<TaskQueue, Link> NEWEST =
            AtomicReferenceFieldUpdater.newUpdater(TaskQueue.class, Link.class, "newest");
    private static final Link UNCLAIMED = new Link(() -> {});
    private static final Link CLAIMED = new Link(() -> {});

    /** It leads back to one of those two. */
    private volatile Link newest = UNCLAIMED;

    /** Those that have been turned round, oldest first. */
    private @Nullable Link oldest;

    /** True if this claims the turn, which the caller must then see to. */
    boolean add(Runnable task) {
        var link = new Link(task);
        Link before;
        do {
            link.next = before = newest;
        } while (!NEWEST.compareAndSet(this, before, link));
        return before.equals(UNCLAIMED);
    }

    @Nullable
    Runnable poll() {
        if (oldest == null && !newest.equals(CLAIMED)) {
            for (Link link = NEWEST.getAndSet(this, CLAIMED); link.next != null; ) {
                Link older = link.next;
                link.next = oldest;
                oldest = link;
                link = older;
            }
        }
        Link first = oldest;
        if (first == null) {
            return null;
        }
        oldest = first.next;
        return first.task;
    }

    /** False if tasks wait, and the turn is still the caller's. */
    boolean release() {
        return oldest == null && NEWEST.compareAndSet(this, CLAIMED, UNCLAIMED);
    }
}
