package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A target may stand for an hour, and the record ends after 20 s of it. */
class StatementOfTheRunningDayTest {
    @TempDir
    Path root;

    private Books books;

    @BeforeEach
    void standFor20Seconds() {
        books = new Books(
                root, Books.POOL.toBuilder().setKeepTargetMs(3_600_000).build(), "Ash");
        var epoch = Books.epoch(1, 0).setTargetW(60_000);
        books.revise(epoch);
        books.revise(epoch.setRevision(1).setProposedUs(Books.micros(20_000)));
    }

    @Test
    void theRestOfThatHourIsNotRequestedYet() {
        assertThat(books.sum(Document.STATEMENT, "requested_s")).isEqualTo(30);
    }

    @Test
    void aNoticeShowsThatTimeHasPassedThoughThePoolMadeNoRevision() {
        books.replicas.warn(1, Books.micros(100_000));

        assertThat(books.sum(Document.STATEMENT, "requested_s")).isEqualTo(110);
    }
}
