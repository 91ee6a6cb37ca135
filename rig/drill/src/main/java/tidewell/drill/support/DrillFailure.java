package tidewell.drill.support;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** The drill cannot go on, through no fault of its input. The message is shown as it is. */
public final class DrillFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DrillFailure(String message) {
        super(message);
    }

    /** Waits until nothing is lacking, or fails with what still is. */
    public static void unlessSupplied(Duration timeout, Supplier<Optional<String>> lack) throws InterruptedException {
        Optional<String> lacking = WallClock.awaitNone(WallClock.after(timeout), lack);
        if (lacking.isPresent()) {
            throw new DrillFailure("after " + timeout.toSeconds() + " s, " + lacking.get());
        }
    }
}
