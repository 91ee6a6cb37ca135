package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.settlement.ledger.CutRule;

@Tag("slow")
class HoweverItWasSealedTest {
    @TempDir
    Path root;

    /** Units refuse commands, reboot and report late, across a quarter-hour's end. More are enrolled on the way. */
    private Books run(String name, CutRule rule) {
        var books = new Books(new Replicas(root.resolve(name), rule));
        books.replicas.time.setWall(Books.micros(700_000));
        var pool = new FlakyPool(books.replicas, 12, 5);
        pool.run(70);
        pool.enrol(30);
        pool.run(70);
        return books;
    }

    @Test
    void theSameRowsGiveTheSameStatements() {
        Books unsealed = run("unsealed", new CutRule(0, Long.MAX_VALUE, 1 << 30));
        assertThat(unsealed.sum(Document.STATEMENT, "delivered_up_kwh")).isPositive();
        for (long everyMillis : List.of(5_000L, 70_000L)) {
            Books cut = run("every" + everyMillis, new CutRule(0, everyMillis, 1 << 30));
            assertThat(cut.replicas.view(0).head().number()).isGreaterThan(2);
            for (Document document : List.of(Document.STATEMENT, Document.OWNERS, Document.AVAILABILITY)) {
                assertThat(cut.rows(document)).as(document.path()).isEqualTo(unsealed.rows(document));
            }
            Question resettled = Question.EVERYTHING.with("resettle", true);
            assertThat(cut.rows(Document.SERIES, resettled))
                    .isNotEmpty()
                    .isEqualTo(unsealed.rows(Document.SERIES, resettled));
        }
    }
}
