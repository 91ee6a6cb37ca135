package tidewell.desk.record.http;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.common.InputException;
import tidewell.protocol.Background;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.settlement.Archive;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.series.QuarterSettling;
import tidewell.web.HttpException;

/** Once a quarter-hour, works out the pages of the series for the pools that this node coordinates. Nothing waits for it. */
public final class Settler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Settler.class);
    private static final String TASK = "settling the series";
    private static final long LOOK_MILLIS = 5_000;

    private final Archive archive;
    private final Logs logs;
    private final Clock clock;
    /** It waits for other nodes, and may be busy for long. */
    private final ExecutorService thread = Executors.newFixedThreadPool(
            1, Thread.ofPlatform().name("settler").daemon().factory());

    private final SettlingTurns turns;
    private final Set<String> queued = ConcurrentHashMap.newKeySet();

    public Settler(Archive archive, Logs logs, Clock clock) {
        this.archive = archive;
        this.logs = logs;
        this.clock = clock;
        turns = new SettlingTurns(clock, archive::givesWay);
    }

    public void keepSettling(Loop loop) {
        loop.schedule(() -> keepSettling(loop), LOOK_MILLIS);
        archive.ledSince(clock.wallSeconds() - QuarterSettling.OLDEST_SECONDS).forEach((pool, ledger) -> {
            if (turns.isDue(pool, ledger.millisUntilMark()) && queued.add(pool)) {
                Background.watch(TASK, CompletableFuture.runAsync(() -> takeTurn(pool, ledger), thread));
            }
        });
    }

    /** One that finds the node strained is left to the pool's next mark. */
    private void takeTurn(String pool, PoolLedger ledger) {
        long nowSecond = clock.wallSeconds();
        boolean begins = !turns.mustWait(pool);
        try {
            if (begins) {
                settle(pool, ledger, nowSecond);
            }
        } finally {
            if (begins) {
                turns.ended(pool, nowSecond);
            }
            queued.remove(pool);
        }
    }

    /** A large pool takes minutes. */
    private void awaitRelief(String pool) throws InterruptedIOException {
        try {
            while (turns.mustWait(pool)) {
                Thread.sleep(LOOK_MILLIS);
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the node is stopping");
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private void settle(String pool, PoolLedger ledger, long nowSecond) {
        try {
            Readers.read(
                    LedgerCalls.view(ledger),
                    view -> ledger.file(QuarterSettling.pagesDue(
                            new LiveRecord(logs, view)
                                    .current(OptionalLong.empty())
                                    .pausing(() -> awaitRelief(pool)),
                            nowSecond)));
        } catch (IOException | HttpException | InputException notNow) {
            LOG.info("pool {}: its series will be settled later: {}", pool, notNow.getMessage());
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }
}
