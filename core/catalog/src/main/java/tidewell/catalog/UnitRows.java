package tidewell.catalog;

import tidewell.catalog.wire.UnitRow;
import tidewell.protocol.log.Unit;

/** A retired slot keeps the values that its record was made under, and later changes stand beside them. */
public final class UnitRows {
    private UnitRows() {}

    /** The unit as the desk has last described it. */
    public static Unit latest(UnitRow row) {
        if (row.hasTransfer()) {
            return row.getTransfer().getUnit();
        }
        return row.hasLatest() ? row.getLatest() : row.getUnit();
    }
}
