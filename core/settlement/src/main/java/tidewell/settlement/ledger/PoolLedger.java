package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.protocol.Clock;
import tidewell.protocol.Ledger;
import tidewell.protocol.Loop;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.Wire;
import tidewell.protocol.log.Entry;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.wire.Bookkeeping;
import tidewell.settlement.wire.Cut;
import tidewell.settlement.wire.Holding;
import tidewell.settlement.wire.LedgerMessage;
import tidewell.settlement.wire.Restoration;

/**
 * One replica's ledger. The coordinator logs a cut, every replica builds and syncs that segment, and once a majority
 * holds it the coordinator logs its seal, which frees the entries. Calls are made on the loop unless they say
 * otherwise.
 */
public final class PoolLedger implements Ledger {
    private static final Logger LOG = LoggerFactory.getLogger(PoolLedger.class);
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final long TICK_MILLIS = 250;

    /**
     * @param background runs one task at a time, in order
     * @param retention zero keeps everything
     */
    public record Surroundings(
            String pool,
            int node,
            SegmentFolder folder,
            Duration retention,
            CutRule rule,
            Clock clock,
            Loop loop,
            Wire wire,
            Executor background) {}

    private final Surroundings around;
    private final LedgerBook book;
    private final Keeper keeper;
    private final Holdings holdings;

    private @Nullable ReplicatedLog log;

    private @Nullable Restoration wantedRestoration;
    private long urgentBelow;
    private volatile boolean whole;
    private volatile boolean stopped;

    public PoolLedger(Surroundings around) {
        this.around = around;
        this.holdings = new Holdings(around.clock());
        this.book = new LedgerBook(around.pool());
        this.keeper = new Keeper(around, (peer, message) -> around.loop().execute(() -> send(peer, message)));
    }

    public void start(ReplicatedLog replicatedLog) {
        log = replicatedLog;
        tick(replicatedLog);
    }

    public void stop() {
        stopped = true;
        whole = false;
        keeper.stop();
    }

    /** From any thread. */
    public boolean stopped() {
        return stopped;
    }

    /** From any thread: this replica has caught up, and its disk holds every sealed segment. */
    public boolean whole() {
        return whole;
    }

    /** From any thread: why the disk could not be used, while that lasts. */
    public Optional<String> problem() {
        return keeper.problem();
    }

    @Override
    public void record(Entry entry, ByteString encoded) {
        book.apply(entry, encoded, around.clock().nowMillis());
    }

    @Override
    public Optional<ByteString> proposal() {
        if (book.key().isEmpty()) {
            return keeper.newKey()
                    .map(key -> Bookkeeping.newBuilder().setKey(key).build().toByteString());
        }
        if (wantedRestoration != null && book.isBlank()) {
            return Optional.of(Bookkeeping.newBuilder()
                    .setRestoration(wantedRestoration)
                    .build()
                    .toByteString());
        }
        return book.pending().isPresent() ? seal() : cut();
    }

    @Override
    public long tokenBase() {
        return book.tokenBase();
    }

    @Override
    public long epochBase() {
        return book.epochBase();
    }

    @Override
    public List<ByteString> snapshot() {
        return book.snapshot();
    }

    @Override
    public void restore(List<ByteString> chunks) {
        whole = false;
        try {
            book.restore(chunks, around.clock().nowMillis());
        } catch (InvalidProtocolBufferException problem) {
            throw new IllegalStateException("the ledger's snapshot cannot be read: " + problem.getMessage(), problem);
        }
    }

    public void receive(int node, ByteString bytes) {
        try {
            receive(node, LedgerMessage.parseFrom(bytes));
        } catch (InvalidProtocolBufferException problem) {
            LOG.warn("pool {}: node {} sent an unreadable ledger message", around.pool(), node, problem);
        }
    }

    private void receive(int node, LedgerMessage message) {
        switch (message.getKindCase()) {
            case HOLDING -> holdings.note(node, message.getHolding().getBuilt());
            case WANT, PIECE -> keeper.receive(node, message);
            case SEAL_BELOW -> urgentBelow = Math.max(urgentBelow, message.getSealBelow());
            case RESTORATION -> wantedRestoration = message.getRestoration();
            case KIND_NOT_SET -> LOG.debug("node {} sent a message of a newer version", node);
        }
    }

    /** From any thread: a view with all that was committed before the call, or none if this replica cannot tell. */
    public CompletableFuture<Optional<LedgerView>> view() {
        var view = new CompletableFuture<Optional<LedgerView>>();
        around.loop().execute(() -> {
            if (log == null || stopped) {
                view.complete(Optional.empty());
            } else {
                log.whenCurrent(current -> view.complete(current ? Optional.of(freeze()) : Optional.empty()));
            }
        });
        return view;
    }

    /** From any thread: asks the coordinator to seal all that the view holds. The request may be lost. */
    public void hurry(LedgerView view) {
        tellAll(LedgerMessage.newBuilder().setSealBelow(view.position()).build());
    }

    /** From any thread: asks the coordinator to carry on the chain of a backup. The request may be lost. */
    public void carryOn(Restoration restoration) {
        tellAll(LedgerMessage.newBuilder().setRestoration(restoration).build());
    }

    /** From any thread, and to this replica too. */
    private void tellAll(LedgerMessage request) {
        around.loop().execute(() -> {
            receive(around.node(), request);
            peers().forEach(peer -> send(peer, request));
        });
    }

    private LedgerView freeze() {
        return new LedgerView(book, around.folder(), keeper::inspect);
    }

    private void tick(ReplicatedLog replicatedLog) {
        if (stopped) {
            return;
        }
        around.loop().schedule(() -> tick(replicatedLog), TICK_MILLIS);
        book.pending()
                .filter(pending -> !keeper.hasStored(pending.cut().getNumber()) && keeper.mayBuild())
                .ifPresent(pending -> keeper.build(book.tailAt(pending), pending.cut()));
        keeper.tick(book.head(), peers());
        keeper.prepare(book.roster());
        if (book.key().isEmpty() && replicatedLog.caughtUp()) {
            var _ = keeper.newKey();
        }
        long head = book.head().number();
        long held = keeper.wholeThrough();
        boolean builtHead = keeper.outcome()
                .filter(built -> built.stored() && built.link().equals(book.head()))
                .isPresent();
        whole = replicatedLog.caughtUp() && (held == head || (held == head - 1 && builtHead));
        if (book.pending().isPresent()) {
            gossip();
        }
    }

    private void gossip() {
        ByteString stored = keeper.outcome()
                .filter(Keeper.Outcome::stored)
                .map(Keeper.Outcome::hash)
                .orElse(ByteString.EMPTY);
        if (holdings.isNews(around.node(), stored)) {
            tellAll(LedgerMessage.newBuilder()
                    .setHolding(Holding.newBuilder().setBuilt(stored))
                    .build());
        }
    }

    private Optional<ByteString> cut() {
        OptionalLong throughStamp =
                around.rule().throughStamp(book.tail(), around.clock().nowMillis(), book.sealedBelow() < urgentBelow);
        if (throughStamp.isEmpty()) {
            return Optional.empty();
        }
        byte[] salt = new byte[Hash.BYTES];
        RANDOM.nextBytes(salt);
        var cut = Cut.newBuilder()
                .setNumber(book.head().number() + 1)
                .setThroughStamp(throughStamp.getAsLong())
                .setSalt(ByteString.copyFrom(salt));
        return Optional.of(Bookkeeping.newBuilder().setCut(cut).build().toByteString());
    }

    private Optional<ByteString> seal() {
        return keeper.outcome()
                .filter(built -> built.link().number() == book.head().number() + 1
                        && holdings.majorityHolds(built.hash(), members()))
                .map(Keeper.Outcome::sealStep);
    }

    private List<Integer> members() {
        return log == null ? List.of() : log.members();
    }

    private List<Integer> peers() {
        return members().stream().filter(node -> node != around.node()).toList();
    }

    private void send(int peer, LedgerMessage message) {
        around.wire().send(peer, message.toByteString());
    }
}
