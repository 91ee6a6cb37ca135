package tidewell.drill.local;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DisksTest {
    @TempDir
    Path data;

    @Test
    void anImageHoldsTheInstantThatItWasTaken(@TempDir Path copy) throws IOException {
        Path log = Files.writeString(data.resolve("log"), "old");
        Path snapshot = Files.writeString(data.resolve("snapshot"), "first");
        try (var image = new Disks.Image()) {
            image.take(data);
            Files.writeString(log, " and new", APPEND);
            Files.delete(snapshot);
            Files.writeString(data.resolve("later"), "second");
            image.save(copy);
        }
        assertThat(copy.resolve("log")).hasContent("old");
        assertThat(copy.resolve("snapshot")).hasContent("first");
        assertThat(copy.resolve("later")).doesNotExist();
    }

    @Test
    void aTearShortensOnlyTheFileWrittenLast() throws IOException {
        Path sealed = Files.setLastModifiedTime(Files.write(data.resolve("a"), new byte[500]), FileTime.fromMillis(0));
        Path log = Files.write(data.resolve("b"), new byte[500]);
        Disks.tear(data, new Random(1));
        assertThat(sealed).hasSize(500);
        assertThat(Files.size(log)).isBetween(436L, 499L);
    }

    @Test
    void aFlipChangesOneBit() throws IOException {
        Path file = Files.write(data.resolve("log"), new byte[500]);
        Disks.flip(data, new Random(1));
        assertThat(file).hasSize(500);
        assertThat(BitSet.valueOf(Files.readAllBytes(file)).cardinality()).isOne();
    }
}
