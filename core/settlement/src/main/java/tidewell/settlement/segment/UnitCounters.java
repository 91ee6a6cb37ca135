package tidewell.settlement.segment;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidewell.protocol.Counted;
import tidewell.protocol.log.Deliveries;

/** The counters that a segment has of one unit: those beside its commands, and then those of its late records. */
public record UnitCounters(List<Row> rows) {
    static final int MOST_ROW_BYTES = Long.BYTES + 7 * Integer.BYTES;

    /** Those of the record with this stamp. */
    public record Row(long stamp, Counted counted) {
        /** As they are proved, after the stamp. The marks come first, and say whether a doubt is the last. */
        public int[] values() {
            int[] all = {
                counted.marks(),
                counted.startClockMillis(),
                counted.upJoules(),
                counted.downJoules(),
                counted.fallUpJoules(),
                counted.fallDownJoules(),
                counted.doubtJoules()
            };
            return counted.statesDoubt() ? all : Arrays.copyOf(all, all.length - 1);
        }
    }

    private interface Taker {
        void take(long stamp, Counted counted);
    }

    public static UnitCounters of(Revisions revisions, Block block, Deliveries late, int slot) {
        var rows = new ArrayList<Row>();
        visit(
                revisions,
                block,
                slot % Block.MAX_UNITS,
                late,
                UnitRecords.of(late, slot),
                (stamp, counted) -> rows.add(new Row(stamp, counted)));
        return new UnitCounters(rows);
    }

    /** Writes a unit's as they are hashed, and says how many they are. */
    static int put(Revisions revisions, Block block, int unit, Deliveries late, UnitRecords records, ByteBuffer out) {
        return visit(revisions, block, unit, late, records, (stamp, counted) -> put(stamp, counted, out));
    }

    private static int visit(
            Revisions revisions, Block block, int unit, Deliveries late, UnitRecords records, Taker taker) {
        int count = 0;
        for (int row = block.starts()[unit]; row < block.starts()[unit + 1]; row++) {
            if (block.counters().marks(row) != 0) {
                taker.take(
                        revisions.stamps()[block.revision()[row]],
                        block.counters().at(row));
                count++;
            }
        }
        for (int i = records.from(); i < records.to(); i++) {
            Counted counted = Counted.of(late, i);
            if (counted.isPresent()) {
                taker.take(late.getStamps(i), counted);
                count++;
            }
        }
        return count;
    }

    /** As they are hashed. */
    ByteBuffer bytes() {
        var bytes = ByteBuffer.allocate(rows.size() * MOST_ROW_BYTES);
        rows.forEach(row -> put(row.stamp(), row.counted(), bytes));
        return bytes.flip();
    }

    private static void put(long stamp, Counted counted, ByteBuffer out) {
        out.putLong(stamp)
                .putInt(counted.marks())
                .putInt(counted.startClockMillis())
                .putInt(counted.upJoules())
                .putInt(counted.downJoules())
                .putInt(counted.fallUpJoules())
                .putInt(counted.fallDownJoules());
        if (counted.statesDoubt()) {
            out.putInt(counted.doubtJoules());
        }
    }
}
