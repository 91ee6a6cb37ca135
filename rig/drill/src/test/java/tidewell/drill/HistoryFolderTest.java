package tidewell.drill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.common.InputException;

class HistoryFolderTest {
    @TempDir
    Path out;

    @Test
    void anEarlierHistoryIsReplacedAndOtherFilesStay() throws IOException {
        HistoryFolder.claim(out).close();
        Path stale =
                Files.createFile(Files.createDirectory(out.resolve("power")).resolve("7.csv"));
        Path notes = Files.createFile(out.resolve("notes.txt"));
        HistoryFolder.claim(out).close();
        assertThat(stale).doesNotExist();
        assertThat(notes).exists();
    }

    @Test
    void filesThatNoDrillWroteAreNeverDeleted() throws IOException {
        Path theirs =
                Files.createFile(Files.createDirectory(out.resolve("reports")).resolve("annual.pdf"));
        assertThatThrownBy(() -> HistoryFolder.claim(out))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("reports is in the way");
        assertThat(theirs).exists();
    }
}
