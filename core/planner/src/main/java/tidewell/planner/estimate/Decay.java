package tidewell.planner.estimate;

import java.util.stream.IntStream;

/** Exponential decay from a table and a short series. Each report needs several, and {@link Math#exp} is slower. */
public final class Decay {
    private static final int STEPS_PER_TAU = 32;

    /** After this many time constants, less than a watt is left of a hundred kilowatts. */
    private static final int SETTLED_TAUS = 12;

    private static final double[] TABLE = IntStream.range(0, SETTLED_TAUS * STEPS_PER_TAU)
            .mapToDouble(step -> Math.exp(-(double) step / STEPS_PER_TAU))
            .toArray();

    private Decay() {}

    /** The share of a gap that is left after this many time constants, which must not be negative. */
    public static double after(double taus) {
        if (taus >= SETTLED_TAUS) {
            return 0;
        }
        int step = (int) (taus * STEPS_PER_TAU);
        double x = step * (1.0 / STEPS_PER_TAU) - taus;
        return TABLE[step] * ((1 + x) + x * x * ((0.5 + x * (1.0 / 6)) + x * x * (1.0 / 24)));
    }
}
