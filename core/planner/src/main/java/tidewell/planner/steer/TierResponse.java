package tidewell.planner.steer;

import static tidewell.planner.survey.Forecast.STEP_SECONDS;
import static tidewell.planner.tuning.SteeringTuning.SPREAD_SECONDS;

import tidewell.planner.survey.Tier;

/** How a tier's power answers moves that leave at given times. Each is an offset from its present level, in bands. */
final class TierResponse {
    private static final long UNKNOWN = -1;

    /** No move shows before this step. */
    private final int firstStep;

    private final double settling;
    private final double rampPerStep;

    // At each step, the newest move that has begun to arrive, and the share of the units that have it. Moves are
    // further
    // apart than their spread, so the others have the one before.
    private final byte[] newest;
    private final double[] arrived;

    private final double[] unmoved;
    private final int moves;

    // A bit for each step at the ramp limit, in the last response and as the effects have it. They depend on no more.
    private long limited;
    private long effectsLimited = UNKNOWN;

    TierResponse(Tier tier, double[] moveSeconds, double bandWatts, int lastStep) {
        newest = new byte[lastStep + 1];
        arrived = new double[lastStep + 1];
        unmoved = new double[lastStep + 1];
        settling = -Math.expm1(-STEP_SECONDS / tier.tauSeconds());
        rampPerStep = tier.rampWattsPerSecond() * STEP_SECONDS / bandWatts;
        moves = moveSeconds.length;
        double lateSeconds = tier.delaySeconds() + (STEP_SECONDS - SPREAD_SECONDS) / 2;
        int move = 0;
        int unreached = 0;
        double power = (tier.meteredWatts - tier.levelWatts) / bandWatts;
        unmoved[0] = power;
        for (int step = 1; step <= lastStep; step++) {
            double leftBySeconds = step * STEP_SECONDS - lateSeconds;
            while (move + 1 < moves && moveSeconds[move + 1] < leftBySeconds) {
                move++;
            }
            double share = (leftBySeconds - moveSeconds[move]) * (1 / SPREAD_SECONDS);
            unreached = share <= 0 ? step : unreached;
            newest[step] = (byte) move;
            arrived[step] = share < 1 ? share : 1;
            double change = -settling * power;
            power += Math.abs(change) > rampPerStep ? Math.copySign(rampPerStep, change) : change;
            unmoved[step] = power;
        }
        firstStep = unreached + 1;
    }

    /** Adds to the path what these offsets, one for each move and a stride apart, change in the tier's power. */
    void addResponse(double[] offsets, int first, int stride, double[] path) {
        long limitedSteps = 0;
        double power = unmoved[firstStep - 1];
        for (int step = firstStep; step < unmoved.length; step++) {
            int move = newest[step];
            double before = move == 0 ? 0 : offsets[first + (move - 1) * stride];
            double change = settling * (before + arrived[step] * (offsets[first + move * stride] - before) - power);
            if (Math.abs(change) > rampPerStep) {
                change = Math.copySign(rampPerStep, change);
                limitedSteps |= 1L << step;
            }
            power += change;
            path[step] += power - unmoved[step];
        }
        limited = limitedSteps;
    }

    /** How many of the moves have begun to show at a step. */
    int movesShown(int step) {
        return step < firstStep || step >= newest.length ? 0 : newest[step] + 1;
    }

    /** Whether the last response's effects differ from those that were last written. */
    boolean hasNewEffects() {
        return limited != effectsLimited;
    }

    /**
     * Writes how the last response changes with each move's offset, into a row for each step. At the ramp limit, asking
     * for more changes nothing.
     */
    void writeEffects(double[][] rows, int first, int stride) {
        effectsLimited = limited;
        double[] shares = new double[moves];
        for (int step = firstStep; step < newest.length; step++) {
            double[] row = rows[step];
            double rate = (limited >>> step & 1) == 0 ? settling : 0;
            double input = arrived[step];
            double inputBefore = 1 - input;
            for (int move = newest[step]; move >= 0; move--) {
                shares[move] += rate * (input - shares[move]);
                row[first + move * stride] = shares[move];
                input = inputBefore;
                inputBefore = 0;
            }
        }
    }
}
