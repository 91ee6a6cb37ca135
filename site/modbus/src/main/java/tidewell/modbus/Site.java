package tidewell.modbus;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tidewell.agent.Agent;
import tidewell.agent.DirectUnit;
import tidewell.agent.FileJournal;
import tidewell.protocol.Background;

/** Runs a unit, its inverter and its links on one thread. */
final class Site implements AutoCloseable {
    private static final int TICK_MILLIS = 20;
    static final int RECONNECT_MILLIS = 500;
    /** How long a stop waits for a release or a record that is in doubt. */
    private static final int LINGER_MILLIS = 3_000;

    /** A pool that the unit has left, and still owes records. */
    private record Debt(FileJournal journal, DirectUnit unit, PoolLinks links) {}

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("site").factory());
    private final DirectUnit unit;
    private final ModbusInverter inverter;
    private final Caller caller;
    private final List<String> firstNodes;
    private final LongSupplier clockMillis;
    private final Consumer<String> complaints;
    private final PoolLinks links;
    private final Deque<Debt> debts = new ArrayDeque<>();

    private long pollDueMillis = Long.MIN_VALUE;
    private long overdueMillis = Long.MAX_VALUE;
    private boolean closed;

    Site(
            DirectUnit unit,
            ModbusInverter inverter,
            Caller caller,
            List<String> firstNodes,
            LongSupplier clockMillis,
            Consumer<String> complaints) {
        this.unit = unit;
        this.inverter = inverter;
        this.caller = caller;
        this.firstNodes = firstNodes;
        this.clockMillis = clockMillis;
        this.complaints = complaints;
        links = new PoolLinks(unit, caller, firstNodes, thread, this::pollIfOverdue, complaints);
    }

    /** Before the start. */
    void handIn(FileJournal journal) {
        var former = DirectUnit.handingIn(caller.unit(), inverter, journal, clockMillis);
        debts.add(new Debt(
                journal,
                former,
                new PoolLinks(former, caller.toward(journal.pool()), firstNodes, thread, () -> {}, complaints)));
    }

    void start(int reportPeriodMillis) {
        every(TICK_MILLIS, "the hold", unit::tick);
        every(Agent.LOOK_PERIOD_MILLIS, "the meter", this::poll);
        every(Agent.LOOK_PERIOD_MILLIS, "the links", () -> links.keep(clockMillis.getAsLong()));
        every(reportPeriodMillis, "reports", links::report);
        every(Agent.REPORT_PERIOD_MILLIS, "former pools", () -> debts.removeIf(this::settle));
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

    /** A burst of commands must not keep the thread until the readings are too old to steer by. */
    private void pollIfOverdue() {
        if (!closed && clockMillis.getAsLong() >= overdueMillis) {
            poll();
        }
    }

    private void poll() {
        try {
            if (clockMillis.getAsLong() >= pollDueMillis) {
                inverter.poll();
                links.reportLoss();
            }
        } catch (IOException failure) {
            pollDueMillis = clockMillis.getAsLong() + RECONNECT_MILLIS;
            complaints.accept("the inverter: " + failure.getMessage());
        }
        overdueMillis = clockMillis.getAsLong() + 2 * Agent.LOOK_PERIOD_MILLIS;
    }

    /** Says whether the pool has all its records, and is left for good. */
    private boolean settle(Debt debt) {
        if (!debt.unit().drained()) {
            debt.links().keep(clockMillis.getAsLong());
            debt.links().report();
            return false;
        }
        if (!debt.links().hangUp(clockMillis.getAsLong())) {
            return false;
        }
        try {
            debt.journal().compact();
        } catch (IOException failure) {
            complaints.accept("the journal of pool " + debt.journal().pool() + ": " + failure);
        }
        return true;
    }

    /** Gives the inverter back at once, and does not leave that to its timer. The open record is closed. */
    @Override
    public void close() {
        var safe = new CompletableFuture<Boolean>();
        every(TICK_MILLIS, "stopping", () -> {
            unit.stop();
            if (unit.safeToExit()) {
                safe.complete(true);
            }
        });
        if (!safe.completeOnTimeout(false, LINGER_MILLIS, TimeUnit.MILLISECONDS).join()) {
            complaints.accept("stopping, though the inverter has not confirmed its release or a record is unsaved");
        }
        thread.execute(guarded("stopping", () -> {
            closed = true;
            unit.stop();
            links.hangUp(clockMillis.getAsLong());
            debts.forEach(debt -> debt.links().hangUp(clockMillis.getAsLong()));
        }));
        thread.close();
    }
}
