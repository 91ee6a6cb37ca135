package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.CheckpointCommand;
import tidewell.desk.record.cli.RestoreCommand;
import tidewell.desk.record.cli.VerifyCommand;
import tidewell.node.oncall.VouchCommand;

/** The runbook's two remedies for a flipped byte in a pool's only log. It has sealed a segment since its backup. */
@Timeout(120)
@Tag("slow")
class DamagedOnlyReplicaTest extends BackupFixture {
    private final List<byte[]> sealed = new ArrayList<>();
    private long lastEpoch;

    private void damage(String log) throws Exception {
        apply("pools", "pool,sold_kw,shards\na,100," + (log.equals("a") ? 1 : 2) + "\n");
        apply("units", UNITS + units("a", 0, 6));
        target("a");
        succeed(new BackupCommand(), backup());
        for (int more = 1; more <= 20; more++) {
            lastEpoch = target("a");
            if (more % 4 == 0) {
                seal();
            }
        }
        cluster.stop(0);
        for (Path segment : filesIn("archive/" + log, ".segment")) {
            sealed.add(Files.readAllBytes(segment));
        }
        Path file = filesIn("pools/" + log, ".log").getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= -1;
        Files.write(file, bytes);
        cluster.start(0);
        Eventually.holds("it says so", () -> read("/v1/status").contains("found damage in"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "a~1"})
    void afterAVouchEpochsLeapAndNoSealedSegmentIsWrittenOver(String damaged) throws Exception {
        damage(damaged);
        assertThat(run(new VouchCommand(), 0).text()).contains("do not take this word");
        assertThat(run(new VouchCommand(), 0, "--damaged").text()).contains("Nothing has changed", "--yes");

        Eventually.holds(
                "it is vouched for",
                () -> run(new VouchCommand(), 0, "--damaged", "--yes").text().contains("no longer waits"));

        if (damaged.equals("a")) {
            assertThat(target("a")).as("the very first epoch").isGreaterThan(lastEpoch + 1_000_000);
        }
        Eventually.holds("epochs have leapt", () -> target("a") > lastEpoch + 1_000_000);
        seal();
        assertAllThatWasSealedIsKept(damaged);
    }

    @Test
    void withItsLogMovedAwayItIsRestored() throws Exception {
        damage("a");
        cluster.stop(0);
        Files.move(data().resolve("pools/a"), folder.resolve("damaged"));
        cluster.start(0);
        Eventually.holds("it is lost", () -> read("/v1/status").contains("on none of its replicas"));
        succeed(new RestoreCommand(), backup());

        assertThat(target("a")).isGreaterThan(lastEpoch);
        seal();
        assertAllThatWasSealedIsKept("a");
    }

    private Path data() {
        return NodeConfig.read(cluster.config(0)).data();
    }

    private void seal() {
        succeed(new CheckpointCommand(), "--pool=a", "--out=" + folder.resolve("checkpoint"));
    }

    private void assertAllThatWasSealedIsKept(String log) throws IOException {
        var kept = new ArrayList<byte[]>();
        for (Path file : filesIn("archive/" + log, ".segment")) {
            kept.add(Files.readAllBytes(file));
        }
        assertThat(sealed).hasSizeGreaterThan(1);
        assertThat(kept).containsAll(sealed);
        succeed(new BackupCommand(), folder.resolve("second"));
        assertThat(new CommandLine(new VerifyCommand())
                        .execute(data().resolve("archive").toString()))
                .isZero();
    }

    private List<Path> filesIn(String part, String ending) throws IOException {
        try (var files = Files.walk(data().resolve(part))) {
            return files.filter(file -> file.toString().endsWith(ending))
                    .sorted()
                    .toList();
        }
    }
}
