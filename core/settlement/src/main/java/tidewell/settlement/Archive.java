package tidewell.settlement;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.protocol.Wire;
import tidewell.settlement.ledger.CutRule;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.segment.SegmentFolder;

/** A node's folder of sealed segments, with a ledger for each pool that it replicates and one thread for them all. */
public final class Archive implements AutoCloseable {
    private static final long DISK_CHECK_SECONDS = 60;
    private static final long CLOSE_SECONDS = 10;

    private final Path folder;
    private final int node;
    private final Duration retention;
    private final DiskWatch disk = new DiskWatch();
    private final Map<String, PoolLedger> ledgers = new ConcurrentHashMap<>();
    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("archive").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());

    /** A {@code retention} of zero keeps everything. */
    public Archive(Path folder, int node, Duration retention) {
        this.folder = folder;
        this.node = node;
        this.retention = retention;
        var _ = thread.scheduleWithFixedDelay(() -> disk.look(folder), 0, DISK_CHECK_SECONDS, TimeUnit.SECONDS);
    }

    /** Messages on the wire are at most 300 KB. */
    public PoolLedger ledger(String pool, Clock clock, Loop loop, Wire wire) {
        var segments = new SegmentFolder(folder.resolve(pool));
        var ledger = new PoolLedger(new PoolLedger.Surroundings(
                pool, node, segments, retention, CutRule.DEFAULT, clock, loop, wire, thread));
        ledgers.put(pool, ledger);
        return ledger;
    }

    public Optional<PoolLedger> find(String pool) {
        return Optional.ofNullable(ledgers.get(pool)).filter(ledger -> !ledger.stopped());
    }

    /** What a person should look into. */
    public List<String> warnings() {
        var warnings = new ArrayList<String>();
        disk.warning().ifPresent(warnings::add);
        ledgers.forEach((pool, ledger) -> find(pool)
                .flatMap(PoolLedger::problem)
                .ifPresent(
                        problem -> warnings.add("the archive of pool " + pool + " cannot use its disk: " + problem)));
        return warnings;
    }

    @Override
    public void close() {
        thread.shutdown();
        try {
            thread.awaitTermination(CLOSE_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
