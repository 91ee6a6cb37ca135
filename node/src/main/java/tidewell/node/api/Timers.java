package tidewell.node.api;

import java.util.Collection;
import java.util.function.Supplier;
import tidewell.dispatch.notices.NoticeWatchdog;
import tidewell.dispatch.notices.TickLateness;
import tidewell.protocol.Background;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;

/** Ticks the {@link NoticeWatchdog} of each pool that the node replicates, on a thread that no pool's work can hold up. */
public final class Timers {
    private static final int EVERY_MILLIS = 50;

    private final Supplier<Collection<NoticeWatchdog>> watchdogs;
    private final Clock clock;
    private final Loop thread;
    private final TickLateness lateness = new TickLateness();

    public Timers(Supplier<Collection<NoticeWatchdog>> watchdogs, Clock clock, Loop thread) {
        this.watchdogs = watchdogs;
        this.clock = clock;
        this.thread = thread;
    }

    public void keepTicking() {
        long plannedMillis = clock.nowMillis() + EVERY_MILLIS;
        thread.schedule(
                () -> {
                    keepTicking();
                    long allowanceMillis = lateness.allowanceMillis();
                    Background.forEach("timers", watchdogs.get(), watchdog -> watchdog.tickBeside(allowanceMillis));
                    lateness.ticked(clock.nowMillis() - plannedMillis);
                },
                EVERY_MILLIS);
    }
}
