package tidewell.settlement.ledger;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.protocol.Background;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.segment.Signatures;
import tidewell.settlement.wire.LedgerMessage;
import tidewell.settlement.wire.SigningKey;

/** Does a ledger's slow work on the archive's thread, and shows the outcome to the loop. No call blocks. */
final class Keeper {
    private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);
    private static final int MAX_WAITING_ERRANDS = 32;
    private static final long RETRY_MILLIS = 2_000;
    /** Retention goes by the scrubbing, so that never quite stops. */
    private static final long STRAINED_SCRUB_WAIT_MILLIS = 30_000;

    private interface Job {
        void run() throws Exception;
    }

    private final PoolLedger.Surroundings around;
    private final SegmentFolder folder;
    private final Executor thread;
    private final Shelf shelf;
    private final Courier courier;
    private final AtomicInteger waitingErrands = new AtomicInteger();
    private final AtomicBoolean ticking = new AtomicBoolean();

    private volatile @Nullable Link stored;
    /** The number of a segment that could not be stored, or 0. */
    private volatile long owed;

    private volatile @Nullable String problem;
    private volatile long wholeThrough;
    private volatile long nextWorkMillis = Long.MIN_VALUE;
    private volatile boolean stopped;
    private LedgerRoster prepared = LedgerRoster.EMPTY;
    private @Nullable CompletableFuture<SigningKey> newKey;

    Keeper(PoolLedger.Surroundings around, BiConsumer<Integer, LedgerMessage> send) {
        this.around = around;
        folder = around.folder();
        thread = around.background();
        shelf = new Shelf(around.pool(), folder, around.clock(), around.retention());
        courier = new Courier(folder, shelf, around.clock(), send);
    }

    /** Why the last attempt to use the disk failed, until it holds all that it should. */
    Optional<String> problem() {
        return Optional.ofNullable(problem);
    }

    long wholeThrough() {
        return wholeThrough;
    }

    boolean hasJustStored(Link link) {
        return link.equals(stored);
    }

    boolean mayWork() {
        return around.clock().nowMillis() >= nextWorkMillis;
    }

    /** Takes one step of sealing. The loop gets its result, which is empty if it failed. */
    void work(Callable<Candidate> step, Consumer<Optional<Candidate>> done) {
        var result = new AtomicReference<@Nullable Candidate>();
        run(() -> result.set(step.call()), () -> {
            if (result.get() == null) {
                // From the failure on, or a pool whose segments take long would keep the thread from all others.
                nextWorkMillis = around.clock().nowMillis() + RETRY_MILLIS;
            }
            if (!stopped) {
                around.loop().execute(() -> done.accept(Optional.ofNullable(result.get())));
            }
        });
    }

    /** On the archive's thread. */
    Candidate store(Candidate sound) throws IOException {
        Link link = sound.link();
        owed = link.number();
        folder.setAsideAnyOther(link);
        folder.write(link.number(), sound.file().toByteArray());
        folder.open(link.number()).checkSums();
        stored = link;
        owed = 0;
        problem = null;
        return sound.asStored();
    }

    /** Encodes a roster's new pages ahead of the snapshot that would otherwise do it on the loop. */
    void prepare(LedgerRoster roster) {
        if (!roster.equals(prepared)) {
            prepared = roster;
            errand(roster::encoded);
        }
    }

    /** Empty until it is drawn. A process takes 40 ms over its first. */
    Optional<SigningKey> newKey() {
        if (newKey == null) {
            newKey = CompletableFuture.supplyAsync(Signatures::newKey, thread);
        }
        return newKey.isDone() ? Optional.of(newKey.join()) : Optional.empty();
    }

    /** It wakes the archive's thread only if a segment is lacking, or due to be scrubbed. */
    void tick(Link head, List<Integer> peers, BooleanSupplier givesWay) {
        long dueForMillis = around.clock().nowMillis() - shelf.nextScrubMillis();
        boolean idle = wholeThrough == head.number()
                && (head.number() == 0
                        || dueForMillis < 0
                        || (dueForMillis < STRAINED_SCRUB_WAIT_MILLIS && givesWay.getAsBoolean()));
        if (!idle && ticking.compareAndSet(false, true)) {
            run(() -> tend(head, peers), () -> ticking.set(false));
        }
    }

    private void tend(Link head, List<Integer> peers) throws IOException {
        shelf.sealed(head);
        // First, since on a full disk only retention can make room for the rest.
        shelf.scrub();
        courier.tick(peers);
        if (shelf.wholeThrough() == head.number() && owed <= head.number()) {
            problem = null;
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
        thread.execute(Background.task("closing an archive", () -> {
            try {
                courier.giveUp();
            } catch (IOException leftOver) {
                LOG.debug("pool {}: half a segment is left in {}", around.pool(), folder.path(), leftOver);
            }
        }));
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
            } catch (Exception | Error failure) {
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
