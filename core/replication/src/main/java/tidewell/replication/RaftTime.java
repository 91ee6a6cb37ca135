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

    /** How often a replica ticks. */
    enum Pace {
        BUSY(TICK_MILLIS),
        /** A follower with nothing to wait for. */
        CALM(2 * TICK_MILLIS),
        /** Any replica of a group that has long had no entry. */
        RESTING(5 * TICK_MILLIS);

        final long millis;

        Pace(long millis) {
            this.millis = millis;
        }
    }

    /** MicroRaft takes time 0 for its last heartbeat, which must seem long ago. */
    private static final long ORIGIN_MILLIS = 3_600_000;

    private final Clock clock;
    private long readMillis;
    private long runMillis = ORIGIN_MILLIS;
    private long skippedMillis;
    private Pace pace = Pace.BUSY;

    RaftTime(Clock clock) {
        this.clock = clock;
        readMillis = clock.nowMillis();
    }

    long runMillis() {
        long now = clock.nowMillis();
        // The clock is read at every tick, so a much longer gap was a pause.
        runMillis += Math.min(now - readMillis, Math.max(pace.millis, Pace.CALM.millis) + 2 * TICK_MILLIS);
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
    long millisToTick(Pace next) {
        runMillis();
        pace = next;
        return next.millis - Math.floorMod(clock.nowMillis(), next.millis);
    }

    /** That of the tick which is next. */
    Pace pace() {
        return pace;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli((runMillis() + skippedMillis) * 1_000 / TICK_MILLIS);
    }
}
