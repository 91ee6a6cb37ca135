package tidewell.modbus;

import java.util.Arrays;
import java.util.OptionalDouble;

/** The middle one of the latest readings, which a minority of wrong ones cannot move beyond the others. */
final class Median {
    private final double[] readings;
    private long count;

    Median(int size) {
        readings = new double[size];
    }

    /** Empty until there are enough. */
    OptionalDouble with(double reading) {
        readings[(int) (count++ % readings.length)] = reading;
        return count < readings.length
                ? OptionalDouble.empty()
                : Arrays.stream(readings).sorted().skip(readings.length / 2).findFirst();
    }

    void clear() {
        count = 0;
    }
}
