package tidewell.settlement.segment;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidewell.protocol.Counted;
import tidewell.protocol.log.Deliveries;

/** The counters that a segment has of one unit: those beside its commands, and then those of its late records. */
public record UnitCounters(List<Row> rows) {
    private static final int MOST_ROW_BYTES = Long.BYTES + 7 * Integer.BYTES;

    /** Those of the record with this stamp. */
    public record Row(long stamp, Counted counted) {
        /** As they are hashed and proved, after the stamp. The marks come first, and say whether a doubt is the last. */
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

    public static UnitCounters of(Revisions revisions, Block block, Deliveries late, int slot) {
        var rows = new ArrayList<Row>();
        int unit = slot % Block.MAX_UNITS;
        for (int row = block.starts()[unit]; !block.counters().isEmpty() && row < block.starts()[unit + 1]; row++) {
            rows.add(new Row(
                    revisions.stamps()[block.revision()[row]], block.counters().get(row)));
        }
        var records = UnitRecords.of(late, slot);
        for (int i = records.from(); i < records.to(); i++) {
            rows.add(new Row(late.getStamps(i), Counted.of(late, i)));
        }
        rows.removeIf(row -> !row.counted().isPresent());
        return new UnitCounters(rows);
    }

    /** As they are hashed. */
    byte[] bytes() {
        var bytes = ByteBuffer.allocate(rows.size() * MOST_ROW_BYTES);
        for (Row row : rows) {
            bytes.putLong(row.stamp());
            for (int value : row.values()) {
                bytes.putInt(value);
            }
        }
        return Arrays.copyOf(bytes.array(), bytes.position());
    }
}
