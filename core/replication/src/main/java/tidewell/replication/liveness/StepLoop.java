package tidewell.replication.liveness;

import tidewell.protocol.Loop;

/** A loop on which every task has the same beginning and ending, and on which nothing runs once it is stopped. */
public final class StepLoop implements Loop {
    private final Loop outside;
    private final Runnable beginning;
    private final Runnable ending;
    private boolean stopped;

    public StepLoop(Loop outside, Runnable beginning, Runnable ending) {
        this.beginning = beginning;
        this.outside = outside;
        this.ending = ending;
    }

    /** Runs a step now. */
    public void run(Runnable task) {
        if (!stopped) {
            beginning.run();
            task.run();
        }
        if (!stopped) {
            ending.run();
        }
    }

    /** Ends a step that was taken inside somebody else's task. */
    public void endSoon() {
        execute(() -> {});
    }

    @Override
    public void execute(Runnable task) {
        outside.execute(() -> run(task));
    }

    @Override
    public void schedule(Runnable task, long delayMillis) {
        outside.schedule(() -> run(task), delayMillis);
    }

    public Loop outside() {
        return outside;
    }

    public void stop() {
        stopped = true;
    }

    public boolean stopped() {
        return stopped;
    }
}
