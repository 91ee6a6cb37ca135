package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.Counted;

@Tag("slow")
class MisdatedFallTest {
    private static final int PROMPT = 1;
    private static final int SAID_TO_BE_800_MS_LATE = PROMPT + 8 * 64;

    @TempDir
    Path root;

    /** Beech's 6 kW run out a second after Ash has begun to take 20, and its counter is in truth prompt. */
    @Test
    void aHoldThatRanOutAgainstAnotherUnitMayHaveDoneSoWhenItsRecordSays() {
        var books = new Books(root, Books.POOL, "Ash", "Beech");
        books.command(1, 2_000, 10_000, 0, 6_000);
        books.command(2, 11_000, 3_000, -20_000);
        books.report(0, 1, 0, 9_000, true, new Counted(PROMPT, 2_000, 0, 0, 0, 0));
        books.report(0, 2, -20_000, 3_000, false, new Counted(PROMPT, 11_000, 0, 60_000, 0, 0));
        books.report(1, 1, 6_000, 10_000, true, new Counted(SAID_TO_BE_800_MS_LATE, 2_000, 60_000, 0, 0, 0));
        books.command(3, 20_000, 2_000, 0, 0);
        books.report(0, 3, 0, 2_000, false, new Counted(PROMPT, 20_000, 0, 0, 0, 0));
        books.report(1, 3, 0, 2_000, false, new Counted(SAID_TO_BE_800_MS_LATE, 20_000, 0, 0, 0, 0));

        assertThat(books.sum(Document.STATEMENT, "delivered_down_kwh_low") * 3.6e6)
                .isBetween(45_000.0, 54_000.0);
    }
}
