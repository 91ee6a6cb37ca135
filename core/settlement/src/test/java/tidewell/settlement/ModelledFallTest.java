package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.Counted;
import tidewell.protocol.Owners;

/** A unit's last lease runs out, and no record follows whose counters would have the fall. */
@Tag("slow")
class ModelledFallTest {
    /** Setpoint, mean and milliseconds of a unit that follows within 0.3 s. The first eight alone fit a lag of 7 s. */
    private static final int[][] RECORDS = {
        {5363, 0, 150}, {5323, 3859, 178}, {5136, 5291, 222}, {5015, 5124, 223}, {4963, 4970, 700},
        {4791, 4836, 706}, {4738, 4754, 666}, {4755, 4746, 1549}, {4771, 4763, 665}, {3578, 3804, 1037},
        {2386, 2877, 485}, {2386, 2383, 480}, {1192, 1265, 3219}
    };

    /** A minute ends after the eighth, so the rest are drawn with a better fit. */
    private static final int START_MILLIS = 56_291;

    @TempDir
    Path root;

    private Books books(int records, int sign) {
        var books = new Books(root, Books.POOL, "Ash");
        int atMillis = START_MILLIS;
        for (int epoch = 1; epoch <= records; epoch++) {
            int[] record = RECORDS[epoch - 1];
            int joules = sign * joules(record);
            var counted = new Counted(1, atMillis, Math.max(0, joules), Math.max(0, -joules), 0, 0);
            books.command(epoch, atMillis, 10_000, sign * record[0]);
            books.report(0, epoch, sign * record[1], record[2], epoch == 1, counted);
            atMillis += record[2];
        }
        return books;
    }

    private static int joules(int[] record) {
        return record[1] * record[2] / 1_000;
    }

    private static String delivered(int sign) {
        return sign > 0 ? "delivered_up_kwh" : "delivered_down_kwh";
    }

    @ParameterizedTest
    @CsvSource({"STATEMENT, 1", "STATEMENT, -1", "OWNERS, 1", "OWNERS, -1"})
    void itIsNotPaidInADirectionThatTheUnitWasNotGoingIn(Document document, int sign) {
        assertThat(books(RECORDS.length, sign).sum(document, delivered(-sign))).isZero();
    }

    /** The unit may have stopped at once, however slow the model takes it to be. */
    @ParameterizedTest
    @CsvSource({"8, 1", "8, -1", "10, 1", "10, -1"})
    void theLowBoundHasNoneOfIt(int records, int sign) {
        double countedJoules = Arrays.stream(RECORDS, 0, records)
                .mapToInt(ModelledFallTest::joules)
                .sum();

        assertThat(books(records, sign).sum(Document.STATEMENT, delivered(sign) + "_low") * 3.6e6)
                .isBetween(0.9 * countedJoules, countedJoules);
    }

    @Test
    void norHasASellersThoughTheNextCommandIsTheBuyers() {
        Books books = books(8, 1);
        books.enrol(Books.POOL, Owners.handOver(Books.unit(0, "Ash"), "Birch", Books.micros(90_000), Books.micros(0)));
        books.command(9, 100_000, 10_000, 0);
        double countedJoules =
                Arrays.stream(RECORDS, 0, 8).mapToInt(ModelledFallTest::joules).sum();

        assertThat(books.sum(Document.OWNERS, "delivered_up_kwh", "owner", "Ash") * 3.6e6)
                .isGreaterThan(countedJoules);
        assertThat(books.sum(Document.OWNERS, "delivered_up_kwh_low", "owner", "Ash") * 3.6e6)
                .isBetween(0.9 * countedJoules, countedJoules);
    }
}
