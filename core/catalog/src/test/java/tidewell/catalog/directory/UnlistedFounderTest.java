package tidewell.catalog.directory;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.wire.Delta;
import tidewell.common.InputException;

/** A disk of a cluster that was restored onto fewer nodes names one whose address no config has. */
class UnlistedFounderTest {
    @Test
    void theNodeDoesNotStartAndSaysWhy(@TempDir Path folder) {
        var stored = Delta.newBuilder().setVersion(1);
        stored.addPoolsBuilder()
                .setVersion(1)
                .addReplicas(7)
                .getSettingsBuilder()
                .setName("p0");
        new DirectoryFile(folder).save(Directory.founding(List.of()).with(stored.build()));

        assertThatThrownBy(() -> StoredNodes.in(folder, List.of()))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("the nodes [7], which `nodes` in the config lacks");
    }
}
