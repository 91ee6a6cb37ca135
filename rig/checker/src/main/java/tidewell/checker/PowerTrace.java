package tidewell.checker;

import java.util.Arrays;

/**
 * A pool's true power, and the most that its steerable units could deliver each way (both positive). Times rise, and
 * count from the scenario's time 0.
 */
public record PowerTrace(long[] micros, double[] deliveredKw, double[] upKw, double[] downKw) {
    /** Reads one series at times that never go back: linear between samples, and NaN outside them. */
    final class Cursor {
        private final double[] values;
        private int at;

        Cursor(double[] values, long fromMicros) {
            this.values = values;
            int found = Arrays.binarySearch(micros, fromMicros);
            at = found >= 0 ? found : Math.max(0, -found - 2);
        }

        double read(long now) {
            while (at + 1 < micros.length && micros[at + 1] <= now) {
                at++;
            }
            if (micros.length == 0 || now < micros[at]) {
                return Double.NaN;
            }
            if (at + 1 == micros.length) {
                return now == micros[at] ? values[at] : Double.NaN;
            }
            double slope = (values[at + 1] - values[at]) / (double) (micros[at + 1] - micros[at]);
            return slope * (double) (now - micros[at]) + values[at];
        }
    }
}
