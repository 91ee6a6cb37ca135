package tidewell.testkit;

import java.util.Comparator;
import java.util.Optional;
import java.util.PriorityQueue;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;

/** A clock and loop that move only when told to. One thread moves them, and any may hand them work. */
public final class VirtualTime implements Clock, Loop {
    private record Task(long dueMillis, long order, Runnable work) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueMillis).thenComparingLong(Task::order));
    private long wallAtZeroMicros;
    private long nowMillis;
    private long order;

    public VirtualTime(long wallAtZeroMicros) {
        this.wallAtZeroMicros = wallAtZeroMicros;
    }

    /** Runs each task that falls due, at its own time. Those of one instant run in the order they were handed in. */
    public void pass(long millis) {
        long endMillis = nowMillis() + millis;
        for (var task = next(endMillis); task.isPresent(); task = next(endMillis)) {
            task.get().work().run();
        }
    }

    /** Moves the clock and runs nothing, as in a pause. */
    public synchronized void skip(long millis) {
        nowMillis += millis;
    }

    /** Sets the wall clock, and leaves the monotonic one alone. */
    public synchronized void setWall(long wallMicros) {
        wallAtZeroMicros = wallMicros - nowMillis * 1_000;
    }

    private synchronized Optional<Task> next(long endMillis) {
        boolean due = !tasks.isEmpty() && tasks.element().dueMillis() <= endMillis;
        nowMillis = Math.max(nowMillis, due ? tasks.element().dueMillis() : endMillis);
        return due ? Optional.of(tasks.remove()) : Optional.empty();
    }

    @Override
    public synchronized long nowMillis() {
        return nowMillis;
    }

    @Override
    public synchronized long wallMicros() {
        return wallAtZeroMicros + nowMillis * 1_000;
    }

    @Override
    public void execute(Runnable task) {
        schedule(task, 0);
    }

    @Override
    public synchronized void schedule(Runnable task, long delayMillis) {
        tasks.add(new Task(nowMillis + delayMillis, order++, task));
    }
}
