package tidewell.settlement;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import tidewell.protocol.Background;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.protocol.Shards;
import tidewell.protocol.Wire;
import tidewell.settlement.ledger.CutRule;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.ledger.Trouble;
import tidewell.settlement.segment.Compression;
import tidewell.settlement.segment.SegmentFolder;

/** A node's folder of sealed segments, with a ledger for each pool that it replicates and one thread for them all. */
public final class Archive {
    private static final long DISK_CHECK_MILLIS = 60_000;
    private static final long ROOM_CHECK_MILLIS = 1_000;
    /** Unsealed entries may take one such part. Queries and snapshots need as much again. */
    private static final int HEAP_PARTS = 4;

    private final Path folder;
    private final int node;
    private final Duration retention;
    private final DiskWatch disk = new DiskWatch();
    private final Map<String, PoolLedger> ledgers = new ConcurrentHashMap<>();
    private final Loop thread;
    private final Clock clock;
    private volatile boolean hasRoom;
    private volatile long roomKnownUntilMillis = Long.MIN_VALUE;
    private volatile BooleanSupplier strained = () -> false;

    /** A {@code retention} of zero keeps everything. {@code thread} may be kept busy for long. */
    public Archive(Path folder, int node, Duration retention, Clock clock, Loop thread) {
        this.thread = thread;
        this.clock = clock;
        this.folder = folder;
        this.node = node;
        this.retention = retention;
        Compression.load(folder);
        thread.execute(this::keepWatch);
    }

    private void keepWatch() {
        thread.schedule(this::keepWatch, DISK_CHECK_MILLIS);
        Background.task("watching the archive's disk", () -> disk.look(folder, clock.nowMillis()))
                .run();
    }

    /** Messages on the wire are at most 300 KB. */
    public PoolLedger ledger(String pool, Clock clock, Loop loop, Wire wire) {
        var segments = new SegmentFolder(folder.resolve(pool));
        var ledger = new PoolLedger(new PoolLedger.Surroundings(
                pool, node, segments, retention, CutRule.DEFAULT, clock, loop, wire, thread, this::memoryIsShort));
        ledger.giveWayWhile(this::givesWay);
        ledgers.put(pool, ledger);
        return ledger;
    }

    public Optional<PoolLedger> find(String pool) {
        return Optional.ofNullable(ledgers.get(pool)).filter(ledger -> !ledger.stopped());
    }

    /** By pool. */
    public Map<String, List<Trouble>> troubles() {
        var troubles = new TreeMap<String, List<Trouble>>();
        running()
                .forEach(ledger ->
                        troubles.put(ledger.getKey(), ledger.getValue().troubles()));
        return troubles;
    }

    /** By name, the pools that this node coordinates and that have had a revision since then. */
    public Map<String, PoolLedger> ledSince(long second) {
        var led = new TreeMap<String, PoolLedger>();
        running()
                .filter(log -> Shards.numberOf(log.getKey()) == Shards.NONE
                        && log.getValue().leadsRevisedSince(second))
                .forEach(log -> led.put(log.getKey(), log.getValue()));
        return led;
    }

    public Optional<String> diskWarning() {
        return disk.warning();
    }

    public void giveWayWhile(BooleanSupplier nodeIsStrained) {
        strained = nodeIsStrained;
    }

    /** Its work may wait for a while. Not once that could use up the memory, since targets would then be refused. */
    public boolean givesWay() {
        return strained.getAsBoolean() && hasRoomToWait();
    }

    /** Every ledger asks at each tick, and the answer takes a look at them all. */
    private boolean hasRoomToWait() {
        long nowMillis = clock.nowMillis();
        if (nowMillis >= roomKnownUntilMillis) {
            hasRoom = unsealedShare() < 0.5;
            roomKnownUntilMillis = nowMillis + ROOM_CHECK_MILLIS;
        }
        return hasRoom;
    }

    private boolean memoryIsShort() {
        return unsealedShare() > 1;
    }

    private double unsealedShare() {
        double bytes = (double)
                running().mapToLong(ledger -> ledger.getValue().unsealedBytes()).sum();
        return bytes * HEAP_PARTS / (double) Runtime.getRuntime().maxMemory();
    }

    private Stream<Map.Entry<String, PoolLedger>> running() {
        return ledgers.entrySet().stream().filter(ledger -> !ledger.getValue().stopped());
    }
}
