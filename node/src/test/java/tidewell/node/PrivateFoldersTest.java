package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.ExportCommand;

/** A data folder, a backup and an export have owners' names, and the first also the pools' signing keys. */
@Timeout(120)
@Tag("slow")
class PrivateFoldersTest extends BackupFixture {
    private static final String PRIVATE = "rwx------";

    @Test
    void newOnesAreForTheirUserAlone() throws Exception {
        apply("pools", "pool,sold_kw\nup,100\n");
        apply("units", UNITS + units("up", 0, 2));
        target("up");
        Path export = folder.resolve("export");

        assertThat(run(new BackupCommand(), backup()).status()).isZero();
        Run exported = run(new ExportCommand(), "--pool", "up", "--out", export);

        assertThat(exported.status()).as(exported.text()).isZero();
        assertThat(modeOf(data())).isEqualTo(PRIVATE);
        assertThat(modeOf(backup())).isEqualTo(PRIVATE);
        assertThat(modeOf(export)).isEqualTo(PRIVATE);
    }

    /** As an earlier release left it, as somebody opened it to a group, and as a folder that all share. */
    @ParameterizedTest
    @CsvSource({"rwxr-xr-x,rwx------,false", "rwxr-x---,rwxr-x---,false", "rwxrwxrwx,rwxrwxrwx,true"})
    void oneThatIsOpenToAllIsClosedOrNamed(String before, String after, boolean named) throws IOException {
        cluster.stop(0);
        Files.setPosixFilePermissions(data(), PosixFilePermissions.fromString(before));

        cluster.start(0);

        assertThat(modeOf(data())).isEqualTo(after);
        assertThat(read("/v1/status").contains("every user of the machine can read"))
                .isEqualTo(named);
    }

    private Path data() {
        return NodeConfig.read(cluster.config(0)).data();
    }

    private static String modeOf(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }
}
