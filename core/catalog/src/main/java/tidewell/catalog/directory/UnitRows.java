package tidewell.catalog.directory;

import java.util.Map;
import java.util.TreeMap;
import tidewell.catalog.wire.UnitRow;
import tidewell.common.Labels;
import tidewell.protocol.Makers;
import tidewell.protocol.log.Unit;

/** A retired slot keeps the values that its record was made under, and later changes stand beside them. */
public final class UnitRows {
    private UnitRows() {}

    /** By column. The area is stored in the unit, since its pool needs it. */
    public static Map<String, String> labels(UnitRow row) {
        String area = latest(row).getArea();
        if (area.isEmpty()) {
            return row.getLabelsMap();
        }
        var labels = new TreeMap<>(row.getLabelsMap());
        labels.put(Labels.AREA, area);
        return labels;
    }

    /** The unit as its pool's log is to have it. */
    public static Unit logged(UnitRow row) {
        return row.hasTransfer() || row.hasLatest()
                ? row.getUnit().toBuilder()
                        .setTransfer(row.getTransfer().toByteString())
                        .build()
                : row.getUnit();
    }

    /** The log goes on saying where the unit went, since the new pool's may be slow to have it, or be lost. */
    public static UnitRow.Builder superseded(UnitRow row) {
        return row.toBuilder()
                .setUnit(logged(row).toBuilder().clearMoving().setStanding(Unit.Standing.RETIRED))
                .clearTransfer()
                .setSuperseded(true);
    }

    /** Even a retired slot follows a change of maker, since the device's journal may reach its pool only through the new one. */
    public static UnitRow handedOver(UnitRow row, String maker) {
        return row.toBuilder().setUnit(Makers.handOver(row.getUnit(), maker)).build();
    }

    /** With the one that is under way. */
    public static int moves(UnitRow row) {
        return (row.hasTransfer() ? row.getTransfer().getUnit() : row.getUnit()).getMoves();
    }

    /** The unit as the desk has last described it. */
    public static Unit latest(UnitRow row) {
        if (row.hasTransfer()) {
            return row.getTransfer().getUnit();
        }
        return row.hasLatest() ? row.getLatest() : row.getUnit();
    }
}
