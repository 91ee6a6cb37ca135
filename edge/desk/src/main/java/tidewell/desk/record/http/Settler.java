package tidewell.desk.record.http;

import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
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
    private static final long LOOK_MILLIS = 20_000;
    private static final long LONGEST_WAIT_SECONDS = 3_600;

    private final Archive archive;
    private final Logs logs;
    private final Clock clock;
    /** It waits for other nodes, and may be busy for long. */
    private final ExecutorService thread = Executors.newFixedThreadPool(
            1, Thread.ofPlatform().name("settler").daemon().factory());

    private CompletableFuture<?> turn = CompletableFuture.completedFuture(true);
    private long ripeUntil;

    public Settler(Archive archive, Logs logs, Clock clock) {
        this.archive = archive;
        this.logs = logs;
        this.clock = clock;
        // A node that has just started has more urgent work.
        ripeUntil = QuarterSettling.ripeUntil(clock.wallSeconds());
    }

    public void keepSettling(Loop loop) {
        loop.schedule(() -> keepSettling(loop), LOOK_MILLIS);
        long nowSecond = clock.wallSeconds();
        boolean waits =
                archive.givesWay() && Math.abs(QuarterSettling.ripeUntil(nowSecond) - ripeUntil) < LONGEST_WAIT_SECONDS;
        if (turn.isDone() && !waits && QuarterSettling.ripeUntil(nowSecond) != ripeUntil) {
            ripeUntil = QuarterSettling.ripeUntil(nowSecond);
            turn = CompletableFuture.runAsync(
                    () -> Background.forEach(
                            TASK,
                            archive.ledSince(nowSecond - QuarterSettling.OLDEST_SECONDS)
                                    .entrySet(),
                            pool -> settle(pool.getKey(), pool.getValue())),
                    thread);
            Background.watch(TASK, turn);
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
