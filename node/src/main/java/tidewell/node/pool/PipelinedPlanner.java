package tidewell.node.pool;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import tidewell.planner.Aggregate;
import tidewell.planner.Figures;
import tidewell.planner.Outlook;
import tidewell.planner.Plan;
import tidewell.planner.Planner;
import tidewell.planner.Proof;
import tidewell.planner.Standing;
import tidewell.planner.Troubles;
import tidewell.protocol.Aim;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/**
 * Lets a large pool's planner follow its units on a second thread, while the pool's own thread parses the next reports.
 * The planner still gets one call at a time, in the order in which they were made, so it gives the same answers.
 */
final class PipelinedPlanner implements Planner {
    /** Below this one thread is enough, and a second would only cost wake-ups. */
    static final int LARGE_POOL_UNITS = 40_000;

    private static final int CALLS_PER_BATCH = 1_024;

    /** A target waits for no more than this many batches. */
    private static final int MAX_BATCHES = 4;

    private static final Executor FOLLOWERS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("planner-", 0).daemon().factory());

    private final Planner planner;
    private final Deque<CompletableFuture<Void>> handedOver = new ArrayDeque<>();
    private List<Runnable> batch = new ArrayList<>();
    private boolean large;

    PipelinedPlanner(Planner planner) {
        this.planner = planner;
    }

    @Override
    public void enrol(PoolSettings settings, List<Unit> changed) {
        caughtUp().enrol(settings, changed);
        large |= changed.stream().anyMatch(unit -> unit.getSlot() >= LARGE_POOL_UNITS);
    }

    @Override
    public void heard(Report report, long heardMillis) {
        tell(() -> planner.heard(report, heardMillis));
    }

    @Override
    public void cloudHeard(String maker, long heardMillis) {
        tell(() -> planner.cloudHeard(maker, heardMillis));
    }

    @Override
    public void linkClosed(int slot, long nowMillis) {
        tell(() -> planner.linkClosed(slot, nowMillis));
    }

    @Override
    public void keepsStoredRecords(int slot, long heardMillis) {
        tell(() -> planner.keepsStoredRecords(slot, heardMillis));
    }

    @Override
    public void commanded(long stamp, Setpoints setpoints, long nowMillis) {
        tell(() -> planner.commanded(stamp, setpoints, nowMillis));
        handOver();
    }

    @Override
    public void commandsMissed(long nowMillis) {
        tell(() -> planner.commandsMissed(nowMillis));
    }

    @Override
    public void charge(Setpoints setpoints, long leftByMillis) {
        tell(() -> planner.charge(setpoints, leftByMillis));
    }

    @Override
    public void chargeInFull(long leftByMillis) {
        tell(() -> planner.chargeInFull(leftByMillis));
    }

    @Override
    public void mayHaveCommanded(Setpoints setpoints, long leftMillis) {
        tell(() -> planner.mayHaveCommanded(setpoints, leftMillis));
    }

    @Override
    public float[] lessons(int fromSlot, int toSlot, int step) {
        return caughtUp().lessons(fromSlot, toSlot, step);
    }

    @Override
    public void learn(int fromSlot, int toSlot, float[] lessons) {
        tell(() -> planner.learn(fromSlot, toSlot, lessons));
    }

    @Override
    public void metered(long watts, long nowMillis) {
        tell(() -> planner.metered(watts, nowMillis));
    }

    @Override
    public void aim(long epoch, Aim aim, long dueMillis) {
        tell(() -> planner.aim(epoch, aim, dueMillis));
    }

    @Override
    public void giveUpEarlierAims() {
        tell(planner::giveUpEarlierAims);
    }

    @Override
    public Plan plan(long nowMillis) {
        return caughtUp().plan(nowMillis);
    }

    @Override
    public Optional<Plan> revise(long nowMillis) {
        return caughtUp().revise(nowMillis);
    }

    @Override
    public Outlook outlook(long epoch, long nowMillis, boolean lastCall) {
        return caughtUp().outlook(epoch, nowMillis, lastCall);
    }

    @Override
    public Aggregate aggregate(long nowMillis) {
        return caughtUp().aggregate(nowMillis);
    }

    @Override
    public double[] lingeringWatts(int stepMillis) {
        return caughtUp().lingeringWatts(stepMillis);
    }

    @Override
    public Standing standing(long nowMillis) {
        return caughtUp().standing(nowMillis);
    }

    @Override
    public Proof proof(long nowMillis) {
        return caughtUp().proof(nowMillis);
    }

    @Override
    public Troubles troubles(long nowMillis, int offset, int limit) {
        return caughtUp().troubles(nowMillis, offset, limit);
    }

    @Override
    public Figures figures(long nowMillis) {
        return caughtUp().figures(nowMillis);
    }

    private void tell(Runnable call) {
        if (!large) {
            call.run();
        } else if (batch.add(call) && batch.size() == CALLS_PER_BATCH) {
            handOver();
        }
    }

    private void handOver() {
        if (batch.isEmpty()) {
            return;
        }
        List<Runnable> calls = batch;
        batch = new ArrayList<>(CALLS_PER_BATCH);
        CompletableFuture<Void> before =
                handedOver.isEmpty() ? CompletableFuture.completedFuture(null) : handedOver.getLast();
        handedOver.addLast(before.thenRunAsync(() -> calls.forEach(Runnable::run), FOLLOWERS));
        awaitAllBut(MAX_BATCHES);
    }

    private Planner caughtUp() {
        awaitAllBut(0);
        batch.forEach(Runnable::run);
        batch.clear();
        return planner;
    }

    /** What a batch threw is thrown here, on the pool's thread, and no later batch has run. */
    private void awaitAllBut(int batches) {
        while (handedOver.size() > batches) {
            handedOver.removeFirst().join();
        }
    }
}
