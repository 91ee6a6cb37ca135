package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node whose copy of the catalog hangs on its disk says so, and keeps no client waiting for minutes. */
@Tag("slow")
class HungCatalogTest {
    @Test
    void itsListingsAreRefusedWithTheCause(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder, 1, null)) {
            cluster.start(0);
            cluster.enrol(null);
            // Opening a pipe waits for its other end.
            Path pipe = folder.resolve("data0/catalog/directory.next");
            Eventually.holds(
                    "the pipe is made",
                    () -> new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor() == 0);
            try {
                var listing = new FutureTask<>(() -> {
                    cluster.send(0, "POST", "/v1/pools", "text/csv", "pool,sold_kw\nnew,10\n");
                    return cluster.get(0, "/v1/pools");
                });
                Thread.startVirtualThread(listing);

                var answer = listing.get(60, TimeUnit.SECONDS);

                assertThat(answer.statusCode()).isEqualTo(503);
                assertThat(answer.body()).contains("disk", "Ask another node");
            } finally {
                try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
                    Files.deleteIfExists(pipe);
                }
            }
        }
    }
}
