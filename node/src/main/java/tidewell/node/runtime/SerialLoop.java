package tidewell.node.runtime;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.protocol.Background;

/**
 * A loop whose tasks run one at a time and in order, on threads that all the process's loops share. A task that
 * throws may have left its state half changed, so it is the last: the loop drops all other work and tells its owner.
 */
public final class SerialLoop implements OwnedLoop {
    /** Of other nodes' messages that wait for the loop. */
    public static final long MAX_WAITING_BYTES = 64 << 20;

    private static final int TASK_OVERHEAD_BYTES = 256;
    private static final long STOP_WAIT_SECONDS = 10;
    private static final long NOT_NOW = Long.MIN_VALUE;

    /** After this long a loop lets the others go first. */
    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final SharedThreads THREADS = new SharedThreads("loop");
    private static final Logger LOG = LoggerFactory.getLogger(SerialLoop.class);

    private record Later(SerialLoop loop, Runnable task, long dueNanos) implements Runnable {
        @Override
        public void run() {
            loop.arrears.waited(dueNanos, System.nanoTime());
            loop.addAndRun(task);
        }
    }

    private final String name;
    private final Consumer<Throwable> onFailure;
    private final TaskQueue tasks = new TaskQueue();
    private final Arrears arrears = new Arrears(System.nanoTime());
    private final AtomicLong waitingBytes = new AtomicLong();
    private final CountDownLatch finished = new CountDownLatch(1);
    private final AtomicBoolean turnGivesWay = new AtomicBoolean();
    private volatile boolean ended;
    private volatile long hurriedUntilNanos = System.nanoTime();
    private volatile boolean givesWay;
    private volatile boolean large;
    private volatile long waitingSinceNanos = NOT_NOW;
    private volatile long busySinceNanos = NOT_NOW;

    /** For a loop whose owner has nothing to clear away. A failure shows under {@code name}. */
    public SerialLoop(String name) {
        this(name, failure -> Background.failed(name, failure));
    }

    public SerialLoop(String name, Consumer<Throwable> onFailure) {
        this.name = name;
        this.onFailure = onFailure;
    }

    @Override
    public void execute(Runnable task) {
        if (add(task)) {
            askForTurn();
        }
    }

    @Override
    public void giveWay(boolean givesWay) {
        this.givesWay = givesWay;
    }

    @Override
    public void carriesMuch(boolean carriesMuch) {
        large = carriesMuch;
    }

    @Override
    public boolean waitsForProcessor() {
        return THREADS.isCramped();
    }

    @Override
    public void hurry(long millis) {
        hurriedUntilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
        if (turnGivesWay.get()) {
            THREADS.schedule(this::takeTurnThatGaveWay, 0);
        }
    }

    private boolean isGivingWay() {
        return givesWay && System.nanoTime() - hurriedUntilNanos >= 0;
    }

    private void askForTurn() {
        if (isGivingWay()) {
            turnGivesWay.set(true);
            THREADS.scheduleRoutine(this::takeTurnThatGaveWay, 0);
        } else if (large) {
            THREADS.scheduleAhead(this::takeTurn);
        } else {
            THREADS.schedule(this::takeTurn, 0);
        }
    }

    /** It may be in both queues, and is taken once. */
    private void takeTurnThatGaveWay() {
        if (turnGivesWay.getAndSet(false)) {
            takeTurn();
        }
    }

    @Override
    public void schedule(Runnable task, long delayMillis) {
        if (delayMillis <= 0) {
            execute(task);
            return;
        }
        if (isGivingWay()) {
            scheduleRoutine(task, delayMillis);
        } else {
            THREADS.schedule(later(task, delayMillis), delayMillis);
        }
    }

    @Override
    public void scheduleRoutine(Runnable task, long delayMillis) {
        THREADS.scheduleRoutine(later(task, delayMillis), delayMillis);
    }

    private Later later(Runnable task, long delayMillis) {
        return new Later(this, task, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis));
    }

    @Override
    public void executeRoutine(Runnable task) {
        long nowNanos = System.nanoTime();
        // Without a thread to spare, a loop could only catch up at the cost of every tick.
        long owedNanos = givesWay || THREADS.isCramped() ? 0 : arrears.nanos(nowNanos);
        THREADS.scheduleOverdue(new Later(this, task, nowNanos - owedNanos), owedNanos);
    }

    @Override
    public void executeBrief(Runnable task) {
        if (THREADS.isStarved()) {
            executeRoutine(task);
        } else {
            execute(task);
        }
    }

    private void addAndRun(Runnable task) {
        if (add(task)) {
            takeTurn();
        }
    }

    @Override
    public boolean offer(int bytes, Runnable task) {
        if (waitingBytes.get() > MAX_WAITING_BYTES) {
            return false;
        }
        long weight = (long) bytes + TASK_OVERHEAD_BYTES;
        waitingBytes.addAndGet(weight);
        execute(() -> {
            waitingBytes.addAndGet(-weight);
            task.run();
        });
        return true;
    }

    @Override
    public long busyMillis() {
        return THREADS.isStarved() ? 0 : millisSince(busySinceNanos);
    }

    /** In a starved process, a turn is mostly a wait for a core. */
    @Override
    public long waitingMillis() {
        return Math.max(millisSince(waitingSinceNanos), THREADS.isStarved() ? millisSince(busySinceNanos) : 0);
    }

    private static long millisSince(long nanos) {
        return nanos == NOT_NOW ? 0 : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
    }

    /** Says whether the caller must see to it that the loop gets a turn. */
    private boolean add(Runnable task) {
        boolean claimed = !ended && tasks.add(task);
        if (claimed) {
            waitingSinceNanos = System.nanoTime();
        }
        return claimed;
    }

    private void takeTurn() {
        long startNanos = System.nanoTime();
        busySinceNanos = startNanos;
        waitingSinceNanos = NOT_NOW;
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            run(task);
            if (System.nanoTime() - startNanos > TURN_NANOS) {
                break;
            }
        }
        busySinceNanos = NOT_NOW;
        if (!tasks.release()) {
            waitingSinceNanos = System.nanoTime();
            askForTurn();
        }
    }

    private void run(Runnable task) {
        if (ended) {
            return;
        }
        try {
            task.run();
        } catch (OutOfMemoryError exhausted) {
            // Any thread of the process may have been hit, so none can be trusted.
            LOG.error("out of memory, so this node halts: give it a larger heap, or add nodes", exhausted);
            Runtime.getRuntime().halt(1);
        } catch (RuntimeException | Error failure) {
            ended = true;
            tell(failure);
            finished.countDown();
        }
    }

    private void tell(Throwable failure) {
        try {
            onFailure.accept(failure);
        } catch (RuntimeException | Error another) {
            Background.failed("clearing away " + name, another);
        }
    }

    @Override
    public void stop(Runnable last) {
        execute(() -> {
            last.run();
            ended = true;
            // A timer would keep all of its owner in memory until it is due.
            THREADS.dropTimers(job -> job instanceof Later later && later.loop.ended);
            finished.countDown();
        });
        try {
            if (!finished.await(STOP_WAIT_SECONDS, TimeUnit.SECONDS)) {
                LOG.warn("{} did not stop within {} s", name, STOP_WAIT_SECONDS);
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
