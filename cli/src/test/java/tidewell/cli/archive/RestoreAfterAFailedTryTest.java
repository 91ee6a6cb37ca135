package tidewell.cli.archive;

import java.io.IOException;

/** All that a restore promises also holds for one that follows a failed try. */
class RestoreAfterAFailedTryTest extends RestoreTest {
    @Override
    void beforeRestore() throws IOException {
        failToRestore();
    }
}
