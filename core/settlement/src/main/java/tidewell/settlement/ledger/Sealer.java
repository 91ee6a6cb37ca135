package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.protocol.AnswerWait;
import tidewell.protocol.ReplicatedLog;
import tidewell.settlement.ledger.Candidate.Trust;
import tidewell.settlement.wire.Cut;
import tidewell.settlement.wire.Holding;
import tidewell.settlement.wire.LedgerMessage;
import tidewell.settlement.wire.Piece;
import tidewell.settlement.wire.Want;

/**
 * Gets one cut's segment onto this replica's disk. The coordinator makes the file, one follower confirms it against its own
 * log, and then all store those bytes. A replica that has waited too long for another's part does that part itself.
 * It waits far longer for one that says that it is at work, since to do that twice would only slow both. It runs on the loop.
 */
final class Sealer {
    private static final Logger LOG = LoggerFactory.getLogger(Sealer.class);
    private static final long LEAST_PATIENCE_MILLIS = 750;
    /** About a tenth of what a core makes or confirms. */
    private static final long PATIENCE_BYTES_PER_MILLI = 2_000;

    /** For a peer that is at work, whose disk may hang, and for any while this node is strained and hears late. A backup waits out two. */
    private static final long FURTHER_PATIENCE_MILLIS = 10_000;

    private static final long ANSWER_MILLIS = 250;

    private final PoolLedger.Surroundings around;
    private final ReplicatedLog log;
    private final Keeper keeper;
    private final LedgerTail tail;
    private final Cut cut;
    private final Holdings holdings;
    private final BooleanSupplier givesWay;
    private final long patienceMillis;
    private final AnswerWait answer = new AnswerWait(ANSWER_MILLIS);

    private @Nullable Candidate candidate;
    private @Nullable Download download;
    private long waitsUntilMillis;
    private long waitsAtMostUntilMillis;
    private long askAgainMillis;
    private boolean working;
    private boolean strained;
    private boolean ended;

    Sealer(
            PoolLedger.Surroundings around,
            ReplicatedLog log,
            Keeper keeper,
            LedgerTail tail,
            Cut cut,
            BooleanSupplier givesWay) {
        this.givesWay = givesWay;
        this.around = around;
        this.log = log;
        this.keeper = keeper;
        this.tail = tail;
        this.cut = cut;
        holdings = new Holdings(around.clock());
        patienceMillis = LEAST_PATIENCE_MILLIS + tail.bytes() / PATIENCE_BYTES_PER_MILLI;
        waitAnew();
    }

    boolean isFor(Cut pending) {
        return cut.getNumber() == pending.getNumber() && cut.getSalt().equals(pending.getSalt());
    }

    /** The cut is sealed, or gone with its log. */
    void end() {
        ended = true;
    }

    /** The step that seals the cut, once a majority has stored what this replica's log gives. */
    Optional<ByteString> seal() {
        return Optional.ofNullable(candidate)
                .filter(own -> holdings.majorityHolds(own.link().hash().toByteString(), log.members()))
                .map(Candidate::sealStep);
    }

    void hear(int peer, Holding word) {
        if (word.getSalt().equals(cut.getSalt())) {
            holdings.note(peer, word);
            advance();
        }
    }

    void serve(int peer, Want want) {
        if (candidate != null && candidate.fileHash().equals(want.getCandidate())) {
            send(peer, Download.piece(candidate, want));
        }
    }

    void take(Piece piece) {
        if (download != null && download.take(piece)) {
            askAgainMillis = around.clock().nowMillis();
            answer.answered(askAgainMillis);
            waitAnew();
            advance();
        } else {
            answer.answeredLate();
        }
    }

    void advance() {
        if (ended) {
            return;
        }
        strained = givesWay.getAsBoolean();
        boolean awaitsPiece = candidate == null && download != null && !download.isWhole();
        if (strained || (!awaitsPiece && peers().stream().anyMatch(holdings::isAtWork))) {
            waitsUntilMillis = Math.min(around.clock().nowMillis() + patienceMillis, waitsAtMostUntilMillis);
        }
        if (!working && keeper.mayWork()) {
            boolean waited = around.clock().nowMillis() >= waitsUntilMillis || peers().isEmpty();
            if (candidate == null) {
                obtain(waited);
            } else {
                finish(candidate, waited);
            }
        }
        gossip();
    }

    private void obtain(boolean waited) {
        if (download == null && !waited) {
            holdings.offer().ifPresent(this::begin);
        }
        if (download != null && download.isWhole()) {
            judge(download, waited);
        } else if (waited) {
            work(() -> Candidate.makeAndReadBack(tail.build(cut)));
        } else if (download == null && log.leads()) {
            work(() -> Candidate.make(tail.build(cut)));
        } else if (download != null && around.clock().nowMillis() >= askAgainMillis) {
            askAgainMillis = answer.asked(around.clock().nowMillis());
            send(download.peer, download.want());
        }
    }

    private void begin(Download offered) {
        download = offered;
        askAgainMillis = around.clock().nowMillis();
        waitAnew();
    }

    private void judge(Download whole, boolean waited) {
        ByteString file = whole.bytes();
        if (holdings.confirms(whole.fileHash)) {
            // In one step, or a slow replica would lose it to the seal, and have to fetch and decode it after all.
            work(() -> Candidate.hashOf(file).equals(whole.fileHash)
                    ? keeper.store(Candidate.accept(file, cut.getNumber()))
                    : confirm(file));
        } else if (waited || hasTurnAfter(whole.peer)) {
            work(() -> confirm(file));
        }
    }

    /** The replicas that did not make the file take turns, cut by cut. Strained ones do only if all are. */
    private boolean hasTurnAfter(int maker) {
        // A strained replica is patient, and would wait long for one that is down.
        List<Integer> others = log.members().stream()
                .filter(node -> node != maker && (!strained || node == around.node() || holdings.isHeard(node)))
                .sorted()
                .toList();
        List<Integer> free =
                others.stream().filter(node -> !holdings.givesWay(node)).toList();
        List<Integer> takers = free.isEmpty() ? others : free;
        return !takers.isEmpty() && takers.get(Math.floorMod(cut.getNumber(), takers.size())) == around.node();
    }

    /** On the archive's thread. */
    private Candidate confirm(ByteString file) throws IOException {
        LedgerTail.Built built = tail.build(cut);
        Optional<Candidate> confirmed = Candidate.confirm(file, built);
        if (confirmed.isPresent()) {
            return confirmed.get();
        }
        LOG.warn(
                "pool {}: a peer's segment {} differs from this node's log, so it makes its own",
                around.pool(),
                cut.getNumber());
        return Candidate.makeAndReadBack(built);
    }

    private void finish(Candidate own, boolean waited) {
        if (own.sealStep() == null && log.leads()) {
            work(() -> confirm(own.file()));
        } else if (own.trust() != Trust.UNREAD || holdings.confirms(own.fileHash())) {
            if (!own.stored()) {
                work(() -> keeper.store(own));
            }
        } else if (waited && !own.stored()) {
            work(() -> readBack(own));
        }
    }

    /** On the archive's thread. */
    private Candidate readBack(Candidate own) throws IOException {
        LedgerTail.Built built = tail.build(cut);
        Optional<Candidate> sound = own.readBack(built);
        return sound.isPresent() ? sound.get() : Candidate.makeAndReadBack(built);
    }

    private void work(Callable<Candidate> job) {
        working = true;
        keeper.work(job, done -> {
            working = false;
            candidate = done.orElse(candidate);
            waitAnew();
            advance();
        });
    }

    private void waitAnew() {
        waitsUntilMillis = around.clock().nowMillis() + patienceMillis;
        waitsAtMostUntilMillis = waitsUntilMillis + FURTHER_PATIENCE_MILLIS;
    }

    /** To store a file is no part that another could do. */
    private boolean isAtWork() {
        return candidate == null
                ? (working || (download != null && hasTurnAfter(download.peer)))
                        && (download == null || !holdings.confirms(download.fileHash))
                : working && candidate.trust() == Trust.UNREAD && !holdings.confirms(candidate.fileHash());
    }

    private void gossip() {
        var word = Holding.newBuilder()
                .setSalt(cut.getSalt())
                .setAtWork(isAtWork())
                .setGivesWay(strained);
        if (candidate != null) {
            word.setCandidate(candidate.fileHash()).setConfirmed(candidate.trust() == Trust.CONFIRMED);
            if (candidate.stored()) {
                word.setBuilt(candidate.link().hash().toByteString());
            }
        }
        if (holdings.isNews(around.node(), word.build())) {
            holdings.note(around.node(), word.build());
            peers().forEach(peer ->
                    send(peer, LedgerMessage.newBuilder().setHolding(word).build()));
        }
    }

    private List<Integer> peers() {
        return log.members().stream().filter(node -> node != around.node()).toList();
    }

    private void send(int peer, LedgerMessage message) {
        around.wire().send(peer, message.toByteString());
    }
}
