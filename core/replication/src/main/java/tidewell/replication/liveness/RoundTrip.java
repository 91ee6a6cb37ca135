package tidewell.replication.liveness;

import java.util.HashMap;
import java.util.Map;
import tidewell.protocol.Clock;
import tidewell.replication.format.Envelope;

/**
 * Measures how long a message and its answer take, with no messages of its own: each carries its sender's clock, and an
 * echo of the receiver's. Only timeouts rest on it.
 */
public final class RoundTrip {
    /** More than this was a stall, or an echo of an earlier process. */
    private static final long MOST_MILLIS = 1_500;

    /** Clocks drift apart, so an older reading is not echoed. */
    public static final long ECHOED_FOR_MILLIS = 10_000;

    private record Reading(long theirMillis, long heardMillis) {}

    private final Clock clock;
    private final Map<Integer, Reading> readings = new HashMap<>();
    private long millis;

    public RoundTrip(Clock clock) {
        this.clock = clock;
    }

    /** To the node that was heard last. For a follower that is its leader, and for a candidate its last backer. */
    public long millis() {
        return millis;
    }

    public void heard(int node, Envelope envelope) {
        long nowMillis = clock.nowMillis();
        if (envelope.hasClockMs()) {
            readings.put(node, new Reading(envelope.getClockMs(), nowMillis));
        }
        long sampleMillis = nowMillis - envelope.getEchoMs();
        // Both clocks are cut to whole milliseconds.
        if (envelope.hasEchoMs() && sampleMillis >= -2 && sampleMillis <= MOST_MILLIS) {
            millis = Math.max(0, sampleMillis);
        }
    }

    /** As the node's beats have shown. */
    public void is(long measuredMillis) {
        millis = measuredMillis;
    }

    public void stamp(int node, Envelope.Builder envelope) {
        long nowMillis = clock.nowMillis();
        envelope.setClockMs(nowMillis);
        Reading last = readings.get(node);
        if (last != null && nowMillis - last.heardMillis < ECHOED_FOR_MILLIS) {
            envelope.setEchoMs(last.theirMillis + nowMillis - last.heardMillis);
        }
    }
}
