package tidewell.settlement.ledger;

import java.util.List;
import java.util.OptionalLong;

/**
 * When the coordinator ends a segment. Larger segments compress better; smaller ones need less memory, make
 * smaller snapshots, and give an epoch sooner, since a query decodes its whole segment. Each log has marks in time
 * of its own, at which its segments end unless they fill up first, so that a node's logs are not all sealed at once.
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

    /** 2^32 over the golden ratio, which sets names that differ in a digit evenly apart. */
    private static final int SCATTER = 0x9E3779B9;

    /** False only if {@link #throughStamp}, which reads every entry, would find none due. */
    boolean mayBeDue(LedgerBook book, long nowMillis) {
        long fullBytes = fullBytes(book.roster().size());
        return (book.unsealedBytes() >= fullBytes && book.bytesSeenBy(nowMillis - lagMillis) >= fullBytes)
                || isOld(book.head().pool(), nowMillis - book.oldestAgeMillis(nowMillis), nowMillis);
    }

    /** It may wait no longer, however strained its node is. */
    boolean isOverdue(LedgerBook book, long nowMillis) {
        return book.unsealedBytes() / MAX_OVERSIZE >= fullBytes(book.roster().size())
                || book.oldestAgeMillis(nowMillis) / MAX_OVERSIZE >= maxAgeMillis;
    }

    /** This log's own part of a span of time. */
    static long shareOf(String log, long spanMillis) {
        return (long) (Integer.toUnsignedLong(log.hashCode() * SCATTER) / 0x1p32 * (double) spanMillis);
    }

    /** What was logged by a mark is cut {@link #lagMillis} later. */
    long millisUntilMark(String log, long fromMillis) {
        return periodMillis() - Math.floorMod(fromMillis - shareOf(log, periodMillis()), periodMillis());
    }

    private long periodMillis() {
        return Math.max(1, maxAgeMillis - lagMillis);
    }

    /** A segment that began just before a mark ends midway to the next, so that none is tiny and none too old. */
    private boolean isOld(String log, long begunMillis, long nowMillis) {
        long untilMark = millisUntilMark(log, begunMillis);
        long lengthMillis = untilMark < periodMillis() / 3 ? untilMark + periodMillis() / 2 : untilMark;
        return nowMillis - begunMillis - lagMillis >= lengthMillis;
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
                        || isOld(tail.head.pool(), entries.getFirst().seenMillis(), nowMillis));
        return due ? OptionalLong.of(throughStamp) : OptionalLong.empty();
    }
}
