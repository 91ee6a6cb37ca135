package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RetentionChangeTest {
    @TempDir
    Path root;

    @Test
    void replicasAreWholeAfterRetentionIsRaised() throws IOException {
        var replicas = new Replicas(root, NothingIsLostTest.SHORT, Duration.ofMinutes(5));
        new FlakyPool(replicas, 3, 1).run(250);
        assertThat(replicas.folder(0).open(1).isStub()).isTrue();

        replicas.retention = Duration.ZERO;
        List.of(0, 1, 2).forEach(replicas::restart);
        replicas.pass(1_000);
        for (int second = 0; second < 200; second++) {
            assertThat(List.of(0, 1, 2)).allMatch(node -> replicas.ledger(node).whole());
            replicas.pass(1_000);
        }

        replicas.replaceDisk(1);
        replicas.pass(15_000);
        assertThat(replicas.ledger(1).whole()).isTrue();
    }

    /** A folder in its way stands for a disk that has no room for a second index. */
    @Test
    void aLoweredRetentionNeedsNoNewFile() throws IOException {
        var replicas = new Replicas(root, NothingIsLostTest.SHORT);
        new FlakyPool(replicas, 3, 1).run(250);
        Files.createDirectories(replicas.folder(0).path().resolve("links.former/full"));

        replicas.retention = Duration.ofMinutes(5);
        replicas.restart(0);
        replicas.pass(10_000);

        assertThat(replicas.folder(0).open(1).isStub()).isTrue();
    }

    @Test
    void norWaitsForTheStubsBeforeIt() throws IOException {
        var replicas = new Replicas(root, NothingIsLostTest.SHORT, Duration.ofMinutes(10));
        new FlakyPool(replicas, 3, 1).run(1_000);
        long first = 1;
        while (replicas.folder(0).open(first).isStub()) {
            first++;
        }
        assertThat(first).isGreaterThan(10);

        replicas.retention = Duration.ofMinutes(2);
        replicas.restart(0);
        replicas.pass(5_000);

        assertThat(replicas.folder(0).open(first).isStub()).isTrue();
    }

    @Test
    void rowsThatAnyPeerStillHasAreFetched() throws IOException {
        var replicas = new Replicas(root, NothingIsLostTest.SHORT);
        new FlakyPool(replicas, 3, 1).run(50);
        for (int node : List.of(0, 1)) {
            replicas.folder(node).cutToStub(replicas.folder(node).open(2).link());
        }

        replicas.replaceDisk(1);
        replicas.pass(5_000);
        assertThat(replicas.folder(1).open(2).isStub()).isFalse();

        replicas.pass(150_000);
        assertThat(replicas.folder(0).open(2).isStub()).isFalse();
    }
}
