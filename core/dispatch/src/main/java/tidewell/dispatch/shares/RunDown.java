package tidewell.dispatch.shares;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidewell.protocol.log.Setpoints;

/** How a shard's setpoints will run out if it sends no more. The coordinator covers for a lost shard by this. */
public final class RunDown {
    public static final int STEP_MILLIS = 250;

    /** More than the longest hold. */
    private static final int STEPS = 64;

    /** The power that a load cancels may outlast it by this many steps. */
    private static final int OUTLASTING_STEPS = 8;

    /** The setpoints that end within each step, in a ring. */
    private final long[] endingWatts = new long[STEPS];

    private int[] wattsBySlot = {};
    private long[] endStepBySlot = {};
    private long step = Long.MIN_VALUE / 2;

    public void commanded(Setpoints setpoints, long nowMillis) {
        advanceTo(nowMillis);
        for (int i = 0; i < setpoints.getSlotsCount(); i++) {
            int slot = setpoints.getSlots(i);
            if (slot >= wattsBySlot.length) {
                wattsBySlot = Arrays.copyOf(wattsBySlot, 2 * slot + 1);
                endStepBySlot = Arrays.copyOf(endStepBySlot, wattsBySlot.length);
            }
            if (endStepBySlot[slot] >= step) {
                endingWatts[index(endStepBySlot[slot])] -= wattsBySlot[slot];
            }
            wattsBySlot[slot] = setpoints.getWatts(i);
            endStepBySlot[slot] = Math.floorDiv(nowMillis + setpoints.getHoldMs(i), STEP_MILLIS);
            endingWatts[index(endStepBySlot[slot])] += wattsBySlot[slot];
        }
    }

    /** What is in force now and at each later step, until nothing is. */
    List<Long> watts(long nowMillis) {
        advanceTo(nowMillis);
        var watts = new ArrayList<Long>();
        long sumWatts = 0;
        for (int ahead = STEPS - 1; ahead >= 0; ahead--) {
            sumWatts += endingWatts[index(step + ahead)];
            if (sumWatts != 0 || !watts.isEmpty()) {
                watts.add(sumWatts);
            }
        }
        return watts.reversed();
    }

    /**
     * The same for power, which outlasts the setpoints of slow units.
     *
     * @param lingeringWatts what would be left at each step, if all setpoints ended at once
     */
    public List<Long> watts(long nowMillis, double[] lingeringWatts, long shareWatts) {
        List<Long> inForce = watts(nowMillis);
        double[] watts = new double[inForce.isEmpty() ? 0 : inForce.size() + lingeringWatts.length];
        // Quick units that cancel slow ones have later ends, and nothing of theirs lingers.
        int sign = Arrays.stream(lingeringWatts).sum() < 0 ? -1 : 1;
        double allWatts = (double) Math.max(
                1,
                Arrays.stream(endingWatts).map(each -> Math.max(0, sign * each)).sum());
        for (int ends = 0; ends < inForce.size(); ends++) {
            watts[ends] += (double) inForce.get(ends);
            double share = (double) Math.max(0, sign * endingWatts[index(step + ends)]) / allWatts;
            for (int after = 0; after < lingeringWatts.length; after++) {
                watts[ends + 1 + after] += share * lingeringWatts[after];
            }
        }
        // The planner has fitted the holds of loads that cancel each other, by more than is known of them here.
        Arrays.setAll(watts, at -> Math.clamp(watts[at], Math.min(0, watts[0]), Math.max(0, watts[0])));
        keepShareWhileCancelling(watts, shareWatts, inForce.size());
        return Arrays.stream(watts).mapToObj(Math::round).toList();
    }

    /** Load against the share cancels power that no setpoint shows. The planner keeps their sum between the share and zero. */
    private void keepShareWhileCancelling(double[] watts, long shareWatts, int steps) {
        int sign = Long.signum(shareWatts);
        long againstWatts = 0;
        for (int ends = steps - 1; ends >= -OUTLASTING_STEPS; ends--) {
            againstWatts += ends < 0 ? 0 : Math.max(0, -sign * endingWatts[index(step + ends)]);
            int at = ends + OUTLASTING_STEPS;
            if (againstWatts > 0 && at < watts.length) {
                watts[at] = sign * Math.max(sign * watts[at], (double) Math.min(sign * shareWatts, againstWatts));
            }
        }
    }

    /** Reads such a list some time after it was made. */
    static double wattsAfter(List<Long> watts, long millis) {
        double steps = Math.max(0, millis) / (double) STEP_MILLIS;
        if (steps >= watts.size()) {
            return 0;
        }
        int before = (int) steps;
        long nextWatts = before + 1 < watts.size() ? watts.get(before + 1) : 0;
        return watts.get(before) + (steps - before) * (nextWatts - watts.get(before));
    }

    private void advanceTo(long nowMillis) {
        long present = Math.floorDiv(nowMillis, STEP_MILLIS);
        for (long past = Math.max(step, present - STEPS); past < present; past++) {
            endingWatts[index(past)] = 0;
        }
        step = Math.max(step, present);
    }

    private static int index(long step) {
        return Math.floorMod(step, STEPS);
    }
}
