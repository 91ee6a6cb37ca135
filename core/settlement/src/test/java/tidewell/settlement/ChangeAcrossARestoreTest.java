package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.settlement.query.SealedChanges;
import tidewell.settlement.query.Selection;
import tidewell.settlement.wire.Restoration;

class ChangeAcrossARestoreTest {
    private static Change change(long version, long askedMillis, long takenMillis) {
        return Change.newBuilder()
                .setVersion(version)
                .setAskedUs(Books.micros(askedMillis))
                .setTakenUs(Books.micros(takenMillis))
                .build();
    }

    private static Books having(Path folder, Change... changes) {
        var books = new Books(folder, Books.POOL, "Ash");
        books.replicas.commit(Entry.newBuilder()
                .setEnrolment(Enrolment.newBuilder().addAllChanges(List.of(changes)))
                .build());
        return books;
    }

    @Test
    void oneThatTheBackupHasIsListedOnceAndOneThatItLacksIsKept(@TempDir Path root) throws IOException {
        Books before = having(root.resolve("old"), change(5, 0, 100));
        before.command(1, 1_000, 3_000, 1_000);
        before.replicas.sealAll();
        Books books = having(root.resolve("new"), change(5, 0, 90_000), change(6, 30_000, 90_000));
        for (int node = 0; node < 3; node++) {
            books.replicas
                    .folder(node)
                    .write(1, Files.readAllBytes(before.replicas.folder(0).file(1)));
        }
        var saved = before.replicas.view(0);
        books.replicas
                .ledger(0)
                .carryOn(Restoration.newBuilder()
                        .setLink(saved.head().text())
                        .setTokenBase(1_000)
                        .setEpochBase(1_000)
                        .addAllSealedChanges(SealedChanges.among(
                                books.replicas.view(0).tail().changes(Long.MAX_VALUE), saved))
                        .build());
        books.replicas.pass(5_000);
        books.command(1_001, 100_000, 3_000, 1_000);
        books.replicas.sealAll();

        var listed = new ArrayList<Change>();
        books.replicas.scan(0, Selection.ALL).changes(listed::add);
        assertThat(listed).containsExactly(change(5, 0, 100), change(6, 30_000, 90_000));
    }
}
