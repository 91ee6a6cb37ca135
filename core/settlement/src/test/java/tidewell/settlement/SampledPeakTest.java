package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.Counted;

/** A unit with no energy counter sums the readings of a meter that takes a sample each second. */
@Tag("slow")
class SampledPeakTest {
    /** Its records have counters, and are 500 ms late. */
    private static final int MARKS = 1 + 5 * 64;

    private static final int STEADY_WATTS = 2_000;

    @TempDir
    Path root;

    /** The meter catches the first two, and misses the last. */
    @ParameterizedTest
    @CsvSource({"10000, 4950, 100", "500, 4950, 100", "10000, 5100, 800"})
    void aBriefLoadBetweenTwoOthersLeavesTheTruthWithinTheBounds(int peakWatts, int fromMillis, int millis) {
        int[] startsMillis = {0, fromMillis, fromMillis + millis, 12_000, 14_000};
        int[] setpoints = {STEADY_WATTS, peakWatts, STEADY_WATTS, 0};
        int[] watts = new int[14_000];
        for (int i = 0; i < setpoints.length; i++) {
            Arrays.fill(watts, startsMillis[i], startsMillis[i + 1], setpoints[i]);
        }
        var books = new Books(root, Books.POOL, "Ash");
        for (int i = 0; i < setpoints.length; i++) {
            int readWattMillis = 0;
            for (int at = startsMillis[i]; at < startsMillis[i + 1]; at++) {
                readWattMillis += watts[at / 1_000 * 1_000];
            }
            int inForceMillis = startsMillis[i + 1] - startsMillis[i];
            books.command(i + 1, startsMillis[i], 10_000, setpoints[i]);
            books.report(
                    0,
                    i + 1,
                    readWattMillis / inForceMillis,
                    inForceMillis,
                    i == 0,
                    new Counted(MARKS, startsMillis[i], readWattMillis / 1_000, 0, 0, 0).stating(0));
        }

        assertThat(Arrays.stream(watts).sum() / 3.6e9)
                .isBetween(
                        books.sum(Document.OWNERS, "delivered_up_kwh_low"),
                        books.sum(Document.OWNERS, "delivered_up_kwh_high"));
    }
}
