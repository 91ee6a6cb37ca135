package tidewell.settlement.ledger;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.wire.Cut;
import tidewell.settlement.wire.LedgerMessage;
import tidewell.settlement.wire.Seal;

/** Does a ledger's slow work on the archive's thread, and shows the outcome to the loop. No call blocks. */
final class Keeper {
    private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);
    private static final int MAX_WAITING_ERRANDS = 32;
    private static final long REBUILD_MILLIS = 2_000;

    /** A segment that this replica worked out. It may have failed to store it, and can still name it in a seal. */
    record Outcome(Link link, Seal seal, boolean stored) {}

    private interface Job {
        void run() throws IOException;
    }

    private final PoolLedger.Surroundings around;
    private final SegmentFolder folder;
    private final Executor thread;
    private final Shelf shelf;
    private final Courier courier;
    private final AtomicInteger waitingErrands = new AtomicInteger();
    private final AtomicBoolean building = new AtomicBoolean();
    private final AtomicBoolean ticking = new AtomicBoolean();

    private volatile @Nullable Outcome outcome;
    private volatile @Nullable String problem;
    private volatile long wholeThrough;
    private volatile long nextBuildMillis = Long.MIN_VALUE;
    private volatile boolean stopped;

    Keeper(PoolLedger.Surroundings around, BiConsumer<Integer, LedgerMessage> send) {
        this.around = around;
        folder = around.folder();
        thread = around.background();
        shelf = new Shelf(around.pool(), folder, around.clock(), around.retention());
        courier = new Courier(folder, shelf, around.clock(), send);
    }

    Optional<Outcome> outcome() {
        return Optional.ofNullable(outcome);
    }

    /** Why the last attempt to use the disk failed, until a segment is stored again. */
    Optional<String> problem() {
        return Optional.ofNullable(problem);
    }

    long wholeThrough() {
        return wholeThrough;
    }

    boolean hasStored(long number) {
        return outcome()
                .filter(built -> built.stored() && built.link().number() == number)
                .isPresent();
    }

    boolean mayBuild() {
        return !building.get() && around.clock().nowMillis() >= nextBuildMillis;
    }

    void build(Tail tail, Cut cut) {
        building.set(true);
        run(
                () -> {
                    nextBuildMillis = around.clock().nowMillis() + REBUILD_MILLIS;
                    Tail.Built built = tail.build(cut);
                    outcome = new Outcome(built.link(), built.seal(), false);
                    folder.write(cut.getNumber(), built.file());
                    // The log is trimmed on the strength of this file, so it must read back as what was hashed.
                    folder.open(cut.getNumber()).checkHashes();
                    outcome = new Outcome(built.link(), built.seal(), true);
                    nextBuildMillis = Long.MIN_VALUE;
                    problem = null;
                },
                () -> building.set(false));
    }

    void tick(Link head, List<Integer> peers) {
        if (ticking.compareAndSet(false, true)) {
            run(
                    () -> {
                        shelf.sealed(head);
                        courier.tick(peers);
                        shelf.scrub();
                    },
                    () -> ticking.set(false));
        }
    }

    void receive(int peer, LedgerMessage message) {
        errand(
                message.hasWant()
                        ? () -> courier.serve(peer, message.getWant())
                        : () -> courier.take(peer, message.getPiece()));
    }

    void inspect(long number) {
        errand(() -> shelf.inspect(number));
    }

    void stop() {
        stopped = true;
    }

    /** Whoever needs an errand that is dropped asks again. */
    private void errand(Job job) {
        if (waitingErrands.get() < MAX_WAITING_ERRANDS) {
            waitingErrands.incrementAndGet();
            run(job, waitingErrands::decrementAndGet);
        }
    }

    private void run(Job job, Runnable after) {
        thread.execute(() -> {
            try {
                if (!stopped) {
                    job.run();
                }
            } catch (IOException | RuntimeException failure) {
                if (problem == null) {
                    LOG.error(
                            "pool {}: the archive in {} failed, and will try again",
                            around.pool(),
                            folder.path(),
                            failure);
                }
                problem = failure.toString();
            } finally {
                wholeThrough = shelf.wholeThrough();
                after.run();
            }
        });
    }
}
