package tidewell.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.RestoreCommand;
import tidewell.desk.record.cli.VerifyCommand;

/**
 * What each release stored opens whole. {@code packaging/sample} had the release itself write the files, and note the
 * digests of its own answers. Its node was killed with sealed segments, a snapshot, and unsealed entries after that.
 * Of 0.4.0 there is an early build, and the release itself: plain, and split in two with awards and a schedule.
 * Those from 0.5.0 on are split too, and their records have counters.
 */
@Timeout(120)
@ParameterizedClass
@ValueSource(
        strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.4.0-final", "0.4.0-shards", "0.5.0", "0.6.0", "0.7.0", "0.8.0"
        })
@Tag("slow")
class ReleasedDataTest {
    private static final int LAST_SEQ = 100;

    /** A row of that kind, with its {@code raised_us}. No other number in it has so many digits. */
    private static final Pattern UNCONFIRMED = Pattern.compile("(?m)^p01,\\d+,unconfirmed,.*,(\\d{16}),.*\n");

    private final Instant started = Instant.now();

    @Parameter
    String release = "";

    @TempDir
    Path folder;

    @BeforeEach
    void unpack() throws IOException {
        try (var zip = new ZipInputStream(
                new ZstdInputStream(getClass().getResourceAsStream("/released/" + release + ".zip.zst")))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (entry.isDirectory()) {
                    Files.createDirectories(folder.resolve(entry.getName()));
                } else {
                    Files.copy(zip, folder.resolve(entry.getName()));
                }
            }
        }
    }

    @Test
    void itsDataFolderGivesTheSameAnswersAndCarriesOn() throws Exception {
        Files.move(folder.resolve("data"), folder.resolve("data0"));
        try (var cluster = new TestCluster(folder, 1, null)) {
            cluster.start(0);
            awaitReady(cluster);
            for (String table : List.of("settlement.csv", "revisions.csv", "notices.csv", "roster.csv")) {
                expectAnswer(cluster, table, table);
            }
            expectCounters(cluster);

            assertThat(cluster.finalStatus(0, "p01", "{\"seq\": 7, \"target_kw\": 1}"))
                    .isEqualTo(409);
            assertThat(cluster.accepted(0, "p01", LAST_SEQ + 1, 1)).isGreaterThan(LAST_SEQ);
            run(new BackupCommand(), folder.resolve("backup"), "--node", cluster.address(0));
        }
        verify("backup");
    }

    @Test
    void itsBackupIsRestored() throws Exception {
        verify("backup");
        try (var cluster = new TestCluster(folder, 1, null)) {
            cluster.start(0);
            run(new RestoreCommand(), folder.resolve("backup"), "--node", cluster.address(0));
            awaitReady(cluster);

            expectAnswer(cluster, "settlement.csv", "backed-up.csv");
            expectCounters(cluster);
            Eventually.holds(
                    "the units are enrolled",
                    () -> cluster.get(0, "/v1/pools/p01/roster.csv").body().contains("u4"));
            expectAnswer(cluster, "roster.csv", "roster.csv");
        }
    }

    @Test
    void itsExportsAreVerified() {
        assertThat(verify("export-csv")).contains("ok settlement.csv");
        assertThat(verify("export-parquet")).contains("ok settlement.parquet");
    }

    private static void awaitReady(TestCluster cluster) throws Exception {
        Eventually.holds(
                "the pool is ready",
                () -> TestCluster.json(cluster.get(0, "/v1/status"))
                                .at("/pools/0/whole")
                                .asBoolean(false)
                        && cluster.get(0, "/v1/ready").statusCode() == 200);
    }

    private void expectAnswer(TestCluster cluster, String table, String noted) throws Exception {
        String whole = cluster.get(0, "/v1/pools/p01/" + table).body();
        String body = table.equals("notices.csv") ? withoutNewNotices(whole) : whole;
        // Columns are only ever added at the end, and none that was added holds a comma. None was since 0.8.0.
        List<String> columns = List.of(body.lines().findFirst().orElseThrow().split(",", -1));
        int added = release.equals("0.8.0") ? 0 : columns.size() - 1 - columns.indexOf(lastReleasedColumn(table));
        byte[] answer = body.replaceAll("(,[^,\\n]*){" + added + "}\\n", "\n").getBytes(UTF_8);
        String digest =
                HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(answer));
        assertThat(Files.readAllLines(folder.resolve("answers.sha256")))
                .as(whole)
                .contains(digest + "  " + noted);
    }

    /** Only statements and the series show them. Their arithmetic may improve, so they have no digest. */
    private void expectCounters(TestCluster cluster) throws Exception {
        long firstMicros = column(cluster, "revisions.csv", "proposed_us")
                .mapToLong(Long::parseLong)
                .min()
                .orElseThrow();
        var day = LocalDate.ofInstant(Instant.EPOCH.plus(firstMicros, ChronoUnit.MICROS), ZoneOffset.UTC);
        String owners = "owners.csv?day=" + day;
        double delivered = sum(cluster, owners, "delivered_up_kwh") + sum(cluster, owners, "delivered_down_kwh");
        assertThat(column(cluster, "series.csv?step=10&day=" + day, "quality")).contains("unknown");
        assertThat(column(cluster, "series.csv?step=10&day=" + day, "target_kw"))
                .anyMatch(kw -> !kw.isEmpty());
        assertThat(column(cluster, "series.csv?step=10&resettle=true&day=" + day, "settled_kw"))
                .anyMatch(kw -> kw.matches("-?[1-9].*"));
        var modelledShare = assertThat(sum(cluster, owners, "modelled_kwh") / delivered);
        if (release.compareTo("0.5.0") < 0) {
            modelledShare.isGreaterThan(0.95);
        } else {
            modelledShare.isLessThan(0.05);
        }
    }

    private static double sum(TestCluster cluster, String table, String name) throws Exception {
        return column(cluster, table, name).mapToDouble(Double::parseDouble).sum();
    }

    private static Stream<String> column(TestCluster cluster, String table, String name) throws Exception {
        List<List<String>> rows = cluster.get(0, "/v1/pools/p01/" + table)
                .body()
                .lines()
                .map(line -> List.of(line.split(",", -1)))
                .toList();
        return rows.stream().skip(1).map(cells -> cells.get(rows.getFirst().indexOf(name)));
    }

    /** A node that is slow to find its coordinator warns of that, and the warning joins the record. */
    private String withoutNewNotices(String table) {
        long fromMicros = ChronoUnit.MICROS.between(Instant.EPOCH, started);
        long toMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        return UNCONFIRMED.matcher(table).replaceAll(row -> {
            long raisedMicros = Long.parseLong(row.group(1));
            return raisedMicros >= fromMicros && raisedMicros <= toMicros ? "" : "$0";
        });
    }

    private String lastReleasedColumn(String table) {
        boolean early = List.of("0.1.0", "0.2.0", "0.3.0").contains(release);
        boolean late = release.compareTo("0.6.0") >= 0;
        return switch (table) {
            case String name when late && name.equals("settlement.csv") -> "doubt_j";
            case String name when late && name.equals("revisions.csv") -> "order";
            case String name when late && name.equals("roster.csv") -> "meter_error_pct";
            case "settlement.csv" -> early ? "proposed_us" : "impossible";
            case "revisions.csv" ->
                early
                        ? "outdated"
                        : release.equals("0.4.0") ? "shard" : release.startsWith("0.4.") ? "carried_on" : "if_heard_kw";
            case "notices.csv" -> early ? "raised_us" : release.startsWith("0.4.") ? "repeat" : "awaiting_meters";
            case "roster.csv" -> early ? "superseded" : "owner_from";
            default -> throw new IllegalArgumentException(table);
        };
    }

    private String verify(String name) {
        return run(new VerifyCommand(), folder.resolve(name), "--checkpoint", folder.resolve("kept.txt"));
    }

    private static String run(Object command, Object... arguments) {
        var printed = new StringWriter();
        int status = new CommandLine(command)
                .setOut(new PrintWriter(printed))
                .setErr(new PrintWriter(printed))
                .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
        assertThat(status).as(printed.toString()).isZero();
        return printed.toString();
    }
}
