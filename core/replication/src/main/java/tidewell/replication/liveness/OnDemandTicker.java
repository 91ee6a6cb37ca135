package tidewell.replication.liveness;

import java.util.concurrent.atomic.AtomicBoolean;
import tidewell.protocol.Loop;

/** Gives a replica ticks while it waits for something, and none otherwise. */
public final class OnDemandTicker {
    /** A loop that has been at one task for this long is not vouched for. So a beat shows that it ran that long ago. */
    public static final long BUSY_MILLIS = 50;

    /** One that merely waits for a thread is given longer: an election would only add to the load. */
    private static final long WAITING_MILLIS = 1_000;

    @FunctionalInterface
    public interface Tick {
        /** Says whether another is needed. */
        boolean run(long lateMillis);
    }

    private final StepLoop steps;
    private final Loop loop;
    private final RaftTime time;
    private final Tick tick;
    private final AtomicBoolean asleep = new AtomicBoolean(true);

    public OnDemandTicker(StepLoop steps, RaftTime time, Tick tick) {
        this.steps = steps;
        this.loop = steps.outside();
        this.time = time;
        this.tick = tick;
    }

    /** From any thread. */
    public void wakeNow() {
        if (asleep.getAndSet(false)) {
            long dueMillis = time.realMillis();
            steps.execute(() -> tick(dueMillis));
        }
    }

    public void wakeAtNextTick() {
        if (asleep.getAndSet(false)) {
            scheduleTick();
        }
    }

    /** From any thread. On a slow node every task takes longer. */
    boolean isWell(long slownessMillis) {
        return loop.busyMillis() < BUSY_MILLIS + slownessMillis && loop.waitingMillis() < WAITING_MILLIS;
    }

    long waitingMillis() {
        return loop.waitingMillis();
    }

    private void tick(long dueMillis) {
        asleep.set(true);
        if (tick.run(time.realMillis() - dueMillis)) {
            wakeAtNextTick();
        }
    }

    private void scheduleTick() {
        long nowMillis = time.realMillis();
        long gapMillis = RaftTime.millisToTick(nowMillis);
        steps.schedule(() -> tick(nowMillis + gapMillis), gapMillis);
    }
}
