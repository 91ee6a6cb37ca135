package tidewell.planner.proof;

import static tidewell.planner.proof.Ticks.index;

import tidewell.planner.estimate.Tails;
import tidewell.planner.estimate.TrackedUnit;

/** The pool's power at each recent tick by its units' energy counters. It has no bounds, and is the estimate in hindsight. */
final class CountedPower {
    private final Ticks ticks;

    /** Of the units that have reported since the tick. */
    private final double[] watts = new double[Ticks.KEPT];

    CountedPower(Ticks ticks) {
        this.ticks = ticks;
    }

    /** It comes before the ticks move on to this time. */
    void clearUpTo(double nowSeconds) {
        long tick = Ticks.before(nowSeconds);
        for (long fresh = Math.max(ticks.newest(), tick - Ticks.KEPT) + 1; fresh <= tick; fresh++) {
            watts[index(fresh)] = 0;
        }
    }

    /** Adds the time up to the unit's newest report. */
    void add(TrackedUnit unit, double fromWatts, double fromSeconds) {
        double toSeconds = unit.link.reportSeconds();
        double toWatts = unit.countedWatts();
        double fallWattsPerSecond = (fromWatts - unit.watts()) / (toSeconds - fromSeconds);
        for (long tick = ticks.after(fromSeconds), last = ticks.upTo(toSeconds); tick <= last; tick++) {
            watts[index(tick)] += toWatts + fallWattsPerSecond * (toSeconds - tick * Ticks.SECONDS);
        }
    }

    /** From the oldest tick on. A unit stays where it last reported, unless it is thought to have tripped. */
    double[] take(Tails tails, int units) {
        double[] onward = new double[Ticks.KEPT];
        for (int slot = 0; slot < units; slot++) {
            long tick = ticks.after(tails.get(slot, Tails.REPORT_SECONDS));
            if (tick <= ticks.newest()) {
                double countedWatts = tails.get(slot, Tails.COUNTED_WATTS);
                onward[index(tick)] += countedWatts;
                long ended = Math.max(tick, ticks.after(tails.get(slot, Tails.ENDED_SECONDS)));
                onward[index(ended)] -= ended <= ticks.newest() ? countedWatts : 0;
            }
        }
        double[] column = new double[Ticks.KEPT];
        double sum = 0;
        for (int i = 0; i < column.length; i++) {
            sum += onward[index(ticks.oldest() + i)];
            column[i] = watts[index(ticks.oldest() + i)] + sum;
        }
        return column;
    }
}
