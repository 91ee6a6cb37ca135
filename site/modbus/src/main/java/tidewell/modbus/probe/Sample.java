package tidewell.modbus.probe;

import java.util.List;
import java.util.function.ToDoubleFunction;

/** One look at a site. The grid's power is NaN if no meter shows it. */
record Sample(long millis, double acWatts, double batteryWatts, double gridWatts) {
    static double median(List<Sample> samples, ToDoubleFunction<Sample> reading) {
        double[] sorted = samples.stream().mapToDouble(reading).sorted().toArray();
        return sorted[sorted.length / 2];
    }
}
