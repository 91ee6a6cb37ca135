package tidewell.desk.record.http;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.ledger.LostRecord;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.wire.ShardHead;
import tidewell.web.HttpException;

/** Asks a pool's ledger from a request's thread, and waits for a bounded time. What does not come is a 503. */
final class LedgerCalls {
    private static final Duration VIEW_WAIT = Duration.ofSeconds(5);
    private static final Duration LOG_WAIT = Duration.ofSeconds(30);
    private static final Duration LOG_POLL = Duration.ofMillis(250);

    private LedgerCalls() {}

    /** For reading the record. A blank log that has lost one must not pass for a pool that has done nothing. */
    static LedgerView view(PoolLedger ledger) throws InterruptedException {
        LedgerView view = defined(ledger);
        if (view.isLost()) {
            throw HttpException.unavailable(LostRecord.refusal(view.head().pool()));
        }
        return view;
    }

    /** Until a blank log has the catalog's settings, it cannot tell whether it is new or lost. */
    static LedgerView defined(PoolLedger ledger) throws InterruptedException {
        LedgerView view = anyView(ledger);
        if (view.isBlank() && view.tail().settings().getName().isEmpty()) {
            throw HttpException.unavailable("the log of " + view.head().pool() + " is starting: try again");
        }
        return view;
    }

    private static LedgerView anyView(PoolLedger ledger) throws InterruptedException {
        var unsure = HttpException.unavailable(
                "this node cannot tell whether its record is complete: try again, or ask another node");
        try {
            return ledger.view()
                    .get(VIEW_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                    .orElseThrow(() -> unsure);
        } catch (ExecutionException | TimeoutException noAnswer) {
            throw unsure;
        }
    }

    /** Has everything that was committed before the call sealed. */
    static void sealAll(PoolLedger ledger) throws InterruptedException {
        LedgerView asked = view(ledger);
        insist(ledger, () -> ledger.hurry(asked), view -> view.hasSealed(asked));
    }

    static ShardHead head(PoolLedger ledger, boolean seal) throws IOException, InterruptedException {
        if (seal) {
            sealAll(ledger);
        }
        try {
            LedgerView view = view(ledger);
            return view.summary().toBuilder()
                    .setRestored(view.epochBase() > 0
                            || !view.restoration().getLink().isEmpty())
                    .build();
        } catch (DamageException damage) {
            throw HttpException.unavailable(damage.getMessage() + ": try again");
        }
    }

    /** Repeats a request to the coordinator until the log shows its effect. */
    static void insist(PoolLedger ledger, Runnable request, Predicate<LedgerView> done) throws InterruptedException {
        for (long polls = LOG_WAIT.dividedBy(LOG_POLL); !done.test(anyView(ledger)); polls--) {
            if (polls == 0) {
                throw HttpException.unavailable(
                        "a majority of the pool's replicas has not stored this yet: see their warnings");
            }
            request.run();
            Thread.sleep(LOG_POLL);
        }
    }
}
