package tidewell.agent;

/** Learns how far an energy counter is behind the power readings: by the delay that best explains its steps. */
final class CounterLag {
    static final int LONGEST_SECONDS = 10;

    private static final int TICK_MILLIS = 250;
    private static final int LAGS = LONGEST_SECONDS * 1_000 / TICK_MILLIS + 1;
    private static final double MEMORY = 0.99;

    /** The readings' running total at each of the last ticks, as a ring. */
    private final double[] totals = new double[LAGS];
    /** By lag: the total that long before the counter's last step, and how badly it has explained the steps. */
    private final double[] atLastStep = new double[LAGS];

    private final double[] misses = new double[LAGS];
    private long tick;
    private double totalJoules;

    /** It begins with what the readings have shown since the counter's last step. */
    CounterLag(double joules, long sinceMillis, long nowMillis) {
        tick = Math.floorDiv(sinceMillis, TICK_MILLIS);
        read(joules, nowMillis);
    }

    /** What the readings have shown since the last call. */
    void read(double joules, long nowMillis) {
        totalJoules += joules;
        long nowTick = Math.floorDiv(nowMillis, TICK_MILLIS);
        for (long next = Math.max(tick + 1, nowTick - LAGS + 1); next <= nowTick; next++) {
            totals[Math.floorMod(next, LAGS)] =
                    totalJoules - joules * (double) (nowTick - next) / (double) (nowTick - tick);
        }
        tick = nowTick;
    }

    /** Takes a step of the counter, and gives what the readings have shown and a counter so late has yet to. */
    double leadAfter(double movedJoules) {
        int best = 0;
        for (int lag = 0; lag < LAGS; lag++) {
            double total = lag == 0 ? totalJoules : totals[Math.floorMod(tick - lag, LAGS)];
            double missJoules = movedJoules - (total - atLastStep[lag]);
            misses[lag] = MEMORY * misses[lag] + missJoules * missJoules;
            atLastStep[lag] = total;
            best = misses[lag] < misses[best] ? lag : best;
        }
        return totalJoules - atLastStep[best];
    }
}
