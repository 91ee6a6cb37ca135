package tidewell.planner.survey;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToDoubleFunction;
import tidewell.planner.estimate.LinkEstimate;
import tidewell.planner.estimate.TrackedUnit;

/**
 * The units whose last command this replica learned of too late to see it leave, and that have not reported since. It
 * may never have left, so no plan counts on it.
 */
public final class UnseenOrders {
    private final BitSet slots = new BitSet();
    private int[] watts = {};
    private double[] leftBySeconds = {};
    private float[] holdSeconds = {};

    public void add(int slot, int setpointWatts, double forSeconds, double bySeconds) {
        if (slot >= watts.length) {
            watts = Arrays.copyOf(watts, 2 * slot + 1);
            leftBySeconds = Arrays.copyOf(leftBySeconds, watts.length);
            holdSeconds = Arrays.copyOf(holdSeconds, watts.length);
        }
        slots.set(slot);
        watts[slot] = setpointWatts;
        leftBySeconds[slot] = bySeconds;
        holdSeconds[slot] = (float) forSeconds;
    }

    /** A later command has left. */
    public void replaced(int slot) {
        slots.clear(slot);
    }

    /** Takes its units out of these. */
    public void removeFrom(BitSet others) {
        others.andNot(slots);
    }

    /** The setpoint that a unit has if such a command did leave, or 0. */
    public double watts(TrackedUnit unit, double nowSeconds) {
        int slot = unit.slot;
        return slots.get(slot) && nowSeconds < leftBySeconds[slot] + unit.link.latencySeconds() + holdSeconds[slot]
                ? watts[slot]
                : 0;
    }

    /** What they were told beyond what each is counted with, unless this revision commands it anew. */
    public double beyondWatts(IntToDoubleFunction countedWatts, Commands commands, UnitTable table, double nowSeconds) {
        double beyondWatts = 0;
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            LinkEstimate link = table.unit(slot).link;
            if (link.reportSeconds() > leftBySeconds[slot] + link.fenceSeconds()) {
                slots.clear(slot);
            } else if (!commands.has(slot)) {
                beyondWatts += watts(table.unit(slot), nowSeconds) - countedWatts.applyAsDouble(slot);
            }
        }
        return beyondWatts;
    }
}
