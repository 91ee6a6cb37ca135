package tidewell.settlement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.settlement.query.Selection;
import tidewell.settlement.statement.Edition;
import tidewell.settlement.wire.Restoration;

/** A restore loses the records that followed the backup, so no later one shows that a command was refused. */
class FateAcrossARestoreTest {
    private static final long LEAP = 1_000_000;

    @TempDir
    Path root;

    @Test
    void theBackupsLastCommandsStayUnheardUnlessTheirRecordsCome() throws IOException {
        assertThat(firstOutcomes(restored(false))).containsExactly("unheard", "applied");
    }

    /** Its seals do not keep a unit's first record in the evidence. */
    @Test
    void alsoIfTheReleaseBeforeSealedTheRestoredLog() throws IOException {
        Books books = restored(true);
        assertThat(firstOutcomes(books)).containsExactly("unheard", "applied");

        var exported = new ByteArrayOutputStream();
        Document.COMMANDS.write(
                selection -> books.replicas.scan(0, selection), Question.EVERYTHING, Edition.FOURTH, exported);
        assertThat(exported.toString(UTF_8)).as("its exports must still verify").contains("refused");
    }

    private Books restored(boolean byTheReleaseBefore) throws IOException {
        var before = new Books(root.resolve("old"), Books.POOL, "Ash", "Birch");
        before.command(1, 0, 4_000, 1_000, 1_000);
        before.replicas.sealAll();
        var books = new Books(root.resolve("new"), Books.POOL, "Ash", "Birch");
        if (byTheReleaseBefore) {
            books.replicas.cutsWithoutTerms = true;
        }
        for (int node = 0; node < 3; node++) {
            books.replicas
                    .folder(node)
                    .write(1, Files.readAllBytes(before.replicas.folder(0).file(1)));
        }
        books.replicas
                .ledger(0)
                .carryOn(Restoration.newBuilder()
                        .setLink(before.replicas.view(0).head().text())
                        .setTokenBase(LEAP)
                        .setEpochBase(LEAP)
                        .build());
        books.replicas.pass(5_000);
        if (byTheReleaseBefore) {
            books.enrol(Books.POOL.toBuilder().setLeap(LEAP).build());
        }

        for (int step = 1; step <= 4; step++) {
            books.command(LEAP + step, step * 60_000L, 4_000, 1_000, 1_000);
            if (step > 1) {
                // The dispatcher marks a log's first record of a unit as a boot's.
                books.report(0, LEAP + step - 1, 1_000, 2_000, step == 2);
            }
            assertThat(firstOutcomes(books)).as("step %d", step).doesNotContain("refused");
            books.replicas.sealAll();
            assertThat(firstOutcomes(books)).as("step %d, sealed", step).doesNotContain("refused");
        }
        books.report(1, 1, 1_000, 2_000, true);
        books.command(LEAP + 5, 300_000, 4_000, 1_000, 1_000);
        books.report(0, LEAP + 4, 1_000, 2_000, false);
        books.replicas.sealAll();
        return books;
    }

    private static List<String> firstOutcomes(Books books) throws IOException {
        return books.replicas.rows(0, Selection.ALL).stream()
                .limit(2)
                .map(row -> row.replaceAll(".*(applied|refused|unheard).*", "$1"))
                .toList();
    }
}
