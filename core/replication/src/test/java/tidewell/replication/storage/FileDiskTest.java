package tidewell.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
    @Test
    void theNamesAboveAFolderAreSyncedEvenIfAnEarlierProcessMadeThem(@TempDir Path root) throws IOException {
        Path data = root.toRealPath();
        Path folder = Files.createDirectories(data.resolve("pools/p01"));

        assertThat(FileDisk.foldersAbove(folder)).startsWith(data.resolve("pools"), data);
    }
}
