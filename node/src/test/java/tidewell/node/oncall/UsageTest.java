package tidewell.node.oncall;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.common.Folders;
import tidewell.node.runtime.ProcessClock;

class UsageTest {
    /** In a process of its own, since root may read anything until it gives that right up. */
    @Test
    void aFolderThatMayNotBeReadIsPassedOver(@TempDir Path data) throws Exception {
        Files.writeString(data.resolve("log"), "12345");
        Files.createDirectory(
                data.resolve("lost+found"),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("---------")));
        var words = new ArrayList<String>();
        if (Files.isReadable(data.resolve("lost+found"))) {
            words.addAll(List.of("setpriv", "--bounding-set=-dac_override,-dac_read_search"));
        }
        String java = ProcessHandle.current().info().command().orElseThrow();
        words.addAll(
                List.of(java, "-cp", System.getProperty("java.class.path"), Size.class.getName(), data.toString()));

        assertThat(new ProcessBuilder(words).start().getInputStream()).hasContent("5");
    }

    @Test
    void aSizeThatCannotBeMeasuredIsNotZero(@TempDir Path folder) throws IOException {
        Path beneathAFile = Files.createFile(folder.resolve("file")).resolve("data");

        assertThat(new Usage(beneathAFile, new ProcessClock()).folderBytes()).isNull();
    }

    static final class Size {
        public static void main(String[] args) throws IOException {
            System.out.print(Folders.bytes(Path.of(args[0])));
        }
    }
}
