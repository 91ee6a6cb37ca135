package tidewell.planner.proof;

import static tidewell.planner.proof.ProofTicks.index;

import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.UnreadTails;

/** The pool's power at each recent tick by its units' energy counters. It has no bounds, and is the estimate in hindsight. */
final class CountedPower {
    private final ProofTicks ticks;

    /** Of the units that have reported since the tick. */
    private final double[] watts = new double[ProofTicks.KEPT];

    CountedPower(ProofTicks ticks) {
        this.ticks = ticks;
    }

    /** It comes before the ticks move on to this time. */
    void clearUpTo(double nowSeconds) {
        long tick = ProofTicks.before(nowSeconds);
        for (long fresh = Math.max(ticks.newest(), tick - ProofTicks.KEPT) + 1; fresh <= tick; fresh++) {
            watts[index(fresh)] = 0;
        }
    }

    /** Adds the time up to the unit's newest report. */
    void add(TrackedUnit unit, double fromWatts, double fromSeconds) {
        double toSeconds = unit.link.reportSeconds();
        double toWatts = unit.countedWatts();
        double fallWattsPerSecond = (fromWatts - unit.watts()) / (toSeconds - fromSeconds);
        for (long tick = ticks.after(fromSeconds), last = ticks.upTo(toSeconds); tick <= last; tick++) {
            watts[index(tick)] += toWatts + fallWattsPerSecond * (toSeconds - tick * ProofTicks.SECONDS);
        }
    }

    /** From the oldest tick on. A unit stays where it last reported, unless it is thought to have tripped. */
    double[] take(UnreadTails tails, int units) {
        double[] onward = new double[ProofTicks.KEPT];
        for (int slot = 0; slot < units; slot++) {
            long tick = ticks.after(tails.get(slot, UnreadTails.REPORT_SECONDS));
            if (tick <= ticks.newest()) {
                double countedWatts = tails.get(slot, UnreadTails.COUNTED_WATTS);
                onward[index(tick)] += countedWatts;
                long ended = Math.max(tick, ticks.after(tails.get(slot, UnreadTails.ENDED_SECONDS)));
                onward[index(ended)] -= ended <= ticks.newest() ? countedWatts : 0;
            }
        }
        double[] column = new double[ProofTicks.KEPT];
        double sum = 0;
        for (int i = 0; i < column.length; i++) {
            sum += onward[index(ticks.oldest() + i)];
            column[i] = watts[index(ticks.oldest() + i)] + sum;
        }
        return column;
    }
}
