package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Counted;

/** Each bit of the argument says whether the record is sealed at one place. */
class LateRecordsTest {
    private static final Counted AS_LAST_HEARD = new Counted(1 + 4 + 16, 0, 1_500, 0, 0, 0);

    @TempDir
    Path root;

    private static void sealIf(int bit, Books books) {
        if (bit != 0) {
            books.replicas.sealAll();
        }
    }

    private static List<String> column(Books books, String name) {
        return books.rows(Document.COMMANDS).stream()
                .map(row -> row.getOrDefault(name, ""))
                .toList();
    }

    /** Sealed exports have judged so, and are checked by making them again. */
    @Test
    void theFirstInTheLogShowsTheFateOfASealedCommand() {
        var books = new Books(root, Books.POOL, "Ada");
        books.command(1, 0, 3_000, 1_000);
        books.replicas.sealAll();
        books.command(2, 2_000, 3_000, 1_000);
        books.command(3, 4_000, 3_000, 1_000);
        books.replicas.sealAll();
        books.report(0, 3, 1_000, 2_000, true);
        books.report(0, 2, 1_000, 2_000, false);
        books.replicas.sealAll();

        assertThat(column(books, "outcome")).containsExactly("unheard", "applied", "applied");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void thoseThatComeAfterASparesJoinTheirCommandsAndReplaceWhatWasLastHeard(int seals) {
        var books = new Books(root, Books.POOL, "Ada");
        for (int epoch = 1; epoch <= 4; epoch++) {
            books.command(epoch, epoch * 2_000L, 3_000, 1_000);
        }
        books.report(0, 1, 1_000, 2_000);
        books.report(0, 2, 1_000, 1_500, false, AS_LAST_HEARD);
        books.report(0, 4, 1_000, 3_000, true);
        sealIf(seals & 1, books);
        books.report(0, 2, 1_000, 2_000, false, new Counted(1, 0, 2_000, 0, 0, 0));
        books.report(0, 3, 1_000, 1_900);
        books.report(0, 1, 1_000, 2_999, false);
        sealIf(seals & 2, books);

        assertThat(column(books, "in_force_ms")).containsExactly("2000", "2000", "1900", "3000");
    }
}
