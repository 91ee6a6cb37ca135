package tidewell.settlement.http;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.segment.DamageException;
import tidewell.web.HttpException;

/** Runs a few queries at a time, so that long scans leave cores and memory to dispatch. */
final class Readers {
    private static final int MAX_AT_ONCE = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);
    private static final Duration TURN_WAIT = Duration.ofSeconds(60);

    interface Query {
        void read(LedgerView view) throws IOException;
    }

    private final Semaphore turns = new Semaphore(MAX_AT_ONCE, true);

    /** The view is taken when the query's turn comes, so those that wait hold no memory. */
    void run(PoolLedger ledger, Query query) throws IOException, InterruptedException {
        if (!turns.tryAcquire(TURN_WAIT.toMillis(), TimeUnit.MILLISECONDS)) {
            throw HttpException.unavailable(
                    "this node is busy with " + MAX_AT_ONCE + " other queries: try again, or ask another node");
        }
        try {
            read(LedgerCalls.view(ledger), query);
        } finally {
            turns.release();
        }
    }

    private static void read(LedgerView view, Query query) throws IOException {
        try {
            query.read(view);
        } catch (DamageException damage) {
            view.report(damage);
            throw HttpException.unavailable(
                    damage.getMessage() + "; it is being fetched from a peer: try again, or ask another node");
        }
    }
}
