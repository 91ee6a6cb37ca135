package tidewell.settlement.statement;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Collectors;
import tidewell.common.TableWriter;

/** The best figure, and the least and the most that the truth can be. All are NaN if there is no such figure. */
record Bounds(double low, double best, double high) {
    static final Bounds ZERO = new Bounds(0, 0, 0);
    static final Bounds UNKNOWN = new Bounds(Double.NaN, Double.NaN, Double.NaN);

    Bounds {
        low = Math.min(low, best);
        high = Math.max(high, best);
    }

    /** The columns that {@link #write} fills, each after a comma. */
    static String header(String... figures) {
        return Arrays.stream(figures)
                .map(figure -> "," + figure + "_low," + figure + "_high")
                .collect(Collectors.joining());
    }

    Bounds plus(Bounds other) {
        return new Bounds(low + other.low, best + other.best, high + other.high);
    }

    /** @param scale never falls */
    Bounds map(DoubleUnaryOperator scale) {
        return new Bounds(scale.applyAsDouble(low), scale.applyAsDouble(best), scale.applyAsDouble(high));
    }

    /** To so many steps in a unit, and outward. */
    Bounds rounded(double steps) {
        return new Bounds(Math.floor(low * steps), Math.rint(best * steps), Math.ceil(high * steps))
                .map(whole -> whole / steps);
    }

    void write(TableWriter table) {
        table.number(low).number(high);
    }
}
