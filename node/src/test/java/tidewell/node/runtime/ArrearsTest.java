package tidewell.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrearsTest {
    private static final long MILLI = 1_000_000;

    /** The share of 5 s for which a loop runs that has endless slices of 10 ms, while all other jobs are this late. */
    private static double share(long othersLateNanos) {
        var arrears = new Arrears(0);
        long nowNanos = 0;
        long ranNanos = 0;
        while (nowNanos < 5_000 * MILLI) {
            long dueNanos = nowNanos - arrears.nanos(nowNanos);
            nowNanos = Math.max(nowNanos, dueNanos + othersLateNanos);
            arrears.waited(dueNanos, nowNanos);
            nowNanos += 10 * MILLI;
            ranNanos += 10 * MILLI;
        }
        return (double) ranNanos / nowNanos;
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 1", "20, 0.78, 0.8", "100, 0.78, 0.8", "400, 0.03, 0.05"})
    void aLargeLogGetsMostOfACoreUnlessItsNodeIsOverloaded(long lateMillis, double least, double most) {
        assertThat(share(lateMillis * MILLI)).isBetween(least, most);
    }
}
