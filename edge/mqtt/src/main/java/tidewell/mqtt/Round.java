package tidewell.mqtt;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import tidewell.protocol.Background;

/** The writes that one thread makes together. While more keep coming it wakes by itself, so nobody has to wake it. */
final class Round {
    private final IntSupplier millis;
    private final EventLoop thread;
    private List<Runnable> writes = new ArrayList<>();
    private boolean due;

    Round(EventLoop thread, IntSupplier millis) {
        this.millis = millis;
        this.thread = thread;
    }

    /** From any thread. */
    void join(Runnable write) {
        boolean wasDue;
        synchronized (this) {
            writes.add(write);
            wasDue = due;
            due = true;
        }
        if (!wasDue) {
            plan();
        }
    }

    private void plan() {
        var _ = thread.schedule(
                Background.task("sending to MQTT clients", this::run), millis.getAsInt(), TimeUnit.MILLISECONDS);
    }

    private void run() {
        List<Runnable> taken = take();
        if (!taken.isEmpty()) {
            plan();
        }
        taken.forEach(Runnable::run);
    }

    private synchronized List<Runnable> take() {
        List<Runnable> taken = writes;
        writes = new ArrayList<>();
        due = !taken.isEmpty();
        return taken;
    }
}
