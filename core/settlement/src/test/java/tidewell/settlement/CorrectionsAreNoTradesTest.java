package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.log.Declarations;

/** For 100 s a pool is asked for 36 kW on top of a target of zero, half of it as a correction to its declared baseline. No unit delivers. */
@Tag("slow")
class CorrectionsAreNoTradesTest {
    @TempDir
    Path root;

    private Books corrected(String folder, int doubtWatts) {
        var books = new Books(root.resolve(folder), Books.POOL, "Ash");
        for (int epoch = 1; epoch <= 20; epoch++) {
            books.revise(Books.epoch(epoch, (epoch - 1) * 5_000L)
                    .setScheduledW(36_000)
                    .setBaselineCorrectionW(18_000)
                    .setBaselineDoubtW(epoch == 1 ? 0 : doubtWatts));
        }
        books.revise(Books.epoch(21, 100_000).setBaselineDoubtW(doubtWatts));
        books.replicas.sealAll();
        return books;
    }

    @Test
    void onlyTheTradeIsStatedAsScheduledAndDeliveryCountsFromBoth() {
        Books books = corrected("sure", 0);

        assertThat(books.sum(Document.STATEMENT, "scheduled_up_kwh")).isCloseTo(0.5, within(1e-4));
        assertThat(books.sum(Document.STATEMENT, "delivered_down_kwh")).isCloseTo(1, within(1e-4));
    }

    /** No revision is made from second 10 to second 100, and 200 kW were declared up to second 46. */
    @Test
    void declaredSecondsWithNoRevisionAreInDoubtByWhatTheHousesCanDo() {
        var books = new Books(root, Books.POOL, "Ash");
        long lastSecond = Books.micros(45_000) / 1_000_000;
        books.revise(Books.epoch(1, 10_000)
                .setDeclared(Declarations.newBuilder().addAtS(lastSecond).addWatts(200_000)));
        books.revise(Books.epoch(2, 100_000));
        books.replicas.sealAll();

        assertThat(books.sum(Document.STATEMENT, "delivered_down_kwh_high")).isCloseTo(3, within(0.05));
    }

    @Test
    void whatTheHousesMayHaveMovedWidensTheBounds() {
        Books sure = corrected("sure", 0);
        Books unsure = corrected("unsure", 3_600);

        assertThat(sure.sum(Document.STATEMENT, "delivered_down_kwh_low")
                        - unsure.sum(Document.STATEMENT, "delivered_down_kwh_low"))
                .isCloseTo(0.1, within(0.01));
        assertThat(unsure.sum(Document.STATEMENT, "delivered_down_kwh_high")
                        - sure.sum(Document.STATEMENT, "delivered_down_kwh_high"))
                .isCloseTo(0.1, within(0.01));
    }
}
