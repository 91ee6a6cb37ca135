package tidewell.planner.control;

import java.util.BitSet;
import tidewell.planner.estimate.TrackedUnit;

/**
 * Keeps all load off the units whose stated doubt would cost the pool its proof, for as long as the others are enough. Any
 * load brings their whole doubt, so a smaller share would gain nothing.
 */
final class Sparing {
    /** Of the pool's units. More would jolt the pool each time that they came and went. */
    private static final double FEW_SHARE = 0.1;

    private final BitSet unprovable = new BitSet();
    private int count;
    private boolean sparing;

    void note(TrackedUnit unit) {
        boolean doubted = unit.statedDoubt != null && unit.statedDoubt.isLargeUnderLoad();
        if (doubted != unprovable.get(unit.slot)) {
            unprovable.set(unit.slot, doubted);
            count += doubted ? 1 : -1;
        }
    }

    /** Comes at the start of each survey. */
    void decide(UnitTable table, double aimWatts, double listenedSeconds) {
        sparing = count > 0
                && count <= FEW_SHARE * table.rows()
                && Math.abs(aimWatts)
                        < Tuning.TRUSTED_LOAD * othersWatts(table, aimWatts > 0 ? 1 : -1, listenedSeconds);
    }

    private double othersWatts(UnitTable table, int sign, double listenedSeconds) {
        var leeway = new Leeway(table);
        double watts = 0;
        for (int slot = 0; slot < table.rows(); slot++) {
            if (!unprovable.get(slot) && table.isAnswering(slot, listenedSeconds) && !table.is(slot, UnitTable.DEAF)) {
                watts += leeway.usableWatts(slot, sign);
            }
        }
        return watts;
    }

    boolean spares(int slot) {
        return sparing && unprovable.get(slot);
    }
}
