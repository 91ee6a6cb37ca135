package tidewell.settlement.segment;

import tidewell.protocol.log.Deliveries;

/** The range of one unit's records in a segment's evidence. */
public record UnitRecords(int from, int to) {
    public static UnitRecords of(Deliveries bySlot, int slot) {
        return new UnitRecords(firstAtOrAbove(bySlot, slot), firstAtOrAbove(bySlot, slot + 1));
    }

    public static int firstAtOrAbove(Deliveries bySlot, int slot) {
        int low = 0;
        int high = bySlot.getSlotsCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (bySlot.getSlots(middle) < slot) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
