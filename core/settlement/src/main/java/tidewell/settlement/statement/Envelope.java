package tidewell.settlement.statement;

import static tidewell.settlement.statement.PowerCurve.TICKS_PER_SECOND;
import static tidewell.settlement.statement.PowerCurve.TICK_MILLIS;

import java.util.stream.IntStream;

/**
 * How far a pool's true power may lie from its {@link PowerCurve}, by tick. <em>Doubt</em> is power that no record
 * settles, and it adds up. <em>Scatter</em> is the model's error in placing a record's energy in time. It makes no
 * energy, and so bears on the pay only where it could turn the pool's sign.
 *
 * <p>The constants are calibrated, not proved: see journal/decisions/bounds.md.
 */
final class Envelope {
    /** Of the root of the summed squares of the units' steps. Their errors mostly cancel. */
    private static final double STEPS_SHARE = 0.15;

    /** Of the sum of what the records have beyond their models. */
    private static final double MISSES_SHARE = 0.5;

    /** Of the change to a neighbouring tick. */
    private static final double SLOPE_SHARE = 0.5;

    /** The model is smoother than the truth, which pays too little. A slow link is dated early, which pays too much at each turn. */
    private static final double LESS_SHARE = 0.001;

    private static final double MORE_SHARE = 0.003;
    private static final double MORE_SHARE_OF_TURNS = 0.5;

    /** Counters split each unit's energy where its own sign turns. Under a schedule the pool's turns elsewhere. */
    private static final double SCHEDULED_MARGIN = 2;

    private final PowerCurve power;
    private final PowerCurve scheduled;
    private final float[] belowWatts;
    private final float[] aboveWatts;
    private final float[] scatterWatts;

    /** Each tick is then {@link #set}. */
    Envelope(PowerCurve power, PowerCurve scheduled) {
        this.scheduled = scheduled;
        this.power = power;
        belowWatts = new float[power.ticks()];
        aboveWatts = new float[power.ticks()];
        scatterWatts = new float[power.ticks()];
    }

    void set(int tick, double below, double above, double stepsWatts, double missesWatts) {
        belowWatts[tick] = (float) below;
        aboveWatts[tick] = (float) above;
        scatterWatts[tick] = (float) (STEPS_SHARE * stepsWatts + MISSES_SHARE * Math.abs(missesWatts));
    }

    private double scatterWatts(int tick) {
        double watts = power.watts(tick);
        double slopeWatts = Math.max(
                Math.abs(power.watts(Math.max(0, tick - 1)) - watts),
                Math.abs(power.watts(Math.min(power.ticks() - 1, tick + 1)) - watts));
        return (scatterWatts[tick] + SLOPE_SHARE * slopeWatts) * (scheduled.watts(tick) == 0 ? 1 : SCHEDULED_MARGIN);
    }

    Bounds watts(int tick) {
        double watts = power.watts(tick);
        double scatter = scatterWatts(tick);
        return new Bounds(watts - belowWatts[tick] - scatter, watts, watts + aboveWatts[tick] + scatter);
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

    /** In the direction of the sign, and without one. */
    Bounds wattMillis(IntStream ticks, int sign) {
        double low = 0;
        double best = 0;
        double high = 0;
        double turns = 0;
        for (int tick : ticks.toArray()) {
            double watts = sign * power.watts(tick);
            low += Math.max(0, watts - (sign > 0 ? belowWatts : aboveWatts)[tick]);
            best += Math.max(0, watts);
            high += Math.max(0, watts + (sign > 0 ? aboveWatts : belowWatts)[tick]);
            turns += Math.max(0, scatterWatts(tick) - Math.abs(watts));
        }
        return new Bounds(
                        Math.max(0, low - LESS_SHARE * best - turns),
                        best,
                        high + MORE_SHARE * best + MORE_SHARE_OF_TURNS * turns)
                .map(sum -> sum * TICK_MILLIS);
    }
}
