package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.log.Second;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.query.LogRecord;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.query.Selection;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.series.QuarterSettling;
import tidewell.settlement.series.SeriesEvidence;
import tidewell.settlement.statement.Edition;

/** A pool works for some seconds of each hour from 08:00 on, and each page is sealed an hour after its rows. */
@Tag("slow")
class ExportedSeriesTest {
    private static final int HOURS = 9;

    private final Books books;
    private final Path export;

    ExportedSeriesTest(@TempDir Path root) throws IOException {
        books = new Books(root, Books.POOL, "Ada");
        export = root.resolve("export");
        for (int hour = 0; hour < HOURS; hour++) {
            long millis = hour * 3_600_000L;
            long second = Books.micros(millis) / 1_000_000;
            books.command(2L * hour + 1, millis, 5_000, 5_000);
            books.report(0, 2L * hour + 1, 5_000, 5_000);
            books.revise(Books.epoch(2L * hour + 2, millis + 4_000)
                    .addSeconds(Second.newBuilder().setAtS(second + 3).setDeliveredW(4_321)));
            books.replicas.pass(500);
            LedgerView view = books.replicas.view(2);
            var log = new LogRecord(view, Optional.of(view.tail()));
            books.replicas.ledger(0).file(QuarterSettling.pagesDue(new PoolRecord(log, List.of(), _ -> log), second));
            books.replicas.sealAll();
        }
    }

    @Test
    void anExportHasItsPeriodsSeriesAndVerifyGuardsIt() throws IOException {
        export("--from=2027-01-15T14:00Z", "--to=2027-01-15T14:01Z");
        Path series = export.resolve("series.csv");

        assertThat(Files.readAllLines(series))
                .hasSize(61)
                .anyMatch(row -> row.matches(".*14:00:03Z,.*,4.321,0,0,5,.*,good,{9}"));
        assertThat(export.resolve("evidence/0000000001.segment")).doesNotExist();
        assertThat(Desk.offline("verify", export).text()).contains("ok series.csv");

        Files.writeString(series, Files.readString(series).replace("4.321", "4.999"));
        assertThat(Desk.offline("verify", export).text()).containsPattern("FAILED .*series.csv");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noSegmentOfItsEvidenceCanBeTakenOutOrCutDown(boolean leavingAStub) throws IOException {
        export("--from=2027-01-15T12:00Z", "--to=2027-01-15T12:01Z");
        Path series = export.resolve("series.csv");
        String settled = Files.readString(series);
        String blanked = settled.replaceAll("(?m)^(20.*)(,[^,\n]*){3}(,[a-z_]*,{9})$", "$1,,,$3");
        assertThat(blanked).isNotEqualTo(settled);
        var evidence = new SegmentFolder(export.resolve("evidence"));

        for (long number = 1; number <= evidence.highest(); number++) {
            Path file = evidence.file(number);
            if (Files.exists(file)) {
                byte[] whole = Files.readAllBytes(file);
                byte[] stub = SegmentFile.stub(evidence.open(number).link());
                Files.delete(file);
                if (leavingAStub) {
                    Files.write(file, stub);
                }
                for (String table : List.of(blanked, settled)) {
                    Files.writeString(series, table);
                    assertThat(Desk.offline("verify", export).text())
                            .as("without segment %d", number)
                            .contains("FAILED");
                }
                Files.deleteIfExists(file);
                Files.write(file, whole);
            }
        }
    }

    @Test
    void norOneThatOnlyHasTheSettingsAfterThePeriod() throws IOException {
        export("--from=2027-01-15T12:30Z", "--to=2027-01-15T12:31Z");
        var evidence = new SegmentFolder(export.resolve("evidence"));
        evidence.cutToStub(evidence.open(6).link());

        Desk.Run run = Desk.offline("verify", export);
        assertThat(run.text()).contains("segment 6 is missing its rows");
        assertThat(run.status()).isOne();
    }

    @Test
    void aTableIsOkOnlyIfTheKeptCheckpointVouchesForIt() throws IOException {
        Path kept = keepACheckpointAndGoOn();
        export("--from=2027-01-15T16:00Z");

        Desk.Run older = Desk.offline("verify", export, "--checkpoint", kept);
        assertThat(older.text()).contains("UNVOUCHED settlement.csv", "ok notices.csv");
        assertThat(older.status()).isOne();
        assertThat(Desk.offline("verify", export, "--checkpoint", export.resolve("evidence/checkpoint.txt"))
                        .text())
                .contains("ok settlement.csv")
                .doesNotContain("UNVOUCHED");
    }

    @Test
    void anExportAsOfTheKeptCheckpointIsVouchedForThoughItsPeriodRuns() throws IOException {
        Path kept = keepACheckpointAndGoOn();
        export("--from=2027-01-15T16:00Z", "--checkpoint=" + kept);

        assertThat(Desk.offline("verify", export, "--checkpoint", kept).status())
                .isZero();
    }

    @Test
    void butBothCommandsSayIfItEndsBeforeItsPeriod() throws IOException {
        Path kept = keepACheckpointAndGoOn();

        assertThat(export("--day=2027-01-16", "--checkpoint=" + kept)).contains("warning", "before its period ends");
        assertThat(Desk.offline("verify", export).text()).contains("before its period ends");
    }

    @Test
    void soIsASeriesWhosePagesWereFinalByThen() throws IOException {
        Path kept = keepACheckpointAndGoOn();
        export("--from=2027-01-15T12:00Z", "--to=2027-01-15T12:01Z");

        Desk.Run run = Desk.offline("verify", export, "--checkpoint", kept);
        assertThat(run.text()).contains("ok series.csv");
        assertThat(run.status()).isZero();
    }

    private Path keepACheckpointAndGoOn() throws IOException {
        Path kept = export.resolveSibling("kept.txt");
        try (var desk = new Desk(books.replicas)) {
            desk.run("checkpoint", "--pool=p01", "--out=" + kept);
        }
        books.command(2L * HOURS + 1, HOURS * 3_600_000L, 5_000, 5_000);
        return kept;
    }

    @Test
    void aPeriodThatBeginsJustBeforeAQuarterHourHasItsSeries() throws IOException {
        export("--from=2027-01-15T12:14:55Z", "--to=2027-01-15T12:15:05Z");
        assertThat(Files.readAllLines(export.resolve("series.csv"))).hasSize(11);
    }

    @Test
    void anOlderExportIsNotAskedForWhatItsNodeLeftOut() throws IOException {
        long fromMicros = Books.micros(4 * 3_600_000L + 895_000);
        Selection period = Selection.period(fromMicros, fromMicros + 10_000_000);
        Selection rounded = Selection.period(fromMicros + 5_000_000, period.toMicros());
        LedgerView chain = books.replicas.view(2);

        assertThat(SeriesEvidence.of(chain, period, Edition.SEVENTH).segments())
                .isEqualTo(SeriesEvidence.of(chain, rounded, Edition.SEVENTH).segments());
    }

    @Test
    void whatHasNoPageYetIsNotSettledInIt() throws IOException {
        export("--from=2027-01-15T16:00Z");

        assertThat(export.resolve("series.csv")).content().contains(",4.321,0,0,,,,good");
    }

    @Test
    void aPeriodThatIsTooLongForASeriesIsExportedWithoutOne() throws IOException {
        assertThat(export("--from=2020-01-01T00:00Z")).contains("It has no series.csv", "400 days at most");

        assertThat(Desk.offline("verify", export).status()).isZero();
    }

    private String export(String... period) throws IOException {
        try (var desk = new Desk(books.replicas)) {
            Desk.Run run =
                    desk.run(Stream.concat(Stream.of("export", "--pool=p01", "--out=" + export), Stream.of(period))
                            .toArray());
            assertThat(run.status()).as(run.text()).isZero();
            return run.text();
        }
    }
}
