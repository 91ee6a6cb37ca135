package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.common.CheckedLines;
import tidewell.common.Folders;
import tidewell.desk.record.cli.CheckpointCommand;
import tidewell.desk.record.cli.VerifyCommand;

/** A byte flips in every file of one node of three. {@link RevokedSerialsTest} has the one file that needs TLS. */
@Timeout(300)
@Tag("slow")
class EveryKindOfFileTest extends BackupFixture {
    @Override
    int[] nodes() {
        return new int[] {0, 1, 2};
    }

    @Test
    void theNodeMendsItselfAnswersAsBeforeAndComesToRest() throws Exception {
        Path data = NodeConfig.read(cluster.config(0)).data();
        Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        String period = "?from=" + start.minusSeconds(60) + "&to=" + start.plusSeconds(3_600);
        apply("pools", "pool,sold_kw\na,100\n");
        apply("units", UNITS + units("a", 0, 6));
        target("a");
        succeed(new CheckpointCommand(), "--pool=a", "--out=" + folder.resolve("checkpoint"));
        Eventually.holds(
                "it has a segment",
                () -> !Folders.list(data.resolve("archive/a"), ".segment").isEmpty());
        List<String> listings = listings();
        String revisions = read("/v1/pools/a/revisions.csv" + period);
        cluster.stop(1, 2);
        Eventually.holds("it keeps a warning", () -> !keptWarnings(data).isEmpty());
        cluster.stop(0);
        CheckedLines.write(Files.createDirectories(data.resolve("departures")).resolve("a"), List.of("2 0 0"));

        Set<String> kinds = flipAByteInEachFile(data);
        cluster.start(nodes());

        assertThat(kinds)
                .contains(
                        "label.yaml",
                        "catalog/directory",
                        "departures/a",
                        "pools/a/N.log",
                        "archive/a/N.segment",
                        "notices/N-running.all.notices",
                        "archive/a/links.cache",
                        "catalog/log/N.log",
                        "catalog/pages/a.N");
        Eventually.holds("it is ready", () -> cluster.get(0, "/v1/ready").statusCode() == 200);
        Eventually.holds(
                "its warnings are handed over", () -> keptWarnings(data).isEmpty());
        assertThat(listings()).isEqualTo(listings);
        assertThat(read("/v1/pools/a/revisions.csv" + period).lines())
                .containsAll(revisions.lines().toList());
        Eventually.holds(
                "its archive is sound",
                () -> run(new VerifyCommand(), data.resolve("archive")).status() == 0);
        for (String file : List.of("label.yaml", "departures/a")) {
            assertThat(CheckedLines.of(Files.readAllBytes(data.resolve(file))).whole())
                    .as(file)
                    .isTrue();
        }
        target("a");
    }

    private static List<Path> keptWarnings(Path data) {
        return Folders.list(data.resolve("notices"), ".notices");
    }

    private static Set<String> flipAByteInEachFile(Path data) throws IOException {
        var kinds = new TreeSet<String>();
        for (Path file : Folders.files(data).keySet()) {
            byte[] bytes = Files.readAllBytes(file);
            if (bytes.length > 0) {
                bytes[bytes.length / 2] ^= 1;
                Files.write(file, bytes);
                kinds.add(data.relativize(file).toString().replaceAll("\\d+", "N"));
            }
        }
        return kinds;
    }
}
