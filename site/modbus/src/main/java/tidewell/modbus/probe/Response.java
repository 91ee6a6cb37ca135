package tidewell.modbus.probe;

import java.util.List;
import java.util.function.ToDoubleFunction;

/** How a site answered one step of power. */
record Response(List<Sample> before, long stepMillis, double stepWatts, List<Sample> after) {
    /** A reading has arrived once it has made this share of its way. */
    static final double MOST = 0.9;

    /** Longer than one wrong refresh lasts. */
    private static final long SURE_MILLIS = 2_000;

    /** The share of the step that a reading shows at a look. */
    double share(Sample sample, ToDoubleFunction<Sample> reading) {
        return (reading.applyAsDouble(sample) - Sample.median(before, reading)) / stepWatts;
    }

    /** The same of late. */
    double gain(ToDoubleFunction<Sample> reading) {
        return Sample.median(latest(after), sample -> share(sample, reading));
    }

    static List<Sample> latest(List<Sample> samples) {
        return samples.stream()
                .filter(sample -> sample.millis() >= samples.getLast().millis() - SURE_MILLIS)
                .toList();
    }

    /** From the step until the reading had this share of what it has now, and kept it. */
    long millisTo(double share, ToDoubleFunction<Sample> reading) {
        double gain = gain(reading);
        return after.reversed().stream()
                        .takeWhile(sample -> share(sample, reading) / gain >= share)
                        .mapToLong(Sample::millis)
                        .min()
                        .orElse(after.getLast().millis())
                - stepMillis;
    }

    /** How much later than the other it shows the step. */
    long lagMillis(ToDoubleFunction<Sample> reading, ToDoubleFunction<Sample> other) {
        return millisTo(0.5, reading) - millisTo(0.5, other);
    }
}
