package tidewell.node.runtime;

import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import tidewell.protocol.Clock;

/**
 * The machine's monotonic clock, which here runs through a suspend, from a random origin. Processes on one machine would otherwise share an origin, and a
 * reading taken from the wrong process would pass every test there and break the fence in the field.
 */
public final class ProcessClock implements Clock {
    private final long startNanos = System.nanoTime();
    private final long originMillis = ThreadLocalRandom.current().nextLong(1L << 30, 1L << 40);
    private final Suspends suspends = new Suspends(() -> (System.nanoTime() - startNanos) / 1_000_000);

    @Override
    public long nowMillis() {
        return originMillis + suspends.clockMillis();
    }

    @Override
    public long wallMicros() {
        Instant now = Instant.now();
        return TimeUnit.SECONDS.toMicros(now.getEpochSecond()) + now.getNano() / 1_000;
    }
}
