package tidewell.planner.estimate;

/** One unit's setpoint over time, as steps. It is scratch space, filled anew for each unit in turn. */
public final class Schedule {
    private static final int MAX_STEPS = 2 * SentCommands.MAX_ORDERS + 8;

    private final double[] fromSeconds = new double[MAX_STEPS];
    private final double[] watts = new double[MAX_STEPS];
    private int steps;

    /** Starts again with a setpoint that has always been zero. */
    public void clear() {
        fromSeconds[0] = Double.NEGATIVE_INFINITY;
        watts[0] = 0;
        steps = 1;
    }

    public void step(double atSeconds, double toWatts) {
        if (toWatts != watts[steps - 1]) {
            fromSeconds[steps] = Math.max(atSeconds, fromSeconds[steps - 1]);
            watts[steps++] = toWatts;
        }
    }

    /** Begins a step at this time, with the same setpoint as the one before. */
    void split(double atSeconds) {
        int step = stepAt(atSeconds);
        if (fromSeconds[step] < atSeconds && atSeconds < Double.POSITIVE_INFINITY) {
            System.arraycopy(fromSeconds, step, fromSeconds, step + 1, steps - step);
            System.arraycopy(watts, step, watts, step + 1, steps++ - step);
            fromSeconds[step + 1] = atSeconds;
        }
    }

    public int steps() {
        return steps;
    }

    public double watts(int step) {
        return watts[step];
    }

    public double untilSeconds(int step) {
        return step + 1 < steps ? fromSeconds[step + 1] : Double.POSITIVE_INFINITY;
    }

    public int stepAt(double seconds) {
        int step = steps - 1;
        while (fromSeconds[step] > seconds) {
            step--;
        }
        return step;
    }

    public double wattsAt(double seconds) {
        return watts[stepAt(seconds)];
    }

    public double lastWatts() {
        return watts[steps - 1];
    }
}
