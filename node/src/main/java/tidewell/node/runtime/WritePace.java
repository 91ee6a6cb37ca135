package tidewell.node.runtime;

import java.util.function.IntSupplier;
import tidewell.protocol.Clock;

/**
 * How long a node's writes wait for others to share them. A write and its wake-ups cost as much as a hundred small messages,
 * and on a node with many replicas there is always one waiting. Most are routine, and come of ticks that are 400 ms apart. So
 * those wait a little, and a target makes the whole node hurry for a moment. Any thread may use it.
 * See journal/decisions/cheap-pools.md.
 */
public final class WritePace {
    static final int MANY_REPLICAS = 100;
    static final int HURRY_MILLIS = 150;

    /** Each is the longest that such a write waits for its sake. */
    public enum Gait {
        UNCROWDED(0, 0, 0),
        HURRIED(0, 0, 5),
        ROUTINE(12, 20, 30);

        public final int peerMillis;
        public final int syncMillis;
        public final int unitMillis;

        Gait(int peerMillis, int syncMillis, int unitMillis) {
            this.peerMillis = peerMillis;
            this.syncMillis = syncMillis;
            this.unitMillis = unitMillis;
        }
    }

    private final Clock clock;
    private final IntSupplier replicas;
    private volatile long hurriedUntilMillis = Long.MIN_VALUE;

    public WritePace(Clock clock, IntSupplier replicas) {
        this.clock = clock;
        this.replicas = replicas;
    }

    public void hurry() {
        hurriedUntilMillis = clock.nowMillis() + HURRY_MILLIS;
    }

    public Gait gait() {
        if (replicas.getAsInt() <= MANY_REPLICAS) {
            return Gait.UNCROWDED;
        }
        return clock.nowMillis() < hurriedUntilMillis ? Gait.HURRIED : Gait.ROUTINE;
    }
}
