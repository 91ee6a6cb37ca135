package tidewell.node.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * How long the machine has been suspended, which the JVM's monotonic clock leaves out. The uptime counts it, but is slow
 * to read, so it is read only when the wall clock has jumped. A wall clock that was merely set adds nothing.
 */
final class Suspends {
    private static final Path UPTIME = Path.of("/proc/uptime");

    /** Well above the uptime's resolution. A shorter suspend counts once they add up to this. */
    private static final long JUMP_MILLIS = 100;

    /** The uptime's resolution. Too little makes a fence wait longer, and too much would end it early. */
    private static final long ROUNDED_DOWN_MILLIS = 10;

    private final LongSupplier monotonicMillis;
    private final LongSupplier wallMillis;
    private final LongSupplier uptimeMillis;
    private final long uptimeAheadMillis;
    private volatile long wallAheadMillis;
    private volatile long suspendedMillis;

    Suspends(LongSupplier monotonicMillis) {
        this(monotonicMillis, System::currentTimeMillis, Suspends::readUptimeMillis);
    }

    Suspends(LongSupplier monotonicMillis, LongSupplier wallMillis, LongSupplier uptimeMillis) {
        this.monotonicMillis = monotonicMillis;
        this.wallMillis = wallMillis;
        this.uptimeMillis = uptimeMillis;
        long beforeMillis = monotonicMillis.getAsLong();
        uptimeAheadMillis = uptimeMillis.getAsLong() - beforeMillis;
        wallAheadMillis = wallMillis.getAsLong() - beforeMillis;
    }

    /** The monotonic clock, with the suspends so far. */
    long clockMillis() {
        long nowMillis = monotonicMillis.getAsLong();
        if (Math.abs(wallMillis.getAsLong() - nowMillis - wallAheadMillis) >= JUMP_MILLIS) {
            measure();
        }
        return nowMillis + suspendedMillis;
    }

    /** A pause between the readings can only make the suspends seem shorter. */
    private synchronized void measure() {
        long wallNowMillis = wallMillis.getAsLong();
        long upMillis = uptimeMillis.getAsLong();
        long nowMillis = monotonicMillis.getAsLong();
        suspendedMillis = Math.max(suspendedMillis, upMillis - nowMillis - uptimeAheadMillis - ROUNDED_DOWN_MILLIS);
        wallAheadMillis = wallNowMillis - nowMillis;
    }

    private static long readUptimeMillis() {
        try {
            return Math.round(Double.parseDouble(Files.readString(UPTIME).split(" ", 2)[0]) * 1_000);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
