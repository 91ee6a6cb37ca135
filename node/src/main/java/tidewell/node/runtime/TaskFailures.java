package tidewell.node.runtime;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.protocol.Background;

/**
 * Keeps what any thread of the process, or any {@link Background} task, has thrown. Nothing is forgotten before a
 * restart, since what the task left undone is not known.
 */
public final class TaskFailures implements Thread.UncaughtExceptionHandler, AutoCloseable {
    private static final int MAX_TASKS = 16;
    private static final int MAX_CAUSE_CHARS = 300;
    private static final Logger LOG = LoggerFactory.getLogger(TaskFailures.class);

    private final Thread.UncaughtExceptionHandler earlier = Thread.getDefaultUncaughtExceptionHandler();
    private final QuietLog repeats = new QuietLog(TaskFailures.class, new ProcessClock());
    private final Map<String, String> causes = new TreeMap<>();

    /** It is told only what is handed to it. */
    public TaskFailures() {}

    /** Until it is closed. */
    public static TaskFailures watchProcess() {
        var failures = new TaskFailures();
        Thread.setDefaultUncaughtExceptionHandler(failures);
        return failures;
    }

    /** The first cause of each task that has failed, by the task's name. */
    public synchronized Map<String, String> causes() {
        return new TreeMap<>(causes);
    }

    @Override
    public synchronized void uncaughtException(Thread thread, Throwable thrown) {
        boolean named = thrown instanceof Background.Failure;
        String task = named ? String.valueOf(thrown.getMessage()) : nameOf(thread);
        Throwable cause = named ? Objects.requireNonNull(thrown.getCause()) : thrown;
        String text = cause.toString();
        if (causes.size() < MAX_TASKS && !causes.containsKey(task)) {
            causes.put(task, text.substring(0, Math.min(text.length(), MAX_CAUSE_CHARS)));
            LOG.error("a background task failed: {}", task, cause);
        } else {
            repeats.warn("a background task failed: " + task + ": " + text);
        }
    }

    /** The numbered threads of one executor do one job. */
    private static String nameOf(Thread thread) {
        return thread.getName().isEmpty() ? "a thread" : thread.getName().replaceFirst("(-\\d+)+$", "");
    }

    /** A rehearsal's node that is slow to stop must not take the watch from the real one. */
    @Override
    public void close() {
        if (equals(Thread.getDefaultUncaughtExceptionHandler())) {
            Thread.setDefaultUncaughtExceptionHandler(earlier);
        }
    }
}
