package tidewell.planner.estimate;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * A moment at which many units lost power. Faults strike makers, or units at random, whatever their meters. So the units
 * that have shown how they fared are a sample of those whose reports or meters are seconds behind.
 *
 * @param units how many prompt reports showed it
 * @param sign the direction of the power that was lost
 * @param keptShare what a unit that was struck still delivers, of its nameplate
 * @param stated whether reports say so by their limits. Otherwise only a meter can tell.
 */
record LossIncident(double onsetSeconds, int units, int sign, double keptShare, boolean stated) {
    /** By then the slowest reports and meters have shown it. */
    private static final double LASTS_SECONDS = 12;

    /** By then the prompt units have shown it. */
    private static final double FRESH_SECONDS = 2.5;

    /** The first reports of one incident are this far apart at most. */
    private static final double SAME_SECONDS = 0.75;

    /** A unit shows that it was spared only by delivering this share of nameplate more than the struck ones do. */
    private static final double TELLING_SHARE = 0.05;

    /** A maker has a fault of its own if the others' rate of failure leaves its own less likely than this. */
    private static final double BY_CHANCE = 0.01;

    /** A maker with this share of its sample struck is taken to be struck whole. */
    private static final double WHOLE_SHARE = 0.65;

    /**
     * With so many struck, that needs no comparison if the other makers show fewer units than this. If they show more and
     * fare no better, the spared are more likely hidden, as by a reversal, than every maker struck.
     */
    private static final int MANY_UNITS = 9;

    /** The units of one maker, or of many. */
    private static final class Sample {
        int struck;
        int seen;

        void add(Sample other) {
            struck += other.struck;
            seen += other.seen;
        }

        /** Less a deviation, so that a few units' own troubles count for little. */
        double share() {
            return seen == 0 ? 0 : (struck - Math.sqrt(struck * (1 - struck / (seen + 1.0)))) / seen;
        }

        /** By Chernoff's bound. */
        boolean standsOutFrom(Sample whole) {
            double rate = (whole.struck - struck + 1.0) / (whole.seen - seen + 2);
            double own = struck / (double) Math.max(1, seen);
            double spared = own < 1 ? (seen - struck) * Math.log((1 - own) / (1 - rate)) : 0;
            return own > rate && struck * Math.log(own / rate) + spared > -Math.log(BY_CHANCE);
        }
    }

    boolean isFresh(double nowSeconds) {
        return nowSeconds < onsetSeconds + FRESH_SECONDS;
    }

    boolean isOver(double nowSeconds) {
        return nowSeconds > onsetSeconds + LASTS_SECONDS;
    }

    /** It is the same one with more reports, or a new one that is not dwarfed by the old. */
    boolean replaces(LossIncident known) {
        return Math.abs(onsetSeconds - known.onsetSeconds) < SAME_SECONDS
                ? units >= known.units
                : known.isOver(onsetSeconds) || 2 * units >= known.units;
    }

    /**
     * Gives a ceiling to the units of each maker that was struck whole, so that their orders are withdrawn and none is
     * called on as a substitute. Of any other loss it is not known whose orders to withdraw, until each unit shows it.
     *
     * @param capped is told the slot of each such unit
     */
    void judge(List<TrackedUnit> all, int makers, double nowSeconds, IntConsumer capped) {
        var samples = new Sample[makers];
        Arrays.setAll(samples, _ -> new Sample());
        for (TrackedUnit unit : all) {
            if (unit.canBePrompt() && unit.isAnswering(nowSeconds)) {
                add(unit, samples[unit.maker.number], nowSeconds);
            }
        }
        var whole = new Sample();
        Arrays.stream(samples).forEach(whole::add);
        var struckWhole = new BitSet();
        for (int maker = 0; maker < makers; maker++) {
            Sample sample = samples[maker];
            boolean standsOut = sample.standsOutFrom(whole);
            boolean alone = sample.struck >= MANY_UNITS && whole.seen - sample.seen < MANY_UNITS;
            struckWhole.set(maker, sample.share() > WHOLE_SHARE && (standsOut || alone));
        }
        for (int slot = 0; slot < all.size() && !struckWhole.isEmpty(); slot++) {
            TrackedUnit unit = all.get(slot);
            if (struckWhole.get(unit.maker.number) && isInDoubt(unit, nowSeconds)) {
                unit.presumeCeiling(sign, unit.keptWatts(sign, keptShare), onsetSeconds);
                capped.accept(slot);
            }
        }
    }

    private void add(TrackedUnit unit, Sample sample, double nowSeconds) {
        boolean struck = unit.lostSeconds >= onsetSeconds - LinkEstimate.REPORT_PERIOD_SECONDS / 2;
        if (struck || wasSpared(unit) || isTurned(unit, nowSeconds)) {
            sample.seen++;
            sample.struck += struck ? 1 : 0;
        }
    }

    private boolean wasSpared(TrackedUnit unit) {
        double tellingWatts = TELLING_SHARE * unit.nameplateWatts;
        return sign * unit.watts() > tellingWatts
                && sign * unit.watts() - unit.keptWatts(sign, keptShare) > tellingWatts
                && shareBefore(unit) == 0;
    }

    /** A unit that is steered the other way cannot show that it was spared, and leaving it out would leave the struck. */
    private boolean isTurned(TrackedUnit unit, double nowSeconds) {
        return Math.min(sign * unit.commands.newestWatts(nowSeconds), sign * unit.watts())
                < -TELLING_SHARE * unit.nameplateWatts;
    }

    /** It has no such ceiling yet, and has not delivered more since. One with a newer reading is capped only at first. */
    private boolean isInDoubt(TrackedUnit unit, double nowSeconds) {
        double tellingWatts = unit.keptWatts(sign, keptShare) + TELLING_SHARE * unit.nameplateWatts;
        return !unit.hasStopped()
                && unit.meter.shownWatts(sign) > tellingWatts
                && (shareBefore(unit) > 0 || (sign * unit.delivery.watts() < tellingWatts && isFresh(nowSeconds)));
    }

    /** How much of the time that the unit's newest reading describes lies before the onset. */
    private double shareBefore(TrackedUnit unit) {
        double spanSeconds = unit.register.spanSeconds();
        return Math.clamp((onsetSeconds - unit.delivery.seconds() + spanSeconds) / Math.max(spanSeconds, 1e-3), 0, 1);
    }
}
