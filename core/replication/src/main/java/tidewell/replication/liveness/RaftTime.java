package tidewell.replication.liveness;

import java.time.Instant;
import java.time.InstantSource;
import tidewell.protocol.Clock;

/**
 * The time that Raft's timeouts count. MicroRaft takes them in whole seconds, so its second is a tenth of a real one.
 * Time in which this node did not run is left out: it heard nobody then, but that says nothing of its peers. No
 * lease rests on this clock, so it affects only when elections happen.
 */
public final class RaftTime implements InstantSource {
    public static final long TICK_MILLIS = 100;

    private final Clock clock;
    private final NodeTime node;
    private long skippedMillis;

    public RaftTime(Clock clock, NodeTime node) {
        this.clock = clock;
        this.node = node;
    }

    /** Ticks fall on round readings of the clock, so that a node's groups wake together and share their writes. */
    static long millisToTick(long nowMillis) {
        return TICK_MILLIS - Math.floorMod(nowMillis, TICK_MILLIS);
    }

    public long runMillis() {
        return node.runMillis();
    }

    /** Makes MicroRaft, whose own patience is fixed, take the leader for silent. */
    public void skip(long millis) {
        skippedMillis += millis;
    }

    /** The clock itself, pauses included. */
    public long realMillis() {
        return clock.nowMillis();
    }

    public long tickNumber() {
        return Math.floorDiv(clock.nowMillis(), TICK_MILLIS);
    }

    public boolean stalledWithin(long millis) {
        return node.stalledWithin(millis);
    }

    /** What a question and its answer spend waiting for threads, if the peer is as slow as this node. */
    public long queueMillis() {
        return 2 * node.slownessMillis();
    }

    @Override
    public long millis() {
        return (runMillis() + skippedMillis) * 1_000 / TICK_MILLIS;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }
}
