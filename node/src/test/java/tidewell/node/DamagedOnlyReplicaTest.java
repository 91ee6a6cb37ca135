package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.node.oncall.VouchCommand;
import tidewell.settlement.cli.BackupCommand;
import tidewell.settlement.cli.CheckpointCommand;
import tidewell.settlement.cli.RestoreCommand;

/** The runbook's two remedies for a flipped byte in a pool's only log. It has sealed a segment since its backup. */
@Timeout(120)
class DamagedOnlyReplicaTest extends BackupFixture {
    private final List<byte[]> sealed = new ArrayList<>();
    private Path data;
    private long lastEpoch;

    @BeforeEach
    void damage() throws Exception {
        data = NodeConfig.read(cluster.config(0)).data();
        apply("pools", "pool,sold_kw\na,100\n");
        apply("units", UNITS + units("a", 0, 6));
        target("a");
        succeed(new BackupCommand(), backup());
        for (int more = 0; more < 20; more++) {
            lastEpoch = target("a");
        }
        seal();
        cluster.stop(0);
        for (Path segment : filesIn("archive/a", ".segment")) {
            sealed.add(Files.readAllBytes(segment));
        }
        Path log = filesIn("pools/a", ".log").getFirst();
        byte[] bytes = Files.readAllBytes(log);
        bytes[bytes.length / 2] ^= -1;
        Files.write(log, bytes);
        cluster.start(0);
        Eventually.holds("it says so", () -> read("/v1/status").contains("found damage in"));
    }

    @Test
    void afterAVouchEpochsLeapAndNoSealedSegmentIsWrittenOver() throws Exception {
        Eventually.holds(
                "it is vouched for", () -> run(new VouchCommand(), 0).text().contains("no longer waits"));

        Eventually.holds("epochs have leapt", () -> target("a") > lastEpoch + 1_000_000);
        seal();
        assertAllThatWasSealedIsKept();
    }

    @Test
    void withItsLogMovedAwayItIsRestored() throws Exception {
        cluster.stop(0);
        Files.move(data.resolve("pools/a"), folder.resolve("damaged"));
        cluster.start(0);
        Eventually.holds("it is lost", () -> read("/v1/status").contains("on none of its replicas"));
        succeed(new RestoreCommand(), backup());

        assertThat(target("a")).isGreaterThan(lastEpoch);
        seal();
        assertAllThatWasSealedIsKept();
    }

    private void seal() {
        succeed(new CheckpointCommand(), "--pool=a", "--out=" + folder.resolve("checkpoint"));
    }

    private void assertAllThatWasSealedIsKept() throws IOException {
        var kept = new ArrayList<byte[]>();
        for (Path file : filesIn("archive/a", ".segment")) {
            kept.add(Files.readAllBytes(file));
        }
        assertThat(sealed).hasSizeGreaterThan(1);
        assertThat(kept).containsAll(sealed);
    }

    private List<Path> filesIn(String part, String ending) throws IOException {
        try (var files = Files.walk(data.resolve(part))) {
            return files.filter(file -> file.toString().endsWith(ending))
                    .sorted()
                    .toList();
        }
    }
}
