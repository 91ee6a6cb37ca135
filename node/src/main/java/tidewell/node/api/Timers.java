package tidewell.node.api;

import java.util.Collection;
import java.util.function.Supplier;
import tidewell.dispatch.notices.Tardiness;
import tidewell.dispatch.notices.Watchdog;
import tidewell.protocol.Background;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;

/** Ticks the {@link Watchdog} of each pool that the node replicates, on a thread that no pool's work can hold up. */
public final class Timers {
    private static final int EVERY_MILLIS = 50;

    private final Supplier<Collection<Watchdog>> watchdogs;
    private final Clock clock;
    private final Loop thread;
    private final Tardiness tardiness = new Tardiness();

    public Timers(Supplier<Collection<Watchdog>> watchdogs, Clock clock, Loop thread) {
        this.watchdogs = watchdogs;
        this.clock = clock;
        this.thread = thread;
    }

    public void keepTicking() {
        long plannedMillis = clock.nowMillis() + EVERY_MILLIS;
        thread.schedule(
                () -> {
                    keepTicking();
                    long allowanceMillis = tardiness.allowanceMillis();
                    Background.forEach("timers", watchdogs.get(), watchdog -> watchdog.tickBeside(allowanceMillis));
                    tardiness.ticked(clock.nowMillis() - plannedMillis);
                },
                EVERY_MILLIS);
    }
}
