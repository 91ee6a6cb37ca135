package tidewell.verification.pool;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tidewell.common.Folders;
import tidewell.protocol.Shards;
import tidewell.protocol.Stamp;
import tidewell.protocol.Wire;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.log.Setpoints;
import tidewell.settlement.ledger.CutRule;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Selection;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.verification.world.Check;
import tidewell.verification.world.Cluster;
import tidewell.verification.world.Life;
import tidewell.verification.world.Timeline;

/** The production ledgers of one run, on real files. In the end every replica's must read as its log does. */
final class Archives implements AutoCloseable {
    /** Several segments are sealed during the faults, and many records come after their command's. */
    private static final CutRule RULE = new CutRule(3_000, 12_000, 1 << 20);

    private static final long CATCHING_UP_MILLIS = 60_000;

    private final Path root;

    Archives() {
        try {
            root = Files.createTempDirectory("archives");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A node that a log moves to starts with an empty folder. */
    PoolLedger ledger(int shard, int node, Life life, Wire wire) {
        String log = Shards.group(PoolWorld.POOL.getName(), shard);
        var folder = new SegmentFolder(root.resolve(node + "-" + log));
        return new PoolLedger(new PoolLedger.Surroundings(
                log, node, folder, Duration.ZERO, RULE, life, life, wire, life, () -> false));
    }

    static void check(Cluster<Host> log, Audit audit) {
        Timeline timeline = log.timeline;
        var record = new PoolRecord(log.chronicle);
        for (int node : log.wanted()) {
            PoolLedger ledger = log.replica(node).tenant.ledger.orElseThrow();
            timeline.require(
                    timeline.runUntil(ledger::whole, CATCHING_UP_MILLIS),
                    Check.RECOVERS,
                    "node %d lacks segments",
                    node);
            CompletableFuture<Optional<LedgerView>> asked = ledger.view();
            timeline.runUntil(asked::isDone, CATCHING_UP_MILLIS);
            LedgerView view = asked.getNow(Optional.empty()).orElseThrow();
            if (view.head().number() > 1) {
                audit.count("chains of several segments that were read back");
            }
            timeline.require(
                    rows(view).equals(rows(record)),
                    Check.RECORDED,
                    "the ledger of node %d differs from its log",
                    node);
        }
    }

    private static List<String> rows(LedgerView view) {
        var rows = new ArrayList<String>();
        try {
            new Scan(view, Optional.of(view.tail()), Selection.ALL).rows((slice, unit, row, _) -> {
                Block block = slice.block();
                long stamp = slice.revisions().stamps()[block.revision()[row]];
                rows.add(command(slice.slot(unit), stamp, block.setpointWatts()[row]));
                if (block.report()[row] != Block.NO_RECORD) {
                    rows.add(
                            delivery(slice.slot(unit), stamp, block.deliveredWatts()[row], block.inForceMillis()[row]));
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return rows.stream().sorted().toList();
    }

    private static List<String> rows(PoolRecord record) {
        var rows = new ArrayList<String>();
        for (Allocation revision : record.allocations()) {
            Setpoints sent = revision.getSetpoints();
            for (int i = 0; i < sent.getSlotsCount(); i++) {
                rows.add(command(
                        sent.getSlots(i), Stamp.of(revision.getEpoch(), revision.getRevision()), sent.getWatts(i)));
            }
        }
        for (Deliveries batch : record.deliveries()) {
            for (int i = 0; i < batch.getSlotsCount(); i++) {
                rows.add(
                        delivery(batch.getSlots(i), batch.getStamps(i), batch.getDeliveredW(i), batch.getInForceMs(i)));
            }
        }
        return rows.stream().sorted().toList();
    }

    private static String command(int slot, long stamp, int watts) {
        return slot + " at " + stamp + " was asked " + watts;
    }

    private static String delivery(int slot, long stamp, int watts, int millis) {
        return slot + " at " + stamp + " gave " + watts + " for " + millis;
    }

    @Override
    public void close() {
        try {
            Folders.delete(root);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
