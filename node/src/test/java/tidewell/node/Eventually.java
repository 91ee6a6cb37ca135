package tidewell.node;

import java.time.Duration;
import java.util.concurrent.Callable;

/** Waits for real threads and sockets, for long enough that a busy machine does not matter. */
public final class Eventually {
    private static final Duration PATIENCE = Duration.ofSeconds(40);

    private Eventually() {}

    public static void holds(String what, Callable<Boolean> condition) throws Exception {
        long giveUpNanos = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.call()) {
            if (System.nanoTime() - giveUpNanos > 0) {
                throw new AssertionError("it never came true that " + what);
            }
            Thread.sleep(20);
        }
    }
}
