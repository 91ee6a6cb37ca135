package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.PoolSettings;
import tidewell.settlement.query.Selection;

/** Settings of half a megabyte change between all revisions, faster than they are sealed. */
class ManyChangesTest {
    private static final int EPOCHS = 60;
    private static final AreaLimit LIMITS =
            AreaLimit.newBuilder().setArea("a".repeat(500_000)).build();

    private final Books books;

    ManyChangesTest(@TempDir Path root) {
        books = new Books(root, settings(1), "Ada");
        for (int epoch = 1; epoch <= EPOCHS; epoch++) {
            books.command(epoch, epoch * 2_000L, 3_000, 10_000);
            books.report(0, epoch, 10_000, 2_000);
            books.enrol(settings(epoch + 1));
        }
        books.enrol(
                settings(0),
                Books.unit(0, "Ada").toBuilder()
                        .setDischargeW(1_000)
                        .setChargeW(1_000)
                        .build());
    }

    private static PoolSettings settings(long epoch) {
        return Books.POOL.toBuilder().setSoldW(epoch).addLimits(LIMITS).build();
    }

    @Test
    void theyCountAsUnsealedAndGoIntoSmallCutsThatKeepEachRevisionsSettingsAndRatings() throws IOException {
        books.replicas.pass(500);
        assertThat(books.replicas.ledger(0).unsealedBytes()).isGreaterThan(EPOCHS * 500_000L);

        books.replicas.sealAll();
        books.replicas.pass(20_000);

        var view = books.replicas.view(0);
        assertThat(view.tail().revisions()).isEmpty();
        for (long number = 1; number <= view.head().number(); number++) {
            assertThat(view.open(number).contents().getSerializedSize()).isLessThan(10 << 20);
        }
        var sold = new ArrayList<Long>();
        books.replicas.scan(0, Selection.ALL).poolRevisionsAndSettings((_, settings) -> sold.add(settings.getSoldW()));
        assertThat(sold).isEqualTo(LongStream.rangeClosed(1, EPOCHS).boxed().toList());
        assertThat(books.sum(Document.STATEMENT, "impossible_records")).isZero();
    }
}
