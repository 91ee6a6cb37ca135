package tidewell.drill;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import tidewell.drill.support.WallClock;

/**
 * The end of a drill: the pools come to rest, and then the units get the receipts of their last records.
 *
 * @param askAgain makes the simulators say anew when they are drained. They may have been so while the cluster was
 *     still down, and it may have sent commands since.
 */
record Drain(Supplier<Optional<String>> lackOfRest, Runnable askAgain, Supplier<Optional<String>> lackOfReceipts) {
    /** For rest, and then again for receipts: a wind-down's last records only begin as it ends. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /**
     * Each part of the fleet speaks once, and a pool at rest still makes a revision when its coordinator changes. So a word
     * counts only while it is fresh: such a revision leaves its records when its holds end, usually seconds later.
     */
    private static final Duration FRESH = Duration.ofSeconds(1);

    /** Says what is still lacking, if units are left with records. */
    Optional<String> await(long endMicros) throws InterruptedException {
        Optional<String> unrest = WallClock.awaitNone(endMicros + PATIENCE.toNanos() / 1_000, lackOfRest);
        return awaitReceipts()
                .map(lack -> "after " + PATIENCE.toSeconds() + " s, " + lack
                        + unrest.map(what -> ", and " + what).orElse(""));
    }

    private Optional<String> awaitReceipts() throws InterruptedException {
        long deadlineMicros = WallClock.after(PATIENCE);
        while (true) {
            long staleMicros = WallClock.after(FRESH);
            askAgain.run();
            Optional<String> lack = WallClock.awaitNone(deadlineMicros, lackOfReceipts);
            if (lack.isPresent() || WallClock.nowMicros() < staleMicros || staleMicros > deadlineMicros) {
                return lack;
            }
        }
    }
}
