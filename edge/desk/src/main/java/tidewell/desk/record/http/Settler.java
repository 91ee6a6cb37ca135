package tidewell.desk.record.http;

import java.io.IOException;
import java.util.Map;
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

/**
 * Once a quarter-hour, works out the pages of the series for the pools that this node coordinates. Nothing waits for it.
 * A pool has its turn just before its next segment ends, which takes the pages along. So the work is spread as the cuts are.
 */
public final class Settler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Settler.class);
    private static final String TASK = "settling the series";
    private static final long LOOK_MILLIS = 5_000;
    private static final long BEFORE_MARK_MILLIS = 30_000;
    private static final long LONGEST_WAIT_SECONDS = 3_600;

    private final Archive archive;
    private final Logs logs;
    private final Clock clock;
    /** It waits for other nodes, and may be busy for long. */
    private final ExecutorService thread = Executors.newFixedThreadPool(
            1, Thread.ofPlatform().name("settler").daemon().factory());

    /** By pool, the end of the newest quarter-hour that has had its turn. */
    private final Map<String, Long> settledUntil = new ConcurrentHashMap<>();

    private final Set<String> queued = ConcurrentHashMap.newKeySet();

    /** A node that has just started has more urgent work than what was ripe before. */
    private final long ripeAtStart;

    public Settler(Archive archive, Logs logs, Clock clock) {
        this.archive = archive;
        this.logs = logs;
        this.clock = clock;
        ripeAtStart = QuarterSettling.ripeUntil(clock.wallSeconds());
    }

    public void keepSettling(Loop loop) {
        loop.schedule(() -> keepSettling(loop), LOOK_MILLIS);
        archive.ledSince(clock.wallSeconds() - QuarterSettling.OLDEST_SECONDS).forEach((pool, ledger) -> {
            if (ledger.millisUntilMark() <= BEFORE_MARK_MILLIS && isDue(pool) && queued.add(pool)) {
                Background.watch(TASK, CompletableFuture.runAsync(() -> takeTurn(pool, ledger), thread));
            }
        });
    }

    private boolean isDue(String pool) {
        long behindSeconds =
                Math.abs(QuarterSettling.ripeUntil(clock.wallSeconds()) - settledUntil.getOrDefault(pool, ripeAtStart));
        return behindSeconds > 0 && (behindSeconds >= LONGEST_WAIT_SECONDS || !archive.givesWay());
    }

    private void takeTurn(String pool, PoolLedger ledger) {
        try {
            if (isDue(pool)) {
                settledUntil.put(pool, QuarterSettling.ripeUntil(clock.wallSeconds()));
                settle(pool, ledger);
            }
        } finally {
            queued.remove(pool);
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private void settle(String pool, PoolLedger ledger) {
        try {
            Readers.read(
                    LedgerCalls.view(ledger),
                    view -> ledger.file(QuarterSettling.pagesDue(
                            new LiveRecord(logs, view).current(OptionalLong.empty()), clock.wallSeconds())));
        } catch (IOException | HttpException | InputException notNow) {
            LOG.info("pool {}: its series will be settled later: {}", pool, notNow.getMessage());
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }
}
