package tidewell.planner.estimate;

import static tidewell.planner.estimate.Tuning.LEAST_OVERSHOOT;
import static tidewell.planner.estimate.Tuning.OVERSHOOT_PRIOR_READINGS;
import static tidewell.planner.estimate.Tuning.OVERSHOOT_READINGS;
import static tidewell.planner.estimate.Tuning.SAME_STEP_SHARE;
import static tidewell.planner.estimate.Tuning.TELLING_CRESTS;
import static tidewell.planner.estimate.Tuning.TELLING_STEP_DEVIATIONS;

/**
 * How far a kind's inverters swing past a new setpoint, as a share of the step. One unit's few readings mostly miss the
 * peak, so the kind keeps its mean step response, by the age of the step in lags of the unit that made it.
 */
final class Overshoot {
    /** Before this age a unit is still on its way. */
    private static final double FIRST_LAGS = 1;

    private static final double LAGS_PER_BIN = 0.5;
    private static final int BINS = 8;

    /** A reading that is further from the goal than this share of the step shows a fault, or a command that was lost. */
    private static final double MOST_SHARE = 0.75;

    private final double[] beyondShares = new double[BINS];
    private final int[] readings = new int[BINS];
    private double share;
    private int crests;

    /** One unit's newest step. */
    final class Step {
        private int setpointWatts;
        private float stepWatts;
        private double fromSeconds;

        void asked(int watts, double atSeconds) {
            double changeWatts = (double) watts - setpointWatts;
            if (Math.abs(changeWatts) > SAME_STEP_SHARE * Math.abs(stepWatts)) {
                stepWatts = (float) changeWatts;
                fromSeconds = atSeconds;
            }
            setpointWatts = watts;
        }

        void read(double watts, double atSeconds, Response response) {
            double lags = (atSeconds - fromSeconds) / (response.deadSeconds() + response.tauSeconds());
            double bin = (lags - FIRST_LAGS) / LAGS_PER_BIN;
            if (bin >= 0 && bin < BINS && Math.abs(stepWatts) > TELLING_STEP_DEVIATIONS * response.noiseWatts()) {
                learn((int) bin, (watts - response.gain() * setpointWatts) / stepWatts);
            } else if (bin >= BINS) {
                stepWatts = 0;
            }
        }
    }

    private void learn(int bin, double beyondShare) {
        if (Math.abs(beyondShare) < MOST_SHARE) {
            readings[bin] = Math.min(readings[bin] + 1, OVERSHOOT_READINGS);
            beyondShares[bin] += (beyondShare - beyondShares[bin]) / (readings[bin] + OVERSHOOT_PRIOR_READINGS);
            double peak = 0;
            for (double beyond : beyondShares) {
                peak = Math.max(peak, beyond);
            }
            // It sets in gradually, so that a kind near the threshold does not flicker.
            share = Math.clamp(2 * (peak - LEAST_OVERSHOOT), 0, peak);
        }
    }

    /** A unit has just metered clearly more than it was ever lately asked. */
    void crested() {
        crests = Math.min(crests + 1, TELLING_CRESTS);
    }

    /** Crests show this from the first move on, well before the mean response does. */
    boolean isSeen() {
        return crests == TELLING_CRESTS;
    }

    double share() {
        return isSeen() ? share : 0;
    }
}
