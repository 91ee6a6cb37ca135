package tidewell.desk.record.cli;

import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.testkit.ExpectedToFail;

class OutputsTest {
    /** The changelog opens an export to another user with a group, and the mode 750 on its folder. */
    @Test
    @ExpectedToFail("X314")
    void theTablesOfANewFolderAreOpenToTheGroupThatMayEnterIt(@TempDir Path root) throws IOException {
        Path export = root.resolve("export");
        Outputs.newFolder(export, folder -> {
            Outputs.file(folder.resolve("table.csv"), out -> out.write('a'));
            return true;
        });
        Set<PosixFilePermission> usual = Files.getPosixFilePermissions(Files.createFile(root.resolve("plain")));
        assumeTrue(usual.contains(GROUP_READ), "this umask closes every file");

        assertThat(Files.getPosixFilePermissions(export.resolve("table.csv"))).contains(GROUP_READ);
    }
}
