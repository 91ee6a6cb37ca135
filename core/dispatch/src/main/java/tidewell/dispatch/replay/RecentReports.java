package tidewell.dispatch.replay;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.replay.ReportRing.Cursor;
import tidewell.protocol.ReportRow;

/** All reports of the last seconds, and each unit's last few even if they are older. So each has an unbroken run of its newest. */
final class RecentReports {
    /** These prove the targets that are still open, and show what has happened since the checkpoint. */
    static final int WHOLE_MILLIS = 8_000;

    /** A tenth of a second's reading. A successor in a large log does without the rest, and proves fewer of those targets. */
    static final int MOST_WHOLE = 65_536;

    /** The first only dates the unit and anchors its power. */
    static final int LAST_FEW = 3;

    /** Over twice any unit's period. */
    static final int KEPT_MILLIS = 25_000;

    /** Twice what the quickest units need. Only backlogs of records take more, and then the oldest reports give way. */
    private static final int MOST_BYTES_OF_A_UNIT = 4 << 10;

    private static final int LEAST_ROOM_BYTES = 64 << 10;

    /** Each time the serials must come into the cache again, which would cost more than all else if it were each tick. */
    private static final int DROPPED_EVERY_MILLIS = 500;

    private ReportRing newer = new ReportRing();
    private ReportRing older = new ReportRing();
    private Cursor uncounted = newer.fromOldest();
    private byte[] newestSerials = {};
    private long added;
    private long dropMillis = Long.MIN_VALUE;

    void grow(int slots) {
        newestSerials = Arrays.copyOf(newestSerials, Math.max(slots, newestSerials.length));
    }

    int slots() {
        return newestSerials.length;
    }

    int count() {
        return older.count() + newer.count();
    }

    /** Reports are numbered from 0, as they are added. */
    long nextNumber() {
        return added;
    }

    void add(ReportRow report, long heardMillis) {
        newer.add(report, added++, heardMillis);
    }

    /** It leaves as much room again for what comes while they are read. */
    boolean isOverfull() {
        return newer.heldBytes() > 2 * roomBytes();
    }

    private long roomBytes() {
        return LEAST_ROOM_BYTES + (long) slots() * MOST_BYTES_OF_A_UNIT;
    }

    /** It voids every {@link Reader}. */
    void dropOld(long nowMillis) {
        if (nowMillis >= dropMillis || isOverfull()) {
            dropAtOnce(nowMillis);
        }
    }

    private void dropAtOnce(long nowMillis) {
        dropMillis = nowMillis + DROPPED_EVERY_MILLIS;
        for (; uncounted.hasReport(); uncounted.advance()) {
            uncounted.setSerial(++newestSerials[uncounted.slot()]);
        }
        while (!newer.isEmpty()
                && (newer.oldest().heardMillis() < nowMillis - WHOLE_MILLIS || newer.heldBytes() > roomBytes())) {
            thinOldest(LAST_FEW);
        }
        while (!older.isEmpty()
                && (older.oldest().heardMillis() < nowMillis - KEPT_MILLIS || older.heldBytes() > roomBytes())) {
            older.removeOldest();
        }
    }

    private void thinOldest(int ofEachUnit) {
        if (isAmongLast(ofEachUnit, newer.oldest())) {
            older.add(newer.oldest());
        }
        newer.removeOldest();
    }

    private boolean isAmongLast(int ofEachUnit, Cursor report) {
        return Byte.toUnsignedInt((byte) (newestSerials[report.slot()] - report.serial())) < ofEachUnit;
    }

    /** A copy for a {@link PracticeTakeover}, with only the newer reports of the first slots. */
    RecentReports ofFirst(int slots) {
        var part = new RecentReports();
        part.grow(slots);
        part.added = added;
        for (Cursor report = newer.fromOldest(); report.hasReport(); report.advance()) {
            if (report.slot() < slots) {
                part.newer.add(report);
            }
        }
        return part;
    }

    void clear() {
        newer = new ReportRing();
        uncounted = newer.fromOldest();
        older = new ReportRing();
    }

    /** Reads them in the order of their coming, and then those that are added meanwhile. */
    final class Reader {
        private final Cursor first = older.fromOldest();
        private final Cursor second = newer.fromOldest();

        /** It stays the next until it is advanced. */
        @Nullable
        Cursor next() {
            return first.hasReport() ? first : second.hasReport() ? second : null;
        }
    }

    /** Leaves only those that a successor is to read. */
    void cut(long nowMillis) {
        cut(nowMillis, MOST_WHOLE, LAST_FEW);
    }

    /** The same for a successor that is short of time. */
    void cutToLast(int ofEachUnit, long nowMillis) {
        cut(nowMillis, 0, ofEachUnit);
    }

    private void cut(long nowMillis, int mostWhole, int ofEachUnit) {
        dropAtOnce(nowMillis);
        dropOvertaken(ofEachUnit);
        while (!newer.isEmpty() && newer.oldest().number() < added - mostWhole) {
            thinOldest(ofEachUnit);
        }
    }

    /** An old one that has been overtaken since it was kept may have a gap behind it. */
    private void dropOvertaken(int ofEachUnit) {
        ReportRing all = older;
        older = new ReportRing();
        for (Cursor report = all.fromOldest(); report.hasReport(); report.advance()) {
            if (isAmongLast(ofEachUnit, report)) {
                older.add(report);
            }
        }
    }
}
