package tidewell.planner.model;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The setpoints that may be in force on a log's slots, at one moment. A load stays with the log that sent it until it has ended,
 * so nothing here depends on a unit's standing. Each of the log's planners adds what it knows, and the furthest holds. See
 * journal/decisions/load-in-force.md.
 */
public final class InForce {
    private final float[] upWatts;
    private final float[] downWatts;
    private final long[] endMillis;
    private final BitSet loaded = new BitSet();
    private final BitSet unseen = new BitSet();
    private final BitSet unfenced = new BitSet();

    public InForce(int slots) {
        upWatts = new float[slots];
        downWatts = new float[slots];
        endMillis = new long[slots];
        Arrays.fill(endMillis, Long.MIN_VALUE);
    }

    /**
     * @param up the furthest setpoint for discharge, or 0
     * @param down the furthest for charge, as a positive number
     * @param untilMillis on the caller's clock, when its power has surely fallen if it is sent nothing more
     * @param isUnseen no command can be seen to end it
     * @param isUnfenced its inverter has no timer
     */
    public void add(int slot, double up, double down, long untilMillis, boolean isUnseen, boolean isUnfenced) {
        if (up + down > 0) {
            upWatts[slot] = Math.max(upWatts[slot], (float) up);
            downWatts[slot] = Math.max(downWatts[slot], (float) down);
            endMillis[slot] = Math.max(endMillis[slot], untilMillis);
            loaded.set(slot);
            unseen.set(slot, isUnseen || unseen.get(slot));
        }
        unfenced.set(slot, isUnfenced || unfenced.get(slot));
    }

    /** Those that may have a load. The set is the caller's own. */
    public BitSet slots() {
        return (BitSet) loaded.clone();
    }

    /** The furthest setpoint in the direction of the sign. It is never negative. */
    public double watts(int slot, int sign) {
        return sign > 0 ? upWatts[slot] : downWatts[slot];
    }

    public long endMillis(int slot) {
        return endMillis[slot];
    }

    public boolean isUnseen(int slot) {
        return unseen.get(slot);
    }

    public boolean isUnfenced(int slot) {
        return unfenced.get(slot);
    }
}
