package tidewell.planner.survey;

import java.util.BitSet;
import tidewell.planner.estimate.StatedDoubt;
import tidewell.planner.tuning.SteeringTuning;

/**
 * Keeps all load off the units whose stated doubt would cost the pool its proof, for as long as the others are enough. Any
 * load brings their whole doubt, so a smaller share would gain nothing.
 */
final class DoubtfulUnitSparing {
    /** Of the pool's units. More would jolt the pool each time that they came and went. */
    private static final double FEW_SHARE = 0.1;

    private DoubtfulUnitSparing() {}

    /** Comes in each survey, while just the units within reach are steered. */
    static void decide(UnitTable table, double aimWatts) {
        BitSet unprovable = table.with(UnitTable.UNPROVABLE);
        if (unprovable.isEmpty() && table.with(UnitTable.SPARED).isEmpty()) {
            return;
        }
        boolean sparing = unprovable.cardinality() <= FEW_SHARE * table.rows()
                && Math.abs(aimWatts) < SteeringTuning.TRUSTED_LOAD * othersWatts(table, aimWatts > 0);
        var changed = (BitSet) table.with(UnitTable.SPARED).clone();
        if (sparing) {
            changed.xor(unprovable);
        }
        for (int slot = changed.nextSetBit(0); slot >= 0; slot = changed.nextSetBit(slot + 1)) {
            table.reflag(slot, UnitTable.SPARED, ~table.flags(slot) & UnitTable.SPARED);
        }
    }

    /** How far those that have a load all the same may be from their readings. Houses change together, so it adds up in full. */
    static double guessedWatts(UnitTable table, double nowSeconds) {
        BitSet unprovable = table.with(UnitTable.UNPROVABLE);
        double watts = 0;
        for (int slot = unprovable.nextSetBit(0); slot >= 0; slot = unprovable.nextSetBit(slot + 1)) {
            StatedDoubt doubt = table.unit(slot).statedDoubt;
            watts += doubt == null ? 0 : doubt.guessedWatts(nowSeconds);
        }
        return watts;
    }

    private static double othersWatts(UnitTable table, boolean up) {
        return table.totals.watts(up ? Totals.UP : Totals.DOWN)
                - table.among(table.with(UnitTable.STEERED), UnitTable.UNPROVABLE).stream()
                        .mapToDouble(slot -> table.value(slot, up ? UnitTable.UP_WATTS : UnitTable.DOWN_WATTS))
                        .sum();
    }
}
