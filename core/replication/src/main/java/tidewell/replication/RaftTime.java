package tidewell.replication;

import java.time.Instant;
import java.time.InstantSource;
import tidewell.protocol.Clock;

/**
 * The time that Raft's timeouts count. MicroRaft takes them in whole seconds, so its second is a tenth of a real one.
 * Time in which this replica did not run is left out: it heard nobody then, but that says nothing of its peers. No
 * lease rests on this clock, so it affects only when elections happen.
 */
final class RaftTime implements InstantSource {
    static final long TICK_MILLIS = 100;

    /** A follower with nothing to wait for skips every other tick. */
    static final long CALM_TICK_MILLIS = 2 * TICK_MILLIS;

    /** The clock is read at every tick, so a longer gap than this was a pause. */
    private static final long MAX_STEP_MILLIS = CALM_TICK_MILLIS + 2 * TICK_MILLIS;

    /** MicroRaft takes time 0 for its last heartbeat, which must seem long ago. */
    private static final long ORIGIN_MILLIS = 3_600_000;

    private final Clock clock;
    private long readMillis;
    private long runMillis = ORIGIN_MILLIS;
    private long skippedMillis;

    RaftTime(Clock clock) {
        this.clock = clock;
        readMillis = clock.nowMillis();
    }

    long runMillis() {
        long now = clock.nowMillis();
        runMillis += Math.min(now - readMillis, MAX_STEP_MILLIS);
        readMillis = now;
        return runMillis;
    }

    /** Makes MicroRaft, whose own patience is fixed, take the leader for silent. */
    void skip(long millis) {
        skippedMillis += millis;
    }

    /** The clock itself, pauses included. */
    long realMillis() {
        return clock.nowMillis();
    }

    long tickNumber() {
        return Math.floorDiv(clock.nowMillis(), TICK_MILLIS);
    }

    /** Ticks fall on round readings of the clock, so that a node's groups wake together and share their writes. */
    long millisToTick(boolean calm) {
        long periodMillis = calm ? CALM_TICK_MILLIS : TICK_MILLIS;
        return periodMillis - Math.floorMod(clock.nowMillis(), periodMillis);
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli((runMillis() + skippedMillis) * 1_000 / TICK_MILLIS);
    }
}
