package tidewell.cli.archive;

import java.io.IOException;
import org.junit.jupiter.api.Tag;

/** All that a restore promises also holds for one that follows a failed try. */
@Tag("slow")
class RestoreAfterAFailedTryTest extends RestoreTest {
    @Override
    void beforeRestore() throws IOException {
        failToRestore();
    }
}
