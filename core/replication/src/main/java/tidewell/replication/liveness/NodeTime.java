package tidewell.replication.liveness;

import static tidewell.replication.liveness.RaftTime.TICK_MILLIS;

import tidewell.protocol.Clock;

/**
 * How well this node itself keeps time, as its {@link FailureDetector} finds. Silence says nothing of a peer while the listener
 * stands still, or is slow. Any thread may ask.
 */
public final class NodeTime {
    /** MicroRaft takes time 0 for its last heartbeat, which must seem long ago. */
    private static final long ORIGIN_MILLIS = 3_600_000;

    /** A longer gap between two beats was a pause. */
    private static final long LONGEST_GAP_MILLIS = 4 * TICK_MILLIS;

    /** Whatever held up a timer by more may have held up the peers too. */
    static final long LATE_MILLIS = 50;

    private static final long MAX_SLOWNESS_MILLIS = 1_300;

    /** At each beat, so that a node which is slow in bursts counts as slow between them. */
    private static final long RECOVERY_MILLIS = 25;

    private record Reading(long realMillis, long runMillis, long stalledMillis, long slownessMillis) {}

    private final Clock clock;
    private volatile Reading last;

    NodeTime(Clock clock) {
        this.clock = clock;
        last = new Reading(clock.nowMillis(), ORIGIN_MILLIS, 0, 0);
    }

    /** @param waitedMillis the longest that one of the node's loops has now been waiting for a thread */
    void beat(long nowMillis, long lateMillis, long waitedMillis) {
        Reading before = last;
        long runMillis = runMillis(before, nowMillis);
        long slownessMillis = Math.max(waitedMillis - lateMillis, before.slownessMillis - RECOVERY_MILLIS);
        last = new Reading(
                nowMillis,
                runMillis,
                lateMillis > LATE_MILLIS ? runMillis : before.stalledMillis,
                Math.clamp(slownessMillis, 0, MAX_SLOWNESS_MILLIS));
    }

    /** The clock, without the process's pauses. */
    long runMillis() {
        return runMillis(last, clock.nowMillis());
    }

    boolean stalledWithin(long millis) {
        Reading reading = last;
        long runMillis = runMillis(reading, clock.nowMillis());
        return runMillis - reading.runMillis > TICK_MILLIS + LATE_MILLIS || runMillis - reading.stalledMillis < millis;
    }

    /** How long a loop has lately had to wait for a thread. */
    long slownessMillis() {
        return last.slownessMillis;
    }

    private static long runMillis(Reading reading, long nowMillis) {
        return reading.runMillis + Math.min(nowMillis - reading.realMillis, LONGEST_GAP_MILLIS);
    }
}
