package tidewell.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidewell.replication.SoleReplica.entry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.replication.storage.Disk;
import tidewell.replication.storage.FileDisk;

/** Linux reports a failed write-back once, and forgets the pages. Here they are lost at once, so that it shows. */
@Tag("slow")
class FailedSyncTest {
    @TempDir
    Path folder;

    private final AtomicBoolean nextSyncFails = new AtomicBoolean();

    @Test
    void anEntryIsWrittenAgainBeforeItCommits() throws Exception {
        try (var replica = new SoleReplica(diskThatLosesTheLast(1_000))) {
            replica.commit(entry(100));
            nextSyncFails.set(true);
            replica.propose(entry(5_000));

            assertThat(replica.awaitProblem()).contains("Input/output error");
            assertThat(replica.applied).containsExactly(entry(100));
            replica.await(() -> replica.applied.size() == 2);
        }
        assertThat(SoleReplica.replay(new FileDisk(folder))).containsExactly(entry(100), entry(5_000));
    }

    @Test
    void whatARestartFoundInTheCacheIsWrittenAgainToo() throws Exception {
        try (var replica = new SoleReplica(new FileDisk(folder))) {
            replica.commit(entry(5_000));
        }
        nextSyncFails.set(true);

        assertThat(SoleReplica.replay(diskThatLosesTheLast(1_000))).containsExactly(entry(5_000));

        assertThat(nextSyncFails).isFalse();
        assertThat(SoleReplica.replay(new FileDisk(folder))).containsExactly(entry(5_000));
    }

    /** The process died before it could cut them off. They read as sound, and no sync of that file writes them. */
    @Test
    void whatAnEarlierProcessFailedToSyncIsNotBelievedUntilItIsWrittenAgain(@TempDir Path cache) throws Exception {
        try (var replica = new SoleReplica(new FileDisk(folder))) {
            replica.commit(entry(5_000));
        }
        Path pagesThatSeemClean = Files.createLink(cache.resolve("log"), folder.resolve("0000000001.log"));
        assertThat(SoleReplica.replay(new FileDisk(folder))).containsExactly(entry(5_000));

        loseTheLast(1_000, pagesThatSeemClean);

        assertThat(SoleReplica.replay(new FileDisk(folder))).containsExactly(entry(5_000));
    }

    @Test
    void aBugInAWriteEndsTheReplicaAndDoesNotLeaveItWaiting() {
        var disk = new FileDisk(folder, (_, _) -> {
            throw new IllegalArgumentException("a bug");
        });
        try (var replica = new SoleReplica(disk)) {
            assertThatThrownBy(() -> replica.commit(entry(100))).hasRootCauseMessage("a bug");
        }
    }

    @Test
    void aFolderWhoseSyncFailedIsNotTrustedUntilARestart() throws Exception {
        nextSyncFails.set(true);
        var disk = new FileDisk(folder, (_, isFolder) -> {
            if (isFolder && nextSyncFails.getAndSet(false)) {
                throw new IOException("Input/output error");
            }
        });
        try (var replica = new SoleReplica(disk)) {
            assertThat(replica.awaitProblem()).contains("could not be synced", "needs a restart");
            replica.sitThroughRetries();
            assertThat(replica.log.leads()).isFalse();
        }
        assertThat(SoleReplica.replay(new FileDisk(folder))).isEmpty();
    }

    @Test
    void aLeaderWhoseStoreThrowsFailsAloud() throws Exception {
        try (var replica = new SoleReplica(new FileDisk(folder))) {
            replica.commit(entry(100));
            replica.clockFailsOnce = true;
            replica.log.propose(entry(200));

            assertThatThrownBy(replica::sitThroughRetries).hasMessageContaining("Raft has stopped in pool");
        }
    }

    private Disk diskThatLosesTheLast(int bytes) {
        return new FileDisk(folder, (_, isFolder) -> {
            if (!isFolder && nextSyncFails.getAndSet(false)) {
                loseTheLast(bytes, folder.resolve("0000000001.log"));
                throw new IOException("Input/output error");
            }
        });
    }

    private static void loseTheLast(int bytes, Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        Arrays.fill(content, content.length - bytes, content.length, (byte) 0);
        Files.write(file, content);
    }
}
