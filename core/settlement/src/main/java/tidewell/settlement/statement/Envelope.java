package tidewell.settlement.statement;

import static tidewell.settlement.statement.PowerCurve.TICKS_PER_SECOND;
import static tidewell.settlement.statement.PowerCurve.TICK_MILLIS;

import java.util.Arrays;
import java.util.List;

/**
 * How far a pool's true power may lie from its {@link PowerCurve}, by tick. <em>Doubt</em> is power that no record
 * settles, and it adds up. <em>Scatter</em> is the model's error in placing a record's energy in time. It makes no
 * energy, and so bears on the pay only where it could turn the pool's sign.
 *
 * <p>The shares of the scatter are calibrated, not proved: see journal/decisions/bounds.md.
 */
final class Envelope {
    /** Of the root of the summed squares of the units' steps. Their errors mostly cancel. */
    private static final double STEPS_SHARE = 0.15;

    /** Of the sum of what the records have beyond their models. */
    private static final double MISSES_SHARE = 0.5;

    /** Of the change to a neighbouring tick. */
    private static final double SLOPE_SHARE = 0.5;

    /** Half a second, within which an agent need not read its meter. So no record shows how power turned within it. */
    private static final int UNRESOLVED_TICKS = 5;

    /** Counters split each unit's energy where its own sign turns. Under a schedule the pool's turns elsewhere. */
    private static final double SCHEDULED_MARGIN = 2;

    private final PowerCurve power;
    private final PowerCurve scheduled;
    private final float[] belowWatts;
    private final float[] aboveWatts;
    private final float[] scatterWatts;
    private final float[] noiseWatts;
    private final float[] cancelledWatts;
    private final float[] uncountedUpWatts;
    private final float[] uncountedDownWatts;
    private final List<Energy> uncounted;

    /**
     * Each tick is then {@link #set}.
     *
     * @param uncounted the most {@link Uncounted} energy of each quarter-hour
     */
    Envelope(PowerCurve power, PowerCurve scheduled, List<Energy> uncounted) {
        this.uncounted = uncounted;
        uncountedUpWatts = new float[power.ticks()];
        uncountedDownWatts = new float[power.ticks()];
        this.scheduled = scheduled;
        this.power = power;
        belowWatts = new float[power.ticks()];
        aboveWatts = new float[power.ticks()];
        scatterWatts = new float[power.ticks()];
        noiseWatts = new float[power.ticks()];
        cancelledWatts = new float[power.ticks()];
    }

    void set(int tick, double below, double above, double stepsWatts, double missesWatts) {
        belowWatts[tick] = (float) below;
        aboveWatts[tick] = (float) above;
        scatterWatts[tick] = (float) (STEPS_SHARE * stepsWatts + MISSES_SHARE * Math.abs(missesWatts));
    }

    /** Of the units together: their meters' noise, and what their counters may have lost at a turn, which the curve then lacks too. */
    void setMeters(int tick, double noise, double cancelled) {
        noiseWatts[tick] = (float) noise;
        cancelledWatts[tick] = (float) cancelled;
    }

    /** Neither is negative. */
    void setUncounted(int tick, double upWatts, double downWatts) {
        uncountedUpWatts[tick] = (float) upWatts;
        uncountedDownWatts[tick] = (float) downWatts;
    }

    private double scatterWatts(int tick) {
        double watts = power.watts(tick);
        double slopeWatts = Math.max(Math.abs(wattsNear(tick - 1) - watts), Math.abs(wattsNear(tick + 1) - watts));
        return Math.max(noiseWatts[tick], (scatterWatts[tick] + SLOPE_SHARE * slopeWatts) * margin(tick));
    }

    private double margin(int tick) {
        return scheduled.watts(tick) == 0 ? 1 : SCHEDULED_MARGIN;
    }

    Bounds watts(int tick) {
        double watts = power.watts(tick);
        double scatter = scatterWatts(tick);
        return new Bounds(
                watts - belowWatts[tick] - uncountedDownWatts[tick] - scatter,
                watts,
                watts + aboveWatts[tick] + uncountedUpWatts[tick] + scatter);
    }

    /** The curve has a jag at each record's end, which would take it out of a band that power stayed in. This is without them. */
    Bounds smoothWatts(int tick) {
        double sum = 0;
        for (int off = 1 - UNRESOLVED_TICKS; off < UNRESOLVED_TICKS; off++) {
            sum += (UNRESOLVED_TICKS - Math.abs(off)) * (wattsNear(tick + off) - power.watts(tick));
        }
        Bounds watts = watts(tick);
        double jagWatts =
                Math.clamp(sum / (UNRESOLVED_TICKS * UNRESOLVED_TICKS), -scatterWatts[tick], scatterWatts[tick]);
        return new Bounds(watts.low(), watts.best() + jagWatts, watts.high());
    }

    private double wattsNear(int tick) {
        return power.watts(Math.clamp(tick, 0, power.ticks() - 1));
    }

    /** The means over a second. */
    Bounds wattsIn(int second) {
        double low = 0;
        double best = 0;
        double high = 0;
        for (int tick = second * TICKS_PER_SECOND; tick < (second + 1) * TICKS_PER_SECOND; tick++) {
            Bounds watts = watts(tick);
            low += watts.low() / TICKS_PER_SECOND;
            best += watts.best() / TICKS_PER_SECOND;
            high += watts.high() / TICKS_PER_SECOND;
        }
        return new Bounds(low, best, high);
    }

    /** Of some ticks of one quarter-hour, in the direction of the sign, and without one. Uncounted energy may lie in any of them, but not in all. */
    Bounds wattMillis(int quarter, int[] ticks, int sign) {
        Bounds counted = wattMillis(ticks, sign, 0);
        Energy most = uncounted.get(quarter);
        Bounds all = most.grossWattMillis() == 0 ? counted : wattMillis(ticks, sign, 1);
        return new Bounds(
                Math.max(all.low(), counted.low() - (double) most.wattMillis(-sign)),
                counted.best(),
                Math.min(all.high(), counted.high() + (double) most.wattMillis(sign)));
    }

    private Bounds wattMillis(int[] ticks, int sign, double uncountedShare) {
        return Arrays.stream(ticks)
                .mapToObj(tick -> {
                    double below = belowWatts[tick] + uncountedShare * uncountedDownWatts[tick];
                    double above = aboveWatts[tick] + uncountedShare * uncountedUpWatts[tick];
                    return sign > 0 ? oneWay(tick, sign, below, above) : oneWay(tick, sign, above, below);
                })
                .reduce(Bounds.ZERO, Bounds::plus)
                .map(sum -> Math.max(0, sum) * TICK_MILLIS);
    }

    private Bounds oneWay(int tick, int sign, double lessWatts, double moreWatts) {
        double watts = sign * power.watts(tick);
        double scatter = scatterWatts[tick] * margin(tick);
        double acrossZero = Math.max(0, scatter - Math.abs(watts));
        double rounded = BoundedEnergy.ROUNDED_SHARE * Math.max(0, watts);
        Bounds turn = turning(tick);
        return new Bounds(
                Math.max(0, watts - lessWatts) - rounded - Math.max(acrossZero, -turn.low()),
                Math.max(0, watts),
                Math.max(0, watts + moreWatts)
                        + rounded
                        // The whole scatter has the part of it that reaches across zero.
                        + (turn.high() > 0
                                ? Math.max(scatter, acrossZero + Math.max(turn.high(), cancelledWatts[tick]))
                                : acrossZero));
    }

    /**
     * What both directions lose or gain by the shape of a turn. Of all power with the same mean and extremes in the
     * unresolved time around a tick, the flat one has the least of each, and a jump between the extremes the most.
     * Counters may have lost what cancels in that time, which at their worst phase is twice as much as on average.
     */
    private Bounds turning(int tick) {
        double up = 0;
        double down = 0;
        double peakUp = 0;
        double peakDown = 0;
        for (int off = -UNRESOLVED_TICKS / 2; off <= UNRESOLVED_TICKS / 2; off++) {
            double watts = wattsNear(tick + off);
            up += Math.max(0, watts) / UNRESOLVED_TICKS;
            down += Math.max(0, -watts) / UNRESOLVED_TICKS;
            peakUp = Math.max(peakUp, watts);
            peakDown = Math.max(peakDown, -watts);
        }
        double cancelled = Math.min(up, down);
        if (cancelled == 0) {
            return Bounds.ZERO;
        }
        double upOfAJump = peakUp * (up - down + peakDown) / (peakUp + peakDown);
        return new Bounds(-cancelled, 0, Math.max(upOfAJump - up, 2 * cancelled));
    }
}
