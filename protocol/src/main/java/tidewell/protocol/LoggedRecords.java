package tidewell.protocol;

import com.google.protobuf.ByteString;
import java.util.Optional;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.log.DeliveryColumns;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.EntryColumns;

/** The {@link Deliveries} of an encoded entry, by column. Each call decodes its column anew, and no other. */
public final class LoggedRecords {
    /** The columns of the records' counters. */
    public static final class Counters {
        private final int[] marks;
        private final int[] startClockMillis;
        private final int[] upJoules;
        private final int[] downJoules;
        private final int[] fallUpJoules;
        private final int[] fallDownJoules;
        private final int[] doubtJoules;

        private Counters(DeliveryColumns columns) {
            marks = PackedLists.unsigned(columns.getCounterMarks());
            startClockMillis = PackedLists.fixed(columns.getStartClockMs());
            upJoules = PackedLists.unsigned(columns.getUpJ());
            downJoules = PackedLists.unsigned(columns.getDownJ());
            fallUpJoules = PackedLists.unsigned(columns.getFallUpJ());
            fallDownJoules = PackedLists.unsigned(columns.getFallDownJ());
            doubtJoules = PackedLists.unsigned(columns.getDoubtJ());
        }

        public Counted of(int i) {
            return i < marks.length && marks[i] != 0
                    ? new Counted(
                            marks[i],
                            startClockMillis[i],
                            upJoules[i],
                            downJoules[i],
                            fallUpJoules[i],
                            fallDownJoules[i],
                            i < doubtJoules.length ? doubtJoules[i] : 0)
                    : Counted.NONE;
        }
    }

    private final DeliveryColumns columns;

    private LoggedRecords(DeliveryColumns columns) {
        this.columns = columns;
    }

    /** An entry of another kind has none. */
    public static LoggedRecords in(ByteString entry) {
        return new LoggedRecords(PackedLists.ofEntry(entry).getDeliveries());
    }

    /** If this is an entry of records, that entry with an empty list of them. */
    public static Optional<Entry> headOf(ByteString entry) {
        EntryColumns found = PackedLists.ofEntry(entry);
        return found.hasDeliveries()
                ? Optional.of(Entry.newBuilder()
                        .setToken(found.getToken())
                        .setDeliveries(Deliveries.getDefaultInstance())
                        .build())
                : Optional.empty();
    }

    public int[] slots() {
        return PackedLists.unsigned(columns.getSlots());
    }

    public long[] stamps() {
        return PackedLists.longs(columns.getStamps());
    }

    public int[] deliveredWatts() {
        return PackedLists.signed(columns.getDeliveredW());
    }

    public int[] inForceMillis() {
        return PackedLists.unsigned(columns.getInForceMs());
    }

    /** Each is 0 or 1. */
    public int[] firstSinceBoot() {
        return PackedLists.unsigned(columns.getFirstSinceBoot());
    }

    /** Each is 0 or 1. */
    public int[] followsNewest() {
        return PackedLists.unsigned(columns.getFollowsNewest());
    }

    public int[] counterMarks() {
        return PackedLists.unsigned(columns.getCounterMarks());
    }

    public Counters counters() {
        return new Counters(columns);
    }

    public int[] inheritedSlots() {
        return PackedLists.unsigned(columns.getInheritedSlots());
    }

    public long[] inheritedStamps() {
        return PackedLists.longs(columns.getInheritedStamps());
    }

    public int[] inheritedExtents() {
        return PackedLists.unsigned(columns.getInheritedExtents());
    }

    public String formerMaker() {
        return columns.getFormerMaker();
    }
}
