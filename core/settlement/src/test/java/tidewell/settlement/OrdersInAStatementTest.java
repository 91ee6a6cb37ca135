package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.log.Order;

/** Seconds count from 08:00. */
@Tag("slow")
class OrdersInAStatementTest {
    private static final int DAY = 86_400;

    private final Books books;
    private long epoch;

    OrdersInAStatementTest(@TempDir Path root) {
        books = new Books(root, Books.POOL, "Ada");
    }

    @Test
    void eachCountsUntilTheNextAndAManualOneNoLongerThanItsTime() {
        order(100, Order.newBuilder().setKind(Order.Kind.STOP));
        order(1_000, Order.newBuilder().setKind(Order.Kind.MANUAL).setUntilUs(Books.micros(1_830_000)));
        order(2_000, Order.newBuilder());

        assertThat(fromEight("2027-01-15", "stopped_s")).containsExactly("800", "100", "0", "0");
        assertThat(fromEight("2027-01-15", "manual_s")).containsExactly("0", "800", "30", "0");
    }

    @Test
    void aStopCountsOnDaysWithNoEntryOnceTheRecordShowsItsEnd() {
        order(1_000, Order.newBuilder().setKind(Order.Kind.STOP));
        books.replicas.sealAll();
        assertThat(fromEight("2027-01-15", "stopped_s")).containsExactly("0", "", "", "");

        order(2 * DAY + 910, Order.newBuilder());
        assertThat(fromEight("2027-01-16", "stopped_s")).containsOnly("900");
        assertThat(fromEight("2027-01-17", "stopped_s")).containsExactly("900", "10", "0", "0");
    }

    private void order(int second, Order.Builder order) {
        epoch++;
        books.revise(Books.epoch(epoch, second * 1_000L)
                .setOrder(order.setNumber(epoch).setGivenUs(Books.micros(second * 1_000L))));
    }

    private List<String> fromEight(String day, String column) {
        return books.rows(Document.STATEMENT, Question.EVERYTHING.with("day", day)).stream()
                .skip(Books.FIRST_QUARTER - 1)
                .limit(4)
                .map(row -> row.get(column))
                .toList();
    }
}
