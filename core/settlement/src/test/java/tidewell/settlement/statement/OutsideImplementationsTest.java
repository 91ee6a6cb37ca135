package tidewell.settlement.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The expected values are what two outside implementations give for the series below: energy2market/afrr-remuneration
 * at 21e365c, and {@code perf_score} of GMLC-1-4-2/battery_interface at 00db2f9.
 */
class OutsideImplementationsTest {
    private static final int SECONDS = 3_900;
    private static final int PRODUCT_CHANGE = 840;
    /** The tolerated edge falls on half a kilowatt in one second of twenty, and is then rounded either way. */
    private static final long ROUNDING_KW_SECONDS = 5;

    private static final double SOLD_KW = 20_000;

    private final long[] signalKw = series(OutsideImplementationsTest::signal);
    private final long[] responseKw = series(OutsideImplementationsTest::response);

    /**
     * It is even, so that no gradient falls on half a kilowatt, which the outside rounds by floating-point noise. It
     * starts at rest, because the outside leaves its first second undefined.
     */
    private static long signal(int t) {
        return t < 2
                ? 0
                : 2 * Math.round(6_000 * Math.sin(t / 400.0) + 2_500 * Math.sin(t / 47.0) + 1_000 * Math.sin(t / 13.0));
    }

    /** On time, then late, then weak, then too strong. */
    private static long response(int t) {
        double gain = t >= 3_300 ? 1.1 : t >= 2_400 && t < 3_000 ? 0.5 : 1;
        return (long) Math.rint(gain * (double) signal(t - (t < 1_500 ? 20 : 70)));
    }

    @Test
    void theAcceptanceChannelAgreesInEveryQuarterHour() {
        var up = AcceptanceChannel.of(signalKw, responseKw, t -> t == PRODUCT_CHANGE);
        var down = AcceptanceChannel.of(
                AcceptanceChannel.turned(signalKw), AcceptanceChannel.turned(responseKw), t -> t == PRODUCT_CHANGE);

        expectSums(up.lowerKw(), 3_307_071, -5_386_651, -10_543_146, 4_313_193);
        expectSums(up.upperKw(), 11_358_587, 3_571_960, -2_252_346, 12_825_291);
        expectSums(up.acceptedKw(), 7_653_226, 2_454_942, 120_465, 7_671_179);
        expectSums(down.acceptedKw(), 8_232, 3_620_866, 6_302_367, 0);
        expectSums(up.lackingKw(), 0, 0, 0, 200_102);
        expectSums(down.lackingKw(), 0, 1_707, 3_055, 0);
    }

    @Test
    void thePjmScoreOfTheHourAgrees() {
        List<PjmScore> windows = IntStream.range(0, 12)
                .mapToObj(window -> PjmScore.of(samples(signalKw), samples(responseKw), window * PjmScore.SAMPLES)
                        .orElseThrow())
                .toList();

        expectMean(windows, PjmScore::accuracy, 0.9765241639);
        expectMean(windows, PjmScore::delay, 0.8388888889);
        expectMean(windows, PjmScore::precision, 0.5322072120);
        expectMean(windows, PjmScore::overall, 0.7825400883);
    }

    private static void expectSums(long[] kw, long... byQuarter) {
        for (int quarter = 0; quarter < byQuarter.length; quarter++) {
            assertThat(Arrays.stream(kw, quarter * 900, quarter * 900 + 900).sum())
                    .as("quarter " + quarter)
                    .isCloseTo(byQuarter[quarter], within(ROUNDING_KW_SECONDS));
        }
    }

    private static void expectMean(List<PjmScore> windows, ToDoubleFunction<PjmScore> part, double expected) {
        assertThat(windows.stream().mapToDouble(part).average().orElseThrow()).isCloseTo(expected, within(1e-9));
    }

    private static long[] series(IntToLongFunction kw) {
        return IntStream.range(0, SECONDS).mapToLong(kw).toArray();
    }

    private static double[] samples(long[] kw) {
        return IntStream.range(0, SECONDS / 10)
                .mapToDouble(i -> (double) kw[10 * i] / SOLD_KW)
                .toArray();
    }
}
