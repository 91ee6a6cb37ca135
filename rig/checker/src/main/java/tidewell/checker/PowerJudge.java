package tidewell.checker;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.scenario.Target;

/** Walks one pool's power millisecond by millisecond. Power that is not known is outside every corridor. */
final class PowerJudge {
    private static final long WARM_UP_MILLIS = Rules.WARM_UP_SECONDS * 1000L;
    private static final long NO_LAPSE = -1;
    /** A pool whose last sample is within this share of its sold power has wound down. */
    private static final double AT_REST_SHARE = 0.1;

    private final double soldKw;
    private final long deadlineMillis;
    private final long askedMillis;
    private final List<Target> targets;
    private final double[] scheduledKw;
    private final PowerTrace power;
    private final long firstMicros;
    /** From the first target. One more entry ends the last target's time in force. */
    private final long[] dueMillis;

    private final List<PoolScore.Lapse> lapses = new ArrayList<>();
    private long lapseStartMillis = NO_LAPSE;
    private long allOutsideMillis;
    private double errorKwMillis;
    private double wantedKwMillis;
    private double overshoot;
    private double unaskedKw;
    private long outsideMillis;
    private long longestOutsideMillis;

    /** @param untilMillis when its oldest target leaves it */
    private record Corridor(double lowKw, double highKw, long untilMillis) {
        /** How far power is beyond both this and zero. */
        double beyondKw(double kw) {
            return Math.max(kw - Math.max(highKw, 0), Math.min(lowKw, 0) - kw);
        }
    }

    private record Excursion(double leftSeconds, double furthestKw) {}

    PowerJudge(double soldKw, long deadlineMillis, List<Target> targets, double[] scheduledKw, PowerTrace power) {
        this.scheduledKw = scheduledKw;
        this.soldKw = soldKw;
        this.deadlineMillis = deadlineMillis;
        askedMillis = Math.max(deadlineMillis, Rules.DEADLINE_SECONDS * 1000L) + Rules.LATE_SECONDS * 1000L;
        this.targets = targets;
        this.power = power;
        double firstSeconds = targets.getFirst().atSeconds();
        firstMicros = Rules.micros(firstSeconds);
        dueMillis = new long[targets.size() + 1];
        for (int i = 0; i < targets.size(); i++) {
            dueMillis[i] = (long) Math.rint((targets.get(i).atSeconds() - firstSeconds) * 1000);
        }
        dueMillis[targets.size()] = dueMillis[targets.size() - 1] + Rules.LAST_HOLD_SECONDS * 1000L;
    }

    PoolScore judge() {
        List<PoolScore.Verdict> verdicts = new ArrayList<>();
        for (int i = 0; i < targets.size(); i++) {
            Target target = targets.get(i);
            double bandKw = Rules.bandKw(soldKw, target.kw());
            boolean scored = target.atSeconds() >= targets.getFirst().atSeconds() + Rules.WARM_UP_SECONDS - 1e-6;
            boolean reached = reached(i, bandKw);
            Excursion excursion = followCorridor(i);
            verdicts.add(new PoolScore.Verdict(
                    target,
                    bandKw,
                    scored,
                    reached,
                    excursion.leftSeconds,
                    !reached && beyondFleet(i, bandKw),
                    Math.abs(closestKw(i, 0)) <= bandKw,
                    reached ? excursion.furthestKw : closestKw(i, deadlineMillis)));
        }
        long endMillis = dueMillis[targets.size()];
        noteLapse(endMillis, true);
        return new PoolScore(
                List.copyOf(verdicts),
                errorKwMillis / 1000,
                wantedKwMillis / 1000,
                overshoot,
                unaskedKw / soldKw,
                longestOutsideMillis / 1000.0,
                allOutsideMillis / 1000.0,
                Math.max(0, endMillis - WARM_UP_MILLIS) / 1000.0,
                List.copyOf(lapses),
                strayShare());
    }

    /** Power less the target, when they were closest within this time of its due time. NaN if power is not known. */
    private double closestKw(int target, long withinMillis) {
        PowerTrace.Cursor delivered = power.new Cursor(power.deliveredKw(), micros(dueMillis[target]));
        double closestKw = Double.NaN;
        for (long ms = 0; ms <= withinMillis; ms++) {
            double offKw = delivered.read(micros(dueMillis[target] + ms)) - owedKw(target);
            closestKw = Double.isNaN(closestKw) || Math.abs(offKw) < Math.abs(closestKw) ? offKw : closestKw;
        }
        return closestKw;
    }

    /** The band is the target's alone. */
    private double owedKw(int target) {
        return targets.get(target).kw() + scheduledKw[target];
    }

    private @Nullable Double strayShare() {
        double lastKw = targets.getLast().kw();
        long fromMicros = Rules.micros(targets.getLast().atSeconds()) + deadlineMillis * 1000;
        double strayKw = 0;
        double finalKw = Double.NaN;
        for (int i = 0; i < power.micros().length; i++) {
            if (power.micros()[i] > fromMicros) {
                finalKw = power.deliveredKw()[i] - scheduledKw[targets.size() - 1];
                strayKw = Math.max(strayKw, Math.max(finalKw - Math.max(lastKw, 0), Math.min(lastKw, 0) - finalKw));
            }
        }
        return Math.abs(finalKw) <= AT_REST_SHARE * soldKw ? strayKw / soldKw : null;
    }

    /** Power is continuous, so having been on both sides of the band means having been in it. */
    private boolean reached(int target, double bandKw) {
        double kw = owedKw(target);
        PowerTrace.Cursor delivered = power.new Cursor(power.deliveredKw(), micros(dueMillis[target]));
        boolean highEnough = false;
        boolean lowEnough = false;
        for (long ms = 0; ms <= deadlineMillis && !(highEnough && lowEnough); ms++) {
            double now = delivered.read(micros(dueMillis[target] + ms));
            highEnough |= now >= kw - bandKw;
            lowEnough |= now <= kw + bandKw;
        }
        return highEnough && lowEnough;
    }

    private boolean beyondFleet(int target, double bandKw) {
        double kw = owedKw(target);
        PowerTrace.Cursor limit = power.new Cursor(kw > 0 ? power.upKw() : power.downKw(), micros(dueMillis[target]));
        boolean beyond = true;
        for (long ms = 0; ms <= deadlineMillis && beyond; ms++) {
            beyond = limit.read(micros(dueMillis[target] + ms)) < Math.abs(kw) - bandKw;
        }
        return beyond;
    }

    /** Measures the time in which this target is in force, and says whether power left the corridor. */
    private Excursion followCorridor(int target) {
        Corridor corridor = corridor(target, dueMillis[target], deadlineMillis);
        Corridor asked = corridor(target, dueMillis[target], askedMillis);
        PowerTrace.Cursor delivered = power.new Cursor(power.deliveredKw(), micros(dueMillis[target]));
        double leftSeconds = Double.NaN;
        double furthestKw = 0;
        for (long ms = dueMillis[target]; ms < dueMillis[target + 1]; ms++) {
            corridor = ms < corridor.untilMillis ? corridor : corridor(target, ms, deadlineMillis);
            asked = ms < asked.untilMillis ? asked : corridor(target, ms, askedMillis);
            double kw = delivered.read(micros(ms));
            unaskedKw = Double.isNaN(kw) ? unaskedKw : Math.max(unaskedKw, asked.beyondKw(kw));
            boolean inside = corridor.lowKw <= kw && kw <= corridor.highKw;
            leftSeconds = inside || !Double.isNaN(leftSeconds) ? leftSeconds : micros(ms) / 1e6;
            noteLapse(ms, inside);
            double offKw = inside ? 0 : kw - Math.clamp(kw, corridor.lowKw, corridor.highKw);
            furthestKw = Math.abs(offKw) > Math.abs(furthestKw) ? offKw : furthestKw;
            if (ms >= WARM_UP_MILLIS) {
                measure(Double.isNaN(kw) ? 0 : kw, target, corridor, inside);
            }
        }
        return new Excursion(leftSeconds, furthestKw);
    }

    private void noteLapse(long millis, boolean inside) {
        if (inside && lapseStartMillis != NO_LAPSE) {
            lapses.add(new PoolScore.Lapse(micros(lapseStartMillis), micros(millis)));
            lapseStartMillis = NO_LAPSE;
        } else if (!inside && lapseStartMillis == NO_LAPSE) {
            lapseStartMillis = millis;
        }
    }

    /** Of the newest target, and of each that was replaced less than so long before this time. */
    private Corridor corridor(int newest, long atMillis, long keptMillis) {
        int oldest = newest;
        while (oldest > 0 && dueMillis[oldest] + keptMillis > atMillis) {
            oldest--;
        }
        double lowKw = Double.POSITIVE_INFINITY;
        double highKw = Double.NEGATIVE_INFINITY;
        for (int target = oldest; target <= newest; target++) {
            double bandKw = Rules.bandKw(soldKw, targets.get(target).kw());
            lowKw = Math.min(lowKw, owedKw(target) - bandKw);
            highKw = Math.max(highKw, owedKw(target) + bandKw);
        }
        return new Corridor(lowKw, highKw, dueMillis[oldest + 1] + keptMillis);
    }

    private void measure(double kw, int target, Corridor corridor, boolean inside) {
        double wantedKw = targets.get(target).kw();
        errorKwMillis += Math.abs(kw - owedKw(target));
        wantedKwMillis += Math.abs(wantedKw);
        outsideMillis = inside ? 0 : outsideMillis + 1;
        if (!inside) {
            allOutsideMillis++;
            overshoot = Math.max(overshoot, corridor.beyondKw(kw) / Math.max(Math.abs(wantedKw), soldKw / 10));
            longestOutsideMillis = Math.max(longestOutsideMillis, outsideMillis);
        }
    }

    private long micros(long millisFromFirst) {
        return firstMicros + millisFromFirst * 1000;
    }
}
