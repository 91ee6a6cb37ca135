package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.common.Folders;
import tidewell.node.oncall.VouchCommand;

@Timeout(300)
@Tag("slow")
class AdviceOfTheStatusTest extends BackupFixture {
    private static final String POOL = "pool,sold_kw\na,100\n";

    @Override
    int[] nodes() {
        return new int[] {0, 1, 2};
    }

    private Path data(int node) {
        return NodeConfig.read(cluster.config(node)).data();
    }

    @Test
    void aNewLogThatLacksAFounderHasNotRestartedAndNeedsNoWord() throws Exception {
        apply("pools", POOL);
        target("a");
        cluster.stop(2);

        Eventually.holds(
                "it is created",
                () -> cluster.send(0, "POST", "/v1/pools", "text/csv", "pool,sold_kw\nb,100\n")
                                .statusCode()
                        == 200);

        Eventually.holds(
                "it says so", () -> read("/v1/status").contains("a new log does not start until it hears from node 2"));
        assertThat(read("/v1/status")).doesNotContain("has restarted", "tidewell vouch");
    }

    @Test
    void aWordForDamageThatWasRefusedDoesNotTakeEffectLater() throws Exception {
        apply("pools", POOL);
        target("a");
        cluster.stop(nodes());
        Path log = Folders.list(data(0).resolve("pools/a"), ".log").getLast();
        byte[] bytes = Files.readAllBytes(log);
        bytes[bytes.length / 2] ^= -1;
        Files.write(log, bytes);
        cluster.start(0);
        Eventually.holds("it says so", () -> read("/v1/status").contains("found damage in"));

        Run refused = run(new VouchCommand(), 0, "--damaged", "--yes");
        cluster.start(1);
        Eventually.holds("the catalog is back", () -> {
            run(new VouchCommand(), 1);
            return cluster.node(0).core().catalog().informed();
        });
        cluster.node(0).core().catalog().confirm().join();

        assertThat(refused.status()).isNotZero();
        assertThat(read("/v1/status")).contains("found damage in");
        assertThat(refused.text()).contains("do not take this word", "need the catalog first");
    }

    @Test
    void aCatalogThatHangsOnItsDiskIsNamed() throws Exception {
        apply("pools", POOL);
        target("a");
        Path draft = data(0).resolve("catalog/directory.next");
        // To open a pipe that nobody reads hangs, as a disk can.
        Eventually.holds(
                "there is a pipe",
                () -> new ProcessBuilder("mkfifo", draft.toString()).start().waitFor() == 0);
        try {
            cluster.send(1, "POST", "/v1/pools", "text/csv", "pool,sold_kw\na,101\n");

            Eventually.holds("it says so", () -> read("/v1/status").contains("the catalog on node 0 is stuck"));
        } finally {
            try (var _ = new RandomAccessFile(draft.toFile(), "rw")) {
                Files.deleteIfExists(draft);
            }
        }
    }
}
