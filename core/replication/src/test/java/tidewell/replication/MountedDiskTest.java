package tidewell.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidewell.replication.SoleReplica.entry;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tidewell.replication.storage.FileDisk;

/** The kernel's own failures, on file systems that the test mounts. */
// -Dmounts=true adds the kernel's own full disks and failed write-backs to the simulated ones. The gain was not
// measured. Off by default, since it needs root and loop devices. Turn it on after a change to how the log writes or
// syncs. See journal/decisions/what-the-log-assumes.md.
@EnabledIfSystemProperty(named = "mounts", matches = "true", disabledReason = "needs root and loop devices")
class MountedDiskTest {
    private static final int SMALL = 100;
    private static final int LARGE = 1 << 20;

    @TempDir
    Path root;

    private final Deque<Path> mounted = new ArrayDeque<>();
    private Path memory;

    @BeforeEach
    void mountMemory() throws Exception {
        memory = mount("memory", "-t", "tmpfs", "-o", "size=32m", "tmpfs");
    }

    @AfterEach
    void unmountAll() throws Exception {
        while (!mounted.isEmpty()) {
            unmount();
        }
    }

    @Test
    void aFullDiskCommitsNothingUntilThereIsSpace() throws Exception {
        Path folder = memory.resolve("log");
        try (var replica = new SoleReplica(new FileDisk(folder))) {
            replica.commit(entry(SMALL));
            fillMemory();
            replica.propose(entry(LARGE));

            assertThat(replica.awaitProblem()).contains("No space left on device");
            replica.sitThroughRetries();
            assertThat(replica.applied).hasSize(1);
            freeMemory();
            replica.await(() -> replica.applied.size() == 2);
        }
        assertThat(SoleReplica.replay(new FileDisk(folder))).isEqualTo(List.of(entry(SMALL), entry(LARGE)));
    }

    @Test
    void aReplicaStartsOnAFullDiskAndLeadsOnceThereIsSpace() throws Exception {
        Path folder = memory.resolve("log");
        try (var replica = new SoleReplica(new FileDisk(folder))) {
            replica.commit(entry(SMALL));
        }
        fillMemory();

        try (var replica = new SoleReplica(new FileDisk(folder))) {
            assertThat(replica.awaitProblem()).contains("No space left on device");
            assertThat(replica.log.leads()).isFalse();
            freeMemory();
            replica.commit(entry(LARGE));
            assertThat(replica.applied).isEqualTo(List.of(entry(SMALL), entry(LARGE)));
        }
    }

    @Test
    void anEntryWhoseSyncFailedIsOnTheDeviceWhenItCommits() throws Exception {
        Path folder = formatThinDevice().resolve("log");
        try (var replica = new SoleReplica(new FileDisk(folder))) {
            replica.commit(entry(SMALL));
            fillMemory();
            replica.propose(entry(LARGE));

            replica.awaitProblem();
            replica.sitThroughRetries();
            assertThat(replica.applied).hasSize(1);
            freeMemory();
            replica.await(() -> replica.applied.size() == 2);
        }
        dropCache();
        assertThat(SoleReplica.replay(new FileDisk(folder))).isEqualTo(List.of(entry(SMALL), entry(LARGE)));
    }

    @Test
    void whatADeadProcessLeftUnsyncedIsOnTheDeviceWhenItsSuccessorCommitsIt() throws Exception {
        Path folder = formatThinDevice().resolve("log");
        assertThat(SoleReplica.replay(new FileDisk(folder))).isEmpty();
        fillMemory();
        try (var neverSyncs = new SoleReplica(new FileDisk(folder, (_, _) -> {}))) {
            neverSyncs.commit(entry(LARGE));
        }

        try (var replica = new SoleReplica(new FileDisk(folder))) {
            replica.awaitProblem();
            freeMemory();
            replica.await(replica.log::leads);
            assertThat(replica.applied).isEqualTo(List.of(entry(LARGE)));
        }
        dropCache();
        assertThat(SoleReplica.replay(new FileDisk(folder))).isEqualTo(List.of(entry(LARGE)));
    }

    /** ext4 on a sparse image. While the memory is full, writes to new blocks succeed and their write-back fails. */
    private Path formatThinDevice() throws Exception {
        String image = memory.resolve("image").toString();
        run("truncate", "--size=256M", image);
        run("mkfs.ext4", "-q", "-b", "4096", "-N", "64", "-J", "size=4", "-E", "lazy_itable_init=0", image);
        // The journal and the tables lie here. They must stay writable, or the file system would shut down.
        run("fallocate", "--length=1M", image);
        run(
                "sh",
                "-c",
                "fallocate --length=4M --offset=$((4096 * $(debugfs -R 'bmap <8> 0' $0 2>/dev/null))) $0",
                image);
        return mountThinDevice();
    }

    private Path mountThinDevice() throws Exception {
        return mount("thin", "-o", "loop", memory.resolve("image").toString());
    }

    private void dropCache() throws Exception {
        unmount();
        mountThinDevice();
    }

    private void fillMemory() {
        assertThatThrownBy(() -> Files.write(memory.resolve("filler"), new byte[32 << 20]))
                .hasMessageContaining("No space left on device");
    }

    private void freeMemory() throws IOException {
        Files.delete(memory.resolve("filler"));
    }

    private Path mount(String name, String... what) throws Exception {
        Path place = Files.createDirectories(root.resolve(name));
        run(Stream.of(Stream.of("mount"), Stream.of(what), Stream.of(place.toString()))
                .flatMap(words -> words)
                .toArray(String[]::new));
        mounted.push(place);
        return place;
    }

    private void unmount() throws Exception {
        run("umount", "--lazy", mounted.pop().toString());
    }

    private static void run(String... command) throws Exception {
        var process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
