package tidewell.checker;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A pool's true power at each wall-clock tick, summed over the simulators that wrote it. */
final class PowerSums {
    private static final double MILLIWATTS_PER_KW = 1e6;
    private static final int COLUMNS = 5;

    final NavigableMap<Long, Sample> byTick = new TreeMap<>();

    /** In whole milliwatts, so that a sum does not depend on its order. */
    record Sample(long delivered, long up, long down, int writers) {
        static Sample ofKw(double delivered, double up, double down) {
            return new Sample(milliwatts(delivered), milliwatts(up), milliwatts(down), 1);
        }

        private static long milliwatts(double kw) {
            return Math.round(kw * MILLIWATTS_PER_KW);
        }

        double deliveredKw() {
            return (double) delivered / MILLIWATTS_PER_KW;
        }

        double upKw() {
            return (double) up / MILLIWATTS_PER_KW;
        }

        double downKw() {
            return (double) down / MILLIWATTS_PER_KW;
        }

        Sample plus(Sample other) {
            return new Sample(delivered + other.delivered, up + other.up, down + other.down, writers + other.writers);
        }
    }

    void add(long tickMicros, Sample sample) {
        byTick.merge(tickMicros, sample, Sample::plus);
    }

    /** Columns of differences from the row before. They are most of a part, and pack far better than rows. */
    @JsonValue
    long[][] differences() {
        long[][] columns = new long[COLUMNS][byTick.size()];
        long[] before = new long[COLUMNS];
        int at = 0;
        for (var tick : byTick.entrySet()) {
            Sample sample = tick.getValue();
            long[] row = {tick.getKey(), sample.delivered, sample.up, sample.down, sample.writers};
            for (int column = 0; column < COLUMNS; column++) {
                columns[column][at] = row[column] - before[column];
            }
            before = row;
            at++;
        }
        return columns;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static PowerSums ofDifferences(long[][] columns) {
        PowerSums sums = new PowerSums();
        long[] row = new long[COLUMNS];
        for (int at = 0; at < columns[0].length; at++) {
            for (int column = 0; column < COLUMNS; column++) {
                row[column] += columns[column][at];
            }
            sums.add(row[0], new Sample(row[1], row[2], row[3], (int) row[4]));
        }
        return sums;
    }
}
