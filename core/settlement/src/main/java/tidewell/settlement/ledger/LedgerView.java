package tidewell.settlement.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.wire.Restoration;
import tidewell.settlement.wire.SigningKey;

/** A pool's whole record at one point of its log, for one thread to read at leisure. */
public final class LedgerView implements Chain {
    private static final Duration HEAD_WAIT = Duration.ofSeconds(10);
    private static final Duration HEAD_POLL = Duration.ofMillis(10);

    private final LedgerTail tail;
    private final Optional<SigningKey> key;
    private final boolean blank;
    private final boolean lost;
    private final Restoration restoration;
    private final long epochBase;
    private final long position;
    private final long sealedBelow;
    private final SegmentFolder folder;
    private final LinkIndex index;
    private final LongConsumer inspect;

    LedgerView(LedgerBook book, SegmentFolder folder, LongConsumer inspect) {
        this.tail = book.tail();
        this.key = book.key();
        this.blank = book.isBlank();
        this.lost = LostRecord.isOf(book);
        this.restoration = book.restoration();
        this.epochBase = book.epochBase();
        this.position = book.position();
        this.sealedBelow = book.sealedBelow();
        this.folder = folder;
        this.index = new LinkIndex(Shelf.indexFile(folder), tail.head.pool());
        this.inspect = inspect;
    }

    public LedgerTail tail() {
        return tail;
    }

    public Optional<SigningKey> key() {
        return key;
    }

    /** All zero, unless the pool was restored. */
    public Restoration restoration() {
        return restoration;
    }

    public long tokenBase() {
        return tail.tokenBase;
    }

    public long epochBase() {
        return epochBase;
    }

    /** The pool has no record yet, and was not restored. */
    public boolean isBlank() {
        return blank;
    }

    /** See {@link LostRecord}. */
    public boolean isLost() {
        return lost;
    }

    /** All that the earlier view holds is sealed in this one. */
    public boolean hasSealed(LedgerView earlier) {
        return sealedBelow >= earlier.position;
    }

    /** Has the segment checked, and fetched again if need be. */
    public void report(DamageException damage) {
        inspect.accept(damage.number());
    }

    @Override
    public Link head() {
        return tail.head;
    }

    @Override
    public Link link(long number) throws IOException {
        return number == tail.head.number()
                ? tail.head
                : index.get(number).orElseThrow(() -> new DamageException(number, "is not on this node yet"));
    }

    /** A majority seals a segment, so the newest may still be in the making on this replica, or on its way here. */
    @Override
    public SegmentFile file(long number) throws IOException {
        Path file = folder.file(number);
        if (number == tail.head.number() && !Files.exists(file)) {
            inspect.accept(number);
            for (long polls = HEAD_WAIT.dividedBy(HEAD_POLL); polls > 0 && !Files.exists(file); polls--) {
                LockSupport.parkNanos(HEAD_POLL.toNanos());
            }
        }
        return folder.open(number);
    }

    public SegmentFolder folder() {
        return folder;
    }

    long position() {
        return position;
    }
}
