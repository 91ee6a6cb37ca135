package tidewell.settlement.prequalify;

import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tidewell.common.InputException;
import tidewell.common.Table;

/** A market's own test signal, from a table of {@code t_s} and {@code signal}. Each value holds until the next. */
record Signal(NavigableMap<Double, Double> fromSecond) {
    /** A table may leave out the row at the very end. */
    private static final int LONGEST_STEP_SECONDS = 10;

    /** Only so many seconds of it are kept. */
    static Signal read(Path file, int seconds) {
        var values = new TreeMap<Double, Double>();
        Table.read(file, List.of("t_s", "signal"), row -> {
            double second = row.number("t_s", 0, Integer.MAX_VALUE);
            if (!values.isEmpty() && second <= values.lastKey()) {
                throw row.error("t_s", "it is not later than the row before. Sort the rows, and give each time once.");
            }
            if (values.isEmpty() || values.lastKey() < seconds) {
                values.put(second, row.number("signal", -1, 1));
            }
        });
        if (values.isEmpty() || values.firstKey() != 0 || values.lastKey() < seconds - LONGEST_STEP_SECONDS) {
            throw new InputException(
                    "%s does not cover the test. Give rows from t_s 0 to %d.".formatted(file, seconds));
        }
        return new Signal(values);
    }

    double pctAt(int second) {
        return 100
                * Objects.requireNonNull(fromSecond.floorEntry((double) second)).getValue();
    }
}
