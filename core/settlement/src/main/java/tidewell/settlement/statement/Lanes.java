package tidewell.settlement.statement;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import tidewell.settlement.query.Parallel;

/**
 * Deals a pool's units into lanes that are worked on side by side, each in order. Their number is the same on every
 * machine, so that sums are too. One thread gives the work.
 */
final class Lanes {
    static final int COUNT = 16;

    /** Each holds a decoded block. */
    private static final int MOST_AHEAD = 8;

    interface Work {
        void run(int lane) throws IOException;
    }

    private final Executor threads;
    private final CompletableFuture<?>[] newest = new CompletableFuture<?>[COUNT];
    private final Deque<CompletableFuture<?>> ahead = new ArrayDeque<>();

    private Lanes(Executor threads) {
        this.threads = threads;
        Arrays.fill(newest, CompletableFuture.completedFuture(null));
    }

    static Lanes onThisThread() {
        return new Lanes(Runnable::run);
    }

    static Lanes onAllCores() {
        return new Lanes(Parallel.allCores());
    }

    /** By name, which a unit keeps through a split or a new slot. */
    static int of(String unit) {
        return (unit.hashCode() * 0x9e3779b9) >>> (Integer.SIZE - Integer.numberOfTrailingZeros(COUNT));
    }

    void onEach(Work work) throws IOException {
        if (ahead.size() == MOST_AHEAD) {
            Parallel.result(ahead.remove());
        }
        Arrays.setAll(newest, lane -> newest[lane].thenRunAsync(() -> run(work, lane), threads));
        ahead.add(CompletableFuture.allOf(newest));
    }

    private static void run(Work work, int lane) {
        try {
            work.run(lane);
        } catch (IOException problem) {
            throw new CompletionException(problem);
        }
    }

    /** The caller may then read and change all lanes. */
    void await() throws IOException {
        while (!ahead.isEmpty()) {
            Parallel.result(ahead.remove());
        }
    }
}
