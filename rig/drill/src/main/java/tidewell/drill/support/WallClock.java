package tidewell.drill.support;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.function.Supplier;

/** The clock of a history: microseconds since 1970 on this machine. */
public final class WallClock {
    private static final Duration POLL_PERIOD = Duration.ofMillis(50);

    private WallClock() {}

    public static long nowMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    public static long after(Duration delay) {
        return nowMicros() + delay.toNanos() / 1_000;
    }

    public static Duration until(long micros) {
        return Duration.of(Math.max(0, micros - nowMicros()), ChronoUnit.MICROS);
    }

    public static void sleepUntil(long micros) throws InterruptedException {
        while (nowMicros() < micros) {
            Thread.sleep(until(micros));
        }
    }

    /** Waits until nothing is lacking, and returns what still is at the deadline. */
    public static Optional<String> awaitNone(long deadlineMicros, Supplier<Optional<String>> lack)
            throws InterruptedException {
        while (true) {
            Optional<String> lacking = lack.get();
            if (lacking.isEmpty() || nowMicros() >= deadlineMicros) {
                return lacking;
            }
            Thread.sleep(POLL_PERIOD);
        }
    }
}
