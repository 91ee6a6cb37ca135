package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.settlement.segment.Segment;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.wire.Contents;

class NewestFormatTest {
    @TempDir
    Path root;

    private static Books changeSettingsBetweenTwoTargets(Books books) {
        books.command(1, 0, 4_000, 1_000);
        books.replicas.pass(4_000);
        books.enrol(Books.POOL.toBuilder().setSoldW(400_000).build());
        books.command(2, 4_000, 4_000, 1_000);
        return books;
    }

    private static Contents sealed(Books books) throws IOException {
        books.replicas.sealAll();
        SegmentFile file =
                books.replicas.folder(0).open(books.replicas.view(0).head().number());
        file.checkHashes();
        return file.contents();
    }

    @Test
    void itIsNotBuiltFromACutThatAnEarlierReleaseLogged() throws IOException {
        var books = new Books(root, Books.POOL, "Ash");
        books.replicas.cutsWithoutTerms = true;
        Contents contents = sealed(changeSettingsBetweenTwoTargets(books));

        assertThat(contents.getFormat()).isEqualTo(Segment.FORMAT);
        assertThat(contents.getEarlierTermsList()).isEmpty();
    }

    @Test
    void aReplicaThatHasLeftTheLogIsNotWaitedFor() throws IOException {
        var books = new Books(root, Books.POOL, "Ash");
        books.replicas.cutOff.add(2);
        books.replicas.members.removeLast();

        assertThat(sealed(changeSettingsBetweenTwoTargets(books)).getFormat()).isEqualTo(Segment.COUNTED_FORMAT);
    }

    @Test
    void aRestartWithAReplicaDownDoesNotGiveItUp() throws IOException {
        Books books = changeSettingsBetweenTwoTargets(new Books(root, Books.POOL, ""));
        books.replicas.cutOff.add(2);
        books.replicas.restart(0);
        Contents contents = sealed(books);

        assertThat(contents.getFormat()).isEqualTo(Segment.COUNTED_FORMAT);
        assertThat(contents.getEarlierTermsList())
                .singleElement()
                .matches(terms -> terms.getSettings().equals(Books.POOL));
    }

    @Test
    void aSegmentThatNeedsNothingOfItKeepsTheOlderFormat() throws IOException {
        Books books = changeSettingsBetweenTwoTargets(new Books(root, Books.POOL, ""));
        books.replicas.sealAll();
        books.command(3, 12_000, 4_000, 1_000);

        assertThat(sealed(books).getFormat()).isEqualTo(Segment.FORMAT);
    }
}
