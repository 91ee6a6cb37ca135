package tidewell.planner.survey;

import java.util.Arrays;
import java.util.BitSet;
import tidewell.protocol.Commanding;
import tidewell.protocol.log.Setpoints;

/** Gathers one revision's commands, which come in any order and leave by rising slot. */
public final class Commands {
    private static final int SHORTEST_HOLD_MILLIS = 50;

    private final BitSet slots = new BitSet();
    private int[] watts = {};
    private int[] holdMillis = {};

    public void add(int slot, int setpointWatts, double holdSeconds) {
        if (slot >= watts.length) {
            watts = Arrays.copyOf(watts, 2 * slot + 1);
            holdMillis = Arrays.copyOf(holdMillis, watts.length);
        }
        slots.set(slot);
        watts[slot] = setpointWatts;
        // Whole hundredths of a second are as good, and take less room in the record.
        holdMillis[slot] =
                Math.clamp(10 * Math.round(holdSeconds * 100), SHORTEST_HOLD_MILLIS, Commanding.LONGEST_HOLD_MILLIS);
    }

    public double wattsOr(int slot, double uncommandedWatts) {
        return slots.get(slot) ? watts[slot] : uncommandedWatts;
    }

    public boolean has(int slot) {
        return slots.get(slot);
    }

    public double holdSeconds(int slot) {
        return holdMillis[slot] / 1e3;
    }

    /** The first slot from this one on that has a command, or -1. */
    public int next(int slot) {
        return slots.nextSetBit(slot);
    }

    public void clear() {
        slots.clear();
    }

    /** Returns the commands, and starts afresh. */
    public Setpoints take(int fenceMillis, UnitTable table, int shardsInPool) {
        long poolUnits = (long) table.rows() * shardsInPool;
        Setpoints.Builder setpoints = Setpoints.newBuilder().setFenceMs(fenceMillis);
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            setpoints.addSlots(slot).addWatts(watts[slot]).addHoldMs(holdMillis[slot]);
            if (table.renewals.areRare()) {
                setpoints.addPaceMs(ReportPace.IDLE_MILLIS);
            } else if (table.rows() >= ReportPace.FEWEST_UNITS) {
                setpoints.addPaceMs(ReportPace.millis(
                        slot,
                        table.value(slot, UnitTable.NAMEPLATE_WATTS),
                        table.isAmongFewDirect(slot),
                        watts[slot],
                        poolUnits));
            }
        }
        slots.clear();
        return setpoints.build();
    }
}
