package tidewell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import tidewell.node.NodeConfig;

/** What means another place never becomes a local folder of that name. Nothing is run. */
class RemotePathsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "backup s3://bucket/tidewell",
                "backup s3:bucket",
                "backup me@vault:/srv/tidewell",
                "backup 10.0.0.12:backups",
                "restore https://vault.example/tidewell",
                "pki init sftp://vault/pki --hosts a",
                "export --pool p --out=gs://bucket/p"
            })
    void everyCommandRefusesAUrlOrAnotherMachine(String line) {
        assertThatThrownBy(() -> parse(line))
                .isInstanceOf(ParameterException.class)
                .hasMessageContaining("only local paths");
    }

    @Test
    void andAHomeThatNoShellExpanded() {
        assertThatThrownBy(() -> parse("export --pool p --out=~/p")).hasMessageContaining("only a shell expands");
    }

    @ParameterizedTest
    @ValueSource(strings = {"./s3:bucket", "/mnt/a:b", "backup-2027-01-10T08:15:00Z", "~$book", "a/~/b"})
    void aLocalNameIsTakenAsItIs(String name) {
        assertThat(parse("backup " + name).subcommand().matchedPositional(0).<Path>getValue())
                .isEqualTo(Path.of(name));
    }

    @Test
    void aConfigIsReadByTheSameRule(@TempDir Path folder) throws IOException {
        Path config = Files.writeString(folder.resolve("node.yaml"), """
                node: 0
                data: nfs://vault/tidewell
                nodes:
                  - {id: 0, host: 127.0.0.1, peer_port: 1, http_port: 2, mqtt_port: 3}
                """);

        assertThatThrownBy(() -> NodeConfig.read(config)).hasMessageContainingAll("data", "only local paths");
    }

    private static ParseResult parse(String line) {
        String[] words = line.split(" ");
        return Main.commandFor(words).parseArgs(words);
    }
}
