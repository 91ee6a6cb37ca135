package tidewell.verification.machine;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.overload.TickLength;
import tidewell.node.runtime.Machine;
import tidewell.node.runtime.OwnedLoop;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.replication.storage.Disk;
import tidewell.verification.world.Life;
import tidewell.verification.world.Timeline;

/** One process on a {@link Computer}, as the machine that a node's core or a command is given. All its threads share one core. */
public final class Program implements Machine, Clock, Loop {
    private static final ThreadLocal<@Nullable Program> CURRENT = new ThreadLocal<>();

    public final Computer computer;
    public final Life life;

    /** Of the last answer that its HTTP client got, since a command tells a refusal from a failure only in words. */
    public int lastStatus;

    /** The loop whose task is running. */
    @Nullable
    TaskQueue atWork;

    private final Timeline timeline;
    private final TickLength tickLength;
    private final List<TaskQueue> queues = new ArrayList<>();
    private final List<Runnable> atDeath = new ArrayList<>();
    private long troubledUntilMicros;

    public Program(Computer computer) {
        this.computer = computer;
        timeline = world().timeline;
        life = new Life(timeline);
        // Every third has more room, so that the replicas of a pool differ.
        tickLength = timeline.crowded ? new TickLength(computer.id % 3 == 2 ? 15 : 1) : new TickLength();
        troubledUntilMicros = timeline.nowMicros();
    }

    /** The one whose task is running. */
    public static Program current() {
        return Objects.requireNonNull(CURRENT.get(), "the product was called from outside a program");
    }

    static boolean isCalling(Network world) {
        Program calling = CURRENT.get();
        return calling != null && calling.world().equals(world);
    }

    Network world() {
        return computer.network;
    }

    @Override
    public void execute(Runnable task) {
        life.execute(() -> {
            world().strays.settle();
            call(task);
            long waitMillis = computer.drawWaitForCpu();
            if (waitMillis > 0) {
                life.pause(waitMillis);
            }
        });
    }

    @Override
    public void schedule(Runnable task, long delayMillis) {
        life.after(delayMillis, () -> execute(task));
    }

    /** Runs it now, as this program's. */
    public void call(Runnable task) {
        Program caller = CURRENT.get();
        CURRENT.set(this);
        String speaker = timeline.speaker(computer.name);
        try {
            task.run();
        } finally {
            CURRENT.set(caller);
            timeline.speaker(speaker);
        }
    }

    /** For work that blocks. */
    public Thread thread(Runnable work) {
        Thread thread = new Fiber(this, () -> {
                    CURRENT.set(this);
                    work.run();
                })
                .thread;
        thread.setUncaughtExceptionHandler((_, thrown) -> timeline.threw(thrown));
        call(thread::start);
        return thread;
    }

    /** One of its loops stands still while the others run, as behind a page fault or a long task. */
    public void stallOneLoop(long millis) {
        queues.removeIf(TaskQueue::ended);
        if (!queues.isEmpty()) {
            TaskQueue queue = timeline.anyOf(queues);
            timeline.tell("on " + computer.name + ", " + queue + " stands still for " + millis + " ms");
            queue.stall(millis);
            troubledUntilMicros = Math.max(troubledUntilMicros, life.trueMicros() + millis * 1_000);
        }
    }

    /** All of it has been running since then. */
    public boolean ranSince(long trueMicros) {
        return life.ranSince(trueMicros) && troubledUntilMicros <= trueMicros;
    }

    public void atDeath(Runnable then) {
        atDeath.add(then);
    }

    public void die() {
        life.die();
        call(computer.drive::interruptJobs);
        atDeath.forEach(Runnable::run);
    }

    @Override
    public long nowMillis() {
        return life.nowMillis();
    }

    @Override
    public long wallMicros() {
        return Network.START_MICROS + life.trueMicros() + computer.clockErrorMicros;
    }

    @Override
    public Clock clock() {
        return this;
    }

    @Override
    public RandomGenerator random() {
        return timeline.random();
    }

    @Override
    public OwnedLoop loop(String name, Consumer<Throwable> onFailure) {
        return queue(name, onFailure);
    }

    @Override
    public Worker worker(String name) {
        return queue(name, timeline::threw);
    }

    private TaskQueue queue(String name, Consumer<Throwable> onFailure) {
        queues.add(new TaskQueue(this, name, onFailure));
        return queues.getLast();
    }

    @Override
    public TickLength tickLength() {
        return tickLength;
    }

    @Override
    public Disk disk(Path folder) {
        return computer.drive.mount(this, folder);
    }

    @Override
    public void after(Duration delay, Runnable task) {
        schedule(task, delay.toMillis());
    }

    @Override
    public <T> CompletableFuture<T> within(Duration patience, CompletableFuture<T> answer) {
        after(patience, () -> {
            if (!answer.isDone()) {
                answer.completeExceptionally(new TimeoutException());
            }
        });
        return answer;
    }

    @Override
    public <T> CompletableFuture<T> within(Duration patience, CompletableFuture<T> answer, T otherwise) {
        after(patience, () -> answer.complete(otherwise));
        return answer;
    }
}
