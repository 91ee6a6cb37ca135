package tidewell.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The flight recorder tells which paths were synced. */
class DurableTest {
    @TempDir
    Path root;

    @Test
    void aWriteToAFullDiskLeavesTheOldFileAndNoDraft() throws IOException {
        Path place = Files.writeString(root.resolve("label"), "old");
        Path draft = Files.createSymbolicLink(root.resolve("draft"), Path.of("/dev/full"));

        assertThatThrownBy(() -> Durable.write(draft, new byte[100], place)).isInstanceOf(IOException.class);

        assertThat(root.toFile().list()).containsExactly("label");
        assertThat(place).hasContent("old");
    }

    @Test
    void contentIsSyncedUnderItsOldNameAndThenEveryFolderThatGainsAName() throws IOException {
        List<Path> synced = new CopyOnWriteArrayList<>();
        try (var recording = new RecordingStream()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.onEvent(
                    event -> synced.add(Path.of(event.getString("path")).normalize()));
            recording.startAsync();
            Path draft = Durable.createFolder(root.resolve("backups/draft"));
            Files.writeString(draft.resolve("units.csv"), "unit");
            Durable.install(draft, root.resolve("backups/north"));
            recording.stop();
        }

        assertThat(root.resolve("backups/north/units.csv")).hasContent("unit");
        assertThat(synced)
                .map(path -> root.relativize(path).toString())
                .containsExactly("", "backups", "backups/draft", "backups/draft/units.csv", "backups");
    }

    /** A sync of /dev/null fails. A descriptor that was opened anew would find a sound file under the name. */
    @Test
    void theDescriptorThatWroteADraftIsAskedWhetherItWasKept() throws IOException {
        Path place = Files.writeString(root.resolve("label"), "old");
        Path name = Files.createSymbolicLink(root.resolve("draft"), Path.of("/dev/null"));
        try (var draft = new DraftFile(name)) {
            draft.out().write(new byte[100]);
            Files.delete(name);
            Files.createFile(name);

            assertThatThrownBy(() -> draft.install(place)).isInstanceOf(IOException.class);
        }
        assertThat(root.toFile().list()).containsExactly("label");
        assertThat(place).hasContent("old");
    }
}
