package tidewell.settlement.segment;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import tidewell.protocol.Counted;
import tidewell.protocol.log.Deliveries;

/** The counters that a segment has of one unit: those beside its commands, and then those of its late records. */
public record UnitCounters(List<Row> rows) {
    private static final int ROW_BYTES = Long.BYTES + 6 * Integer.BYTES;

    /** Those of the record with this stamp. */
    public record Row(long stamp, Counted counted) {}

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
        var bytes = ByteBuffer.allocate(rows.size() * ROW_BYTES);
        for (Row row : rows) {
            bytes.putLong(row.stamp())
                    .putInt(row.counted().marks())
                    .putInt(row.counted().startClockMillis())
                    .putInt(row.counted().upJoules())
                    .putInt(row.counted().downJoules())
                    .putInt(row.counted().fallUpJoules())
                    .putInt(row.counted().fallDownJoules());
        }
        return bytes.array();
    }
}
