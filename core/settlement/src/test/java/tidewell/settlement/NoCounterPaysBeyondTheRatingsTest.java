package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.Counted;

/** A unit of 500 W each way gets a command each second, for ten minutes. */
@Tag("slow")
class NoCounterPaysBeyondTheRatingsTest {
    private static final int SECONDS = 600;
    private static final int DIGIT_JOULES = 3_600;

    @TempDir
    Path root;

    private Books books() {
        var books = new Books(root, Books.POOL, "Ash");
        books.enrol(
                Books.POOL,
                Books.unit(0, "Ash").toBuilder()
                        .setDischargeW(500)
                        .setChargeW(500)
                        .build());
        return books;
    }

    private static double joules(Books books, Document document) {
        return (books.sum(document, "delivered_up_kwh") + books.sum(document, "delivered_down_kwh")) * 3.6e6;
    }

    /** Each record and each fall alone is within a counter's last digit of what the ratings allow. */
    @ParameterizedTest
    @CsvSource({
        "a mean alone, 4800, 1000, 0, 0, 0, 0",
        "a mean of a moment, 3600000, 1, 0, 0, 0, 0",
        "counters, 4800, 1000, 1, 4800, 0, 0",
        "both ways, 0, 1000, 1, 2400, 2400, 0",
        "falls, 0, 990, 1, 0, 0, 3600",
        "records and falls, 8000, 500, 1, 4000, 0, 4000"
    })
    void aDigitIsAllowedOnceAndNotForEachRecord(
            String lie, int watts, int millis, int marks, int up, int down, int fall) {
        Books books = books();
        for (int epoch = 1; epoch <= SECONDS; epoch++) {
            books.command(epoch, epoch * 1_000L, 4_000, 500);
            books.report(0, epoch, watts, millis, epoch == 1, new Counted(marks, epoch * 1_000, up, down, fall, 0));
        }

        for (Document document : List.of(Document.OWNERS, Document.STATEMENT)) {
            assertThat(joules(books, document)).as(lie).isLessThan(1.25 * 1_000 * (SECONDS + 5) + DIGIT_JOULES);
        }
    }

    @ParameterizedTest
    @CsvSource({"500, 0", "500, 1", "1000, 0", "1000, 1"})
    void aTrueCounterInWattHoursIsPaidInFull(int watts, int marks) {
        Books books = books();
        int shown = 0;
        for (int epoch = 1; epoch <= SECONDS; epoch++) {
            int joules = (epoch * watts + DIGIT_JOULES - 1) / DIGIT_JOULES * DIGIT_JOULES - shown;
            shown += joules;
            books.command(epoch, epoch * 1_000L, 4_000, watts);
            books.report(0, epoch, joules, 1_000, epoch == 1, new Counted(marks, epoch * 1_000, joules, 0, 0, 0));
        }

        assertThat(joules(books, Document.OWNERS)).isCloseTo(shown, within(10.0));
    }
}
