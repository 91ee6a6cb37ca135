package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.common.DraftFile;
import tidewell.protocol.AnswerWait;
import tidewell.protocol.Clock;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.wire.LedgerMessage;
import tidewell.settlement.wire.Piece;
import tidewell.settlement.wire.Want;

/**
 * Fetches the segments that the shelf lacks, and serves those that peers lack. One piece is on its way at a time, so
 * dispatch never queues behind more than that. It runs on the archive's thread.
 */
final class Courier {
    private static final Logger LOG = LoggerFactory.getLogger(Courier.class);
    static final int PIECE_BYTES = 256 << 10;
    /** With four ticks a second, 16 MiB a second for each pool. */
    private static final int BYTES_PER_TICK = 4 << 20;

    private static final long ANSWER_MILLIS = 500;
    private static final int MAX_ASKS = 3;
    private static final long MAX_FILE_BYTES = 1L << 31;

    /** Peers may compress differently, so all pieces of a file come from one. */
    private static final class Transfer {
        final long number;
        final int peer;

        @Nullable
        DraftFile draft;

        long offset;
        long askAgainMillis;
        int asks;

        Transfer(long number, int peer) {
            this.number = number;
            this.peer = peer;
        }
    }

    private final SegmentFolder folder;
    private final Shelf shelf;
    private final Clock clock;
    private final BiConsumer<Integer, LedgerMessage> send;

    private final AnswerWait wait = new AnswerWait(ANSWER_MILLIS);

    private List<Integer> peers = List.of();
    private @Nullable Transfer transfer;
    private long allowanceBytes;
    /** Moves on with each failure, through every pair of a peer and a lacking segment. */
    private int turn;

    Courier(SegmentFolder folder, Shelf shelf, Clock clock, BiConsumer<Integer, LedgerMessage> send) {
        this.folder = folder;
        this.shelf = shelf;
        this.clock = clock;
        this.send = send;
    }

    void tick(List<Integer> currentPeers) throws IOException {
        peers = currentPeers;
        allowanceBytes = BYTES_PER_TICK;
        if (transfer != null && clock.nowMillis() >= transfer.askAgainMillis) {
            // A peer that has not begun to answer may well be down.
            if (transfer.asks >= (transfer.offset == 0 ? 1 : MAX_ASKS)) {
                giveUp();
            } else {
                ask(transfer);
            }
        }
        begin();
    }

    void serve(int peer, Want want) {
        var piece = Piece.newBuilder().setNumber(want.getNumber()).setOffset(want.getOffset());
        try (var file = new RandomAccessFile(folder.file(want.getNumber()).toFile(), "r")) {
            byte[] data = new byte[Math.clamp(file.length() - want.getOffset(), 0, PIECE_BYTES)];
            file.seek(want.getOffset());
            file.readFully(data);
            piece.setFileBytes(file.length()).setData(ByteString.copyFrom(data));
        } catch (IOException lacking) {
            LOG.debug("node {} asked for a segment that cannot be read here", peer, lacking);
        }
        send.accept(peer, LedgerMessage.newBuilder().setPiece(piece).build());
    }

    void take(int peer, Piece piece) throws IOException {
        Transfer current = transfer;
        if (current == null
                || peer != current.peer
                || piece.getNumber() != current.number
                || piece.getOffset() != current.offset) {
            wait.answeredLate();
            return;
        }
        wait.answered(clock.nowMillis());
        if (piece.getData().isEmpty() || piece.getFileBytes() > MAX_FILE_BYTES) {
            giveUp();
            return;
        }
        DraftFile draft = append(current, piece.getData());
        current.offset += piece.getData().size();
        current.asks = 0;
        current.askAgainMillis = clock.nowMillis();
        allowanceBytes -= piece.getData().size();
        if (current.offset >= piece.getFileBytes()) {
            finish(current, draft);
        } else if (allowanceBytes > 0) {
            ask(current);
        }
    }

    private DraftFile append(Transfer current, ByteString data) throws IOException {
        try {
            if (current.draft == null) {
                current.draft = folder.draft("fetching");
            }
            data.writeTo(current.draft.out());
            return current.draft;
        } catch (IOException refused) {
            giveUp();
            throw refused;
        }
    }

    private void finish(Transfer done, DraftFile draft) throws IOException {
        transfer = null;
        try (draft) {
            if (!shelf.accept(done.number, draft)) {
                giveUp();
                return;
            }
        } catch (DamageException damage) {
            LOG.warn("{}: node {} sent a bad copy: {}", folder.path(), done.peer, damage.getMessage());
            giveUp();
            return;
        }
        begin();
    }

    private void begin() throws IOException {
        List<Long> lacking = shelf.trace();
        if (transfer == null && !lacking.isEmpty() && !peers.isEmpty() && allowanceBytes > 0) {
            long number = lacking.get(Math.floorMod(turn / peers.size(), lacking.size()));
            transfer = new Transfer(number, peers.get(Math.floorMod(turn, peers.size())));
            ask(transfer);
        }
    }

    private void ask(Transfer current) {
        current.asks++;
        current.askAgainMillis = wait.asked(clock.nowMillis());
        var want = Want.newBuilder().setNumber(current.number).setOffset(current.offset);
        send.accept(current.peer, LedgerMessage.newBuilder().setWant(want).build());
    }

    /** Ends the transfer that is under way, if one is. */
    void giveUp() throws IOException {
        Transfer given = transfer;
        transfer = null;
        turn++;
        if (given != null && given.draft != null) {
            given.draft.close();
        }
    }
}
