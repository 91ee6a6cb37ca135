package tidewell.settlement.ledger;

import java.util.List;
import java.util.OptionalLong;

/**
 * When the coordinator ends a segment. Larger segments compress better; smaller ones need less memory, make
 * smaller snapshots, and give an epoch sooner, since a query decodes its whole segment.
 *
 * @param lagMillis how long a command waits for its record before it may be sealed without it
 * @param logBytes the size of the entries that fill a segment, at about 20 bytes a row
 */
public record CutRule(long lagMillis, long maxAgeMillis, long logBytes) {
    public static final CutRule DEFAULT = new CutRule(12_000, 300_000, 5 << 20);

    /** Each unit has a name and a hash in each segment, which about 16 rows pay for. */
    private static final int LOG_BYTES_PER_UNIT = 320;
    /** Bounds the memory for building a segment after sealing has fallen behind. */
    private static final int MAX_OVERSIZE = 4;

    /** False only if {@link #throughStamp}, which reads every entry, would find none due, so many times over. */
    boolean mayBeDue(LedgerBook book, long nowMillis, int times) {
        return book.unsealedBytes() >= times * fullBytes(book.roster().size())
                || book.oldestAgeMillis(nowMillis) >= times * maxAgeMillis;
    }

    /** No cut parts what is filed under one revision, so a backlog of records must wait for a seal or the next revision. */
    boolean isFilledByOneRevision(LedgerBook book) {
        return book.bytesSinceLastRevision() >= fullBytes(book.roster().size());
    }

    private long fullBytes(int units) {
        return Math.max(logBytes, (long) LOG_BYTES_PER_UNIT * units);
    }

    /** The last stamp of the next segment, if one is due. {@code urgent} ends the waiting. */
    OptionalLong throughStamp(LedgerTail tail, long nowMillis, boolean urgent) {
        long fullBytes = fullBytes(tail.roster.size());
        long ripeBytes = 0;
        long throughStamp = tail.head.throughStamp();
        List<Unsealed> entries = tail.entries.stream()
                .filter(entry -> !entry.waitsForARevision())
                .toList();
        for (Unsealed entry : entries) {
            if ((!urgent && nowMillis - entry.seenMillis() < lagMillis) || ripeBytes >= MAX_OVERSIZE * fullBytes) {
                break;
            }
            ripeBytes += entry.bytes().size();
            throughStamp = entry.place().getHorizonStamp();
        }
        boolean due = ripeBytes > 0
                && (urgent
                        || ripeBytes + LedgerMargins.bytesThrough(tail.earlierTerms(), throughStamp) >= fullBytes
                        || nowMillis - entries.getFirst().seenMillis() >= maxAgeMillis);
        return due ? OptionalLong.of(throughStamp) : OptionalLong.empty();
    }
}
