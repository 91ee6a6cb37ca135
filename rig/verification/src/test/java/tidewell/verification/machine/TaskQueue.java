package tidewell.verification.machine;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import tidewell.node.runtime.Machine;
import tidewell.node.runtime.OwnedLoop;

/** One loop or worker of a {@link Program}. */
final class TaskQueue implements OwnedLoop, Machine.Worker {
    private final Program program;
    private final String name;
    private final Consumer<Throwable> onFailure;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean hasTurn;
    private boolean ended;
    private boolean givesWay;
    private long hurriedUntilMicros;
    private boolean turnGivesWay;
    private boolean isPutOff;
    private long turnsPutOff;
    private long stalledSinceMicros;
    private long stalledUntilMicros;

    TaskQueue(Program program, String name, Consumer<Throwable> onFailure) {
        this.program = program;
        this.name = name;
        this.onFailure = onFailure;
    }

    boolean ended() {
        return ended;
    }

    void stall(long millis) {
        beginStall();
        stalledUntilMicros = program.life.trueMicros() + millis * 1_000;
    }

    /** The running task sleeps. It sees nothing change meanwhile, and the next is so much later. */
    void holdUp(long micros) {
        beginStall();
        stalledUntilMicros = Math.max(stalledUntilMicros, program.life.trueMicros()) + micros;
    }

    private void beginStall() {
        if (stalledUntilMicros <= program.life.trueMicros()) {
            stalledSinceMicros = program.life.trueMicros();
        }
    }

    @Override
    public long busyMillis() {
        long nowMicros = program.life.trueMicros();
        return stalledUntilMicros > nowMicros ? (nowMicros - stalledSinceMicros) / 1_000 : 0;
    }

    @Override
    public void execute(Runnable task) {
        if (!ended) {
            boolean hurried = program.life.trueMicros() < hurriedUntilMicros;
            if (givesWay && !hurried && !hasTurn && program.computer.backlogMillis > 0) {
                turnGivesWay = true;
                holdUp(program.computer.backlogMillis * 1_000);
            }
            tasks.add(task);
            askForTurn();
        }
    }

    @Override
    public void schedule(Runnable task, long delayMillis) {
        if (delayMillis <= 0) {
            execute(task);
        } else {
            program.life.after(delayMillis, () -> execute(task));
        }
    }

    @Override
    public void scheduleRoutine(Runnable task, long delayMillis) {
        schedule(task, delayMillis + program.computer.backlogMillis);
    }

    @Override
    public void giveWay(boolean givesWay) {
        this.givesWay = givesWay;
    }

    @Override
    public void hurry(long millis) {
        hurriedUntilMicros = program.life.trueMicros() + millis * 1_000;
        if (turnGivesWay) {
            turnGivesWay = false;
            stalledUntilMicros = program.life.trueMicros();
            if (isPutOff) {
                resume(turnsPutOff);
            }
        }
    }

    @Override
    public void executeRoutine(Runnable task) {
        scheduleRoutine(task, 0);
    }

    @Override
    public boolean offer(int bytes, Runnable task) {
        execute(task);
        return true;
    }

    /** The caller would wait for just this. */
    @Override
    public void stop(Runnable last) {
        execute(() -> {
            last.run();
            ended = true;
        });
        while (!ended) {
            runOne();
        }
    }

    @Override
    public void close() {
        stop(() -> {});
    }

    private void askForTurn() {
        if (!hasTurn && !tasks.isEmpty()) {
            hasTurn = true;
            program.execute(this::takeTurn);
        }
    }

    private void takeTurn() {
        if (stalledUntilMicros > program.life.trueMicros()) {
            long turn = ++turnsPutOff;
            isPutOff = true;
            program.world().timeline.at(stalledUntilMicros, () -> resume(turn));
        } else if (!ended) {
            turnGivesWay = false;
            program.atWork = this;
            runOne();
            program.atWork = null;
            hasTurn = false;
            askForTurn();
        }
    }

    private void resume(long turn) {
        if (isPutOff && turn == turnsPutOff) {
            isPutOff = false;
            program.execute(this::takeTurn);
        }
    }

    private void runOne() {
        try {
            tasks.remove().run();
        } catch (RuntimeException | Error failure) {
            ended = true;
            onFailure.accept(failure);
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
