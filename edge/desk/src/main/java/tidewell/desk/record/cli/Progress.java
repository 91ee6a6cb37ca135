package tidewell.desk.record.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.DoubleConsumer;

/** Says how far a task has come, once it turns out to be a long one. */
final class Progress implements DoubleConsumer {
    private static final Duration GAP = Duration.ofSeconds(2);

    private final PrintWriter err;
    private final String task;
    private long lastNanos = System.nanoTime();

    Progress(PrintWriter err, String task) {
        this.err = err;
        this.task = task;
    }

    @Override
    public synchronized void accept(double share) {
        if (System.nanoTime() - lastNanos >= GAP.toNanos()) {
            lastNanos = System.nanoTime();
            err.println(task + ": " + (int) (100 * share) + "%");
        }
    }
}
