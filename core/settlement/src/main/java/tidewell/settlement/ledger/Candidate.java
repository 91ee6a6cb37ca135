package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.wire.Bookkeeping;

/**
 * The file of a segment that is not sealed yet, and how far it can be trusted.
 *
 * @param sealStep what this replica's own log gives, or null if it has taken the others' word
 */
record Candidate(
        Link link,
        ByteString file,
        ByteString fileHash,
        @Nullable ByteString sealStep,
        Trust trust,
        boolean stored) {
    enum Trust {
        /** Nobody has decoded it. The log is trimmed on the strength of the file, so it must not be stored yet. */
        UNREAD,
        /** It reads back as the log that it was made from. */
        READ_BACK,
        /** It reads back as a second replica's log. */
        CONFIRMED
    }

    static Candidate make(LedgerTail.Built built) throws IOException {
        ByteString file = UnsafeByteOperations.unsafeWrap(SegmentFile.encode(built.link(), built.draft()));
        return of(built.link(), file, sealStep(built), Trust.UNREAD);
    }

    static Candidate makeAndReadBack(LedgerTail.Built built) throws IOException {
        return make(built)
                .readBack(built)
                .orElseThrow(() ->
                        new DamageException(built.link().number(), "does not read back as what it was made from"));
    }

    Optional<Candidate> readBack(LedgerTail.Built built) throws IOException {
        return holds(file, built) ? Optional.of(trusted(Trust.READ_BACK)) : Optional.empty();
    }

    /** Empty unless a peer's file says all that this replica's log does, and nothing else. */
    static Optional<Candidate> confirm(ByteString file, LedgerTail.Built built) throws IOException {
        return holds(file, built)
                ? Optional.of(of(built.link(), file, sealStep(built), Trust.CONFIRMED))
                : Optional.empty();
    }

    /** A peer has confirmed these very bytes. */
    static Candidate accept(ByteString file, long number) throws IOException {
        return of(new SegmentFile(file, number).link(), file, null, Trust.CONFIRMED);
    }

    static ByteString hashOf(ByteString file) {
        return Hash.of(file.toByteArray()).toByteString();
    }

    private Candidate trusted(Trust further) {
        return new Candidate(link, file, fileHash, sealStep, further, stored);
    }

    Candidate asStored() {
        return new Candidate(link, file, fileHash, sealStep, trust, true);
    }

    private static Candidate of(Link link, ByteString file, @Nullable ByteString sealStep, Trust trust) {
        return new Candidate(link, file, hashOf(file), sealStep, trust, false);
    }

    private static boolean holds(ByteString bytes, LedgerTail.Built built) throws IOException {
        try {
            var file = new SegmentFile(bytes, built.link().number());
            return file.link().equals(built.link()) && built.draft().isAllOf(file);
        } catch (DamageException _) {
            return false;
        }
    }

    private static ByteString sealStep(LedgerTail.Built built) {
        return Bookkeeping.newBuilder().setSeal(built.seal()).build().toByteString();
    }
}
