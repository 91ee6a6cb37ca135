package tidewell.planner.proof;

import static tidewell.planner.proof.ProofMargins.LEAST_TIMING_TICKS;
import static tidewell.planner.proof.ProofMargins.RESPONSE_ERROR;
import static tidewell.planner.proof.ProofMargins.UNSTATED_METER_ERROR;
import static tidewell.planner.proof.ProofTicks.index;

import java.util.Arrays;
import tidewell.planner.estimate.Delivery;
import tidewell.planner.estimate.Kind;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.UnitResponse;
import tidewell.planner.model.Proof;

/** A proof while it is being added up. Each kept tick has a row, which is one cache line. */
final class ProofSums {
    static final int LEAST = 0;
    static final int MOST = 1;
    static final int NOISE = 2;
    static final int VARIANCE = 3;

    // Where responses stand in between two readings: the errors that they may share, which no number of units averages
    // out.
    private static final int SHAPE_WATTS = 4;
    private static final int SURPRISE_WATTS = 5;
    private static final int MISDATED_WATTS = 6;

    /** The nameplates of the units that were silent. */
    static final int UNHEARD = 7;

    private static final int COLUMNS = 8;

    private final double[] rows = new double[ProofTicks.KEPT * COLUMNS];

    // The truth is between these shares of what the meter in hand shows.
    private double nearShare;
    private double farShare;

    /** A running mean of the least that the meters in hand may have shown of the truth. */
    private double usualGain = 1;

    private static int row(long tick) {
        return index(tick) * COLUMNS;
    }

    double get(long tick, int column) {
        return rows[row(tick) + column];
    }

    void clear() {
        Arrays.fill(rows, 0);
    }

    void clear(long tick) {
        Arrays.fill(rows, row(tick), row(tick) + COLUMNS, 0);
    }

    void bound(long tick, double leastWatts, double mostWatts) {
        rows[row(tick) + LEAST] += leastWatts;
        rows[row(tick) + MOST] += mostWatts;
    }

    void unheard(long tick, double nameplateWatts) {
        rows[row(tick) + UNHEARD] += nameplateWatts;
    }

    void blur(long tick, double noise, double variance) {
        rows[row(tick) + NOISE] += noise;
        rows[row(tick) + VARIANCE] += variance;
    }

    /**
     * Takes a unit's meter in hand. It may be off by its error, or read low if it states none. No battery gives more than it
     * is asked.
     */
    void meter(TrackedUnit unit) {
        boolean stated = unit.meterError() > 0;
        double error = stated ? unit.meterError() : UNSTATED_METER_ERROR;
        nearShare = Math.min(1 - error, 1 / unit.mostMeterGain());
        farShare = stated ? 1 + error : Math.max(1 + error, 1 / leastGain(unit));
    }

    /** A unit under a light load cannot show that its meter reads low. If most others do, it is taken to as well. */
    private double leastGain(TrackedUnit unit) {
        double gain = unit.leastMeterGain();
        if (Math.abs(unit.delivery.watts()) > Delivery.LOADED_SHARE * unit.nameplateWatts) {
            usualGain += ProofMargins.USUAL_GAIN_SMOOTHING * (gain - usualGain);
        }
        return usualGain < ProofMargins.COMMONLY_LOW_GAIN ? Kind.LEAST_METER_GAIN : gain;
    }

    /** The least that is true if the meter in hand shows this. */
    double leastWatts(double watts) {
        return watts * (watts > 0 ? nearShare : farShare);
    }

    double mostWatts(double watts) {
        return watts * (watts > 0 ? farShare : nearShare);
    }

    /** Adds a unit whose meter shows this, or would. */
    void metered(long tick, double watts, double noise, double variance) {
        int row = row(tick);
        rows[row + VARIANCE] += variance;
        rows[row + LEAST] += leastWatts(watts);
        rows[row + MOST] += mostWatts(watts);
        rows[row + NOISE] += noise;
    }

    /**
     * Adds a unit whose response gives a path for so many ticks before its newest reading.
     *
     * @param offWatts how far the path is shifted to meet the reading
     */
    void interpolated(TrackedUnit unit, double fromWatts, double offWatts, long firstTick, double[] path, int count) {
        UnitResponse response = unit.response;
        double meterWatts = unit.meterWatts();
        double lowWatts = Math.min(fromWatts, Math.min(unit.delivery.watts(), meterWatts));
        double highWatts = Math.max(fromWatts, Math.max(unit.delivery.watts(), meterWatts));
        double timingTicks = Math.max(LEAST_TIMING_TICKS, response.timingDoubtSeconds() / ProofTicks.SECONDS);
        double ownWatts = RESPONSE_ERROR * offWatts;
        double ownVariance = ownWatts * ownWatts + response.noiseWatts() * response.noiseWatts();
        double surprise = ProofMargins.SURPRISE_ERROR * unit.delivery.surpriseWatts();
        double misdatedTicks = (ProofMargins.LAG_ERROR / ProofTicks.SECONDS) * unit.meterLagSeconds();
        double beforeWatts = fromWatts;
        for (int i = 0; i < count; i++) {
            double watts = path[i] + offWatts;
            double tickWatts = path[i] - beforeWatts;
            double timingWatts = tickWatts * timingTicks;
            beforeWatts = path[i];
            metered(firstTick + i, watts, 0, timingWatts * timingWatts + ownVariance);
            int row = row(firstTick + i);
            rows[row + SHAPE_WATTS] += ProofMargins.SHAPE_ERROR * (watts - meterWatts);
            rows[row + SURPRISE_WATTS] += surprise;
            rows[row + MISDATED_WATTS] += tickWatts * misdatedTicks;
            // A swing that came and went between two readings may never have happened.
            rows[row + LEAST] -= positivePart(watts - highWatts);
            rows[row + MOST] += positivePart(lowWatts - watts);
        }
    }

    /** Noise decides the sign, so a branch would often be mispredicted. */
    private static double positivePart(double watts) {
        return (watts + Math.abs(watts)) * 0.5;
    }

    double sharedVariance(long tick) {
        double watts =
                Math.hypot(Math.hypot(get(tick, SHAPE_WATTS), get(tick, SURPRISE_WATTS)), get(tick, MISDATED_WATTS));
        return Math.pow(watts / Proof.SURE_DEVIATIONS, 2);
    }
}
