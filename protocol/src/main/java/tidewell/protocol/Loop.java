package tidewell.protocol;

import java.util.concurrent.Executor;

/** The one thread, real or simulated, that owns a replica's state. Any thread may hand it work. */
public interface Loop extends Executor {
    void schedule(Runnable task, long delayMillis);
}
