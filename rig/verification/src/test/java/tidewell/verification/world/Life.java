package tidewell.verification.world;

import java.util.ArrayDeque;
import java.util.Queue;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;

/**
 * One process, from its start to its death. A pause can begin inside a task: from that reading of the clock or that
 * send on, the task sees the later time, and its messages leave then.
 */
public final class Life implements Clock, Loop {
    private static final long MAX_ORIGIN_MILLIS = 1L << 40;

    private final Timeline timeline;
    private final Crystal crystal;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean waking;
    private long pausedUntilMicros;
    private int stepsToPause;
    private long pauseMillis;
    private boolean alive = true;

    public Life(Timeline timeline) {
        this.timeline = timeline;
        crystal = Crystal.draw(timeline, timeline.random().nextLong(-MAX_ORIGIN_MILLIS, MAX_ORIGIN_MILLIS));
    }

    public void pause(long millis) {
        pausedUntilMicros = trueMicros() + millis * 1_000;
    }

    /** Pauses at the given clock reading or send, counting from now. */
    public void pauseAtStep(int steps, long millis) {
        stepsToPause = steps;
        pauseMillis = millis;
    }

    /** The true time of the process's next step. */
    public long step() {
        if (stepsToPause > 0 && --stepsToPause == 0) {
            pause(pauseMillis);
        }
        return trueMicros();
    }

    public long trueMicros() {
        return Math.max(timeline.nowMicros(), pausedUntilMicros);
    }

    public boolean alive() {
        return alive;
    }

    /** The process is alive, and has not stood still since then. */
    public boolean ranSince(long trueMicros) {
        return alive() && pausedUntilMicros <= trueMicros;
    }

    public void die() {
        alive = false;
        tasks.clear();
    }

    @Override
    public long nowMillis() {
        return crystal.millisAt(step());
    }

    /** The checkers read the times in the record as true ones. */
    @Override
    public long wallMicros() {
        return trueMicros();
    }

    @Override
    public void execute(Runnable task) {
        if (alive()) {
            tasks.add(task);
            wake();
        }
    }

    @Override
    public void schedule(Runnable task, long delayMillis) {
        after(delayMillis, () -> execute(task));
    }

    /** When its clock has moved on so far, whether or not the process is running then. */
    public void after(long delayMillis, Runnable action) {
        timeline.at(trueMicros() + crystal.trueMicrosFor(delayMillis), action);
    }

    private void wake() {
        if (!waking && !tasks.isEmpty()) {
            waking = true;
            timeline.at(trueMicros(), this::runOne);
        }
    }

    private void runOne() {
        Runnable task = pausedUntilMicros > timeline.nowMicros() ? null : tasks.poll();
        waking = false;
        wake();
        if (task != null) {
            task.run();
        }
    }
}
