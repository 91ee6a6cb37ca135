package tidewell.sunspec;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tidewell.agent.Agent;
import tidewell.agent.DirectUnit;
import tidewell.protocol.Background;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Downlink;

/** Runs a unit, its inverter and its links on one thread. */
final class Site implements AutoCloseable {
    private static final int TICK_MILLIS = 20;
    private static final int HELLO_MILLIS = 1_000;
    private static final int LOST_AFTER_MILLIS = 5_000;
    private static final int RECONNECT_MILLIS = 500;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("site").factory());
    private final DirectUnit unit;
    private final SunSpecInverter inverter;
    private final List<String> firstNodes;
    private final LongSupplier clockMillis;
    private final Consumer<String> complaints;
    private final NodeLinks links;

    /** The nodes that the last Welcome named, of which any can give the unit its slot. */
    private List<String> named = List.of();

    private long pollDueMillis = Long.MIN_VALUE;
    private long helloDueMillis = Long.MIN_VALUE;
    private long lostMillis = Long.MIN_VALUE;
    private boolean closed;

    Site(
            DirectUnit unit,
            SunSpecInverter inverter,
            NodeLinks.Caller caller,
            List<String> firstNodes,
            LongSupplier clockMillis,
            Consumer<String> complaints) {
        this.unit = unit;
        this.inverter = inverter;
        this.firstNodes = firstNodes;
        this.clockMillis = clockMillis;
        this.complaints = complaints;
        links = new NodeLinks(
                caller,
                thread,
                message -> guarded("a command", () -> receive(message)).run(),
                complaints);
    }

    void start(int reportPeriodMillis) {
        every(TICK_MILLIS, "the hold", unit::tick);
        every(Agent.LOOK_PERIOD_MILLIS, "the meter", this::poll);
        every(Agent.LOOK_PERIOD_MILLIS, "the links", this::keepLinks);
        every(
                reportPeriodMillis,
                "reports",
                () -> unit.report().ifPresent(reports -> links.report(unit.holders(), reports)));
    }

    /** With a delay and not at a rate, so that a slow inverter causes no burst afterwards. */
    private void every(int millis, String name, Runnable task) {
        var _ = thread.scheduleWithFixedDelay(guarded(name, task), 0, millis, TimeUnit.MILLISECONDS);
    }

    private Runnable guarded(String name, Runnable task) {
        return Background.task(name, () -> {
            if (!closed) {
                task.run();
            }
        });
    }

    private void poll() {
        try {
            if (clockMillis.getAsLong() >= pollDueMillis) {
                inverter.poll();
            }
        } catch (IOException failure) {
            pollDueMillis = clockMillis.getAsLong() + RECONNECT_MILLIS;
            complaints.accept("the inverter: " + failure.getMessage());
        }
    }

    private void receive(Downlink message) {
        if (message.hasWelcome()) {
            named = message.getWelcome().getShardsList().stream()
                    .flatMap(bucket -> bucket.getAddressesList().stream())
                    .distinct()
                    .toList();
            if (named.isEmpty()) {
                complaints.accept("a node does not know the pool");
            }
            message.getWelcome().getUnitsList().stream()
                    .filter(Admission::hasRefusal)
                    .forEach(admission -> complaints.accept("refused: " + admission.getRefusal()));
        }
        unit.receive(message);
    }

    private void keepLinks() {
        long nowMillis = clockMillis.getAsLong();
        List<String> holders = unit.holders();
        if (links.anyUp(holders)) {
            lostMillis = nowMillis + LOST_AFTER_MILLIS;
        }
        Set<String> wanted = new LinkedHashSet<>(holders.isEmpty() ? named : holders);
        if (holders.isEmpty() || nowMillis >= lostMillis) {
            wanted.addAll(firstNodes);
            if (nowMillis >= helloDueMillis) {
                helloDueMillis = nowMillis + HELLO_MILLIS;
                links.helloToAll();
            }
        }
        links.keep(wanted, nowMillis);
    }

    /** Gives the inverter back at once, and does not leave that to its timer. */
    @Override
    public void close() {
        thread.execute(guarded("stopping", () -> {
            closed = true;
            links.keep(List.of(), clockMillis.getAsLong());
            inverter.steer(0);
        }));
        thread.close();
    }
}
