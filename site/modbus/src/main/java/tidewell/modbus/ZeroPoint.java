package tidewell.modbus;

import java.util.Arrays;

/** What an inverter holds its site meter at. One reading near zero may be of a house that it has yet to catch up with. */
final class ZeroPoint {
    /** Half a minute at rest. */
    private final double[] readings = new double[300];

    private long count;
    private double watts;
    private double doubtWatts;

    void add(double meterWatts) {
        readings[(int) (count++ % readings.length)] = meterWatts;
        double[] sorted = Arrays.stream(readings).limit(count).sorted().toArray();
        int quarter = sorted.length / 4;
        watts = sorted[sorted.length / 2];
        doubtWatts = Math.max(watts - sorted[quarter], sorted[sorted.length - 1 - quarter] - watts);
    }

    /** The median. */
    double watts() {
        return watts;
    }

    /** From there to the further quartile. */
    double doubtWatts() {
        return doubtWatts;
    }
}
