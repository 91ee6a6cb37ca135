package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Counted;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.log.Order;
import tidewell.protocol.unit.Report;

/** A restore or a vouch has put another chain in the place of the one that a statement was issued from. */
@Tag("slow")
class CorrectionAfterARestoreTest {
    private static final long HOUR = 3_600_000;

    @TempDir
    Path root;

    private int records;

    @Test
    void aShorterChainThatKnowsMoreOfTheDayCorrectsIt() throws IOException {
        issue(record(3, 2, true));

        Desk.Run run = issue(record(3, 3, false));

        assertThat(run.text()).contains("correction-1");
        assertThat(run.status()).isZero();
    }

    @Test
    void aChainThatLacksCommandsOrRecordsTakesNothingBackHoweverLongItIs() throws IOException {
        issue(record(4, 3, false));

        for (Books restored : List.of(record(3, 3, true), record(4, 2, true))) {
            Desk.Run run = issue(restored);
            assertThat(run.text()).contains("stands");
            assertThat(run.status()).isEqualTo(2);
        }
        assertThat(root.resolve("out/p01/2027-01-15_UTC/correction-1")).doesNotExist();
    }

    @Test
    void newCommandsDoNotMakeUpForLostOnes() throws IOException {
        issue(record(4, 4, false));
        Books restored = record(2, 2, false);
        for (int epoch = 1_001; epoch <= 1_005; epoch++) {
            restored.command(epoch, epoch * 100L, 4_000, -1_000);
            restored.report(0, epoch, -1_000, 100);
        }

        assertThat(issue(restored).text()).contains("stands");
    }

    @Test
    void norOneOwnersLateRecordsForAnothersLostOnes() throws IOException {
        issue(withRecordsOf("Birch", 0, 1));

        assertThat(issue(withRecordsOf("Birch", 1, 2)).text()).contains("stands");
    }

    @Test
    void norThoseOfTheSameOwner() throws IOException {
        issue(withRecordsOf("Ash", 0, 1));

        assertThat(issue(withRecordsOf("Ash", 1, 2)).text()).contains("stands");
    }

    @Test
    void norAsManyOtherCommands() throws IOException {
        issue(record(2, 2, false));
        Books restored = record(1, 1, false);
        restored.command(1_001, 4_000, 4_000, -1_000);
        restored.report(0, 1_001, -1_000, 2_000);

        assertThat(issue(restored).text()).contains("stands");
    }

    /** A unit's later record shows the command before as refused, and not as unreported. */
    @Test
    void norALateRecordForTheLostOneBeforeIt() throws IOException {
        issue(record(2, 1, false));
        Books restored = record(2, 0, false);
        restored.report(0, 2, 500, 2_000);

        assertThat(issue(restored).text()).contains("stands");
    }

    @Test
    void anIssueOfAnEarlierReleaseIsCorrectedByItsOwnChainAlone() throws IOException {
        Books books = record(3, 2, true);
        issue(books);
        Files.delete(root.resolve("out/p01/2027-01-15_UTC/statement/grounds.csv.gz"));

        assertThat(issue(record(3, 3, false)).text()).contains("stands");
        books.report(0, 3, 1_000, 2_000);
        assertThat(issue(books).text()).contains("correction-1");
    }

    @Test
    void theSameChainFinishesAQuarterHourThatWasUnderWay() throws IOException {
        Books books = record(2, 2, false);
        issue(books);
        books.command(3, 6_000, 4_000, 1_000);

        assertThat(issue(books).text()).contains("correction-1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"statement", "correction-1"})
    void theLatestIssueStaysSoWhenAnEarlierOneIsMovedAway(String superseded) throws IOException {
        Books books = record(3, 1, false);
        issue(books);
        books.report(0, 2, 1_000, 2_000);
        issue(books);
        books.report(0, 3, 1_000, 2_000);
        assertThat(issue(books).text()).contains("correction-2");
        Path moved = root.resolve("out/p01/2027-01-15_UTC").resolve(superseded);
        Files.move(moved, root.resolve("elsewhere"));

        assertThat(issue(books).text()).contains("correction-2");
        assertThat(moved).doesNotExist();
    }

    private Books withRecordsOf(String secondOwner, int slot, int reported) {
        var books = new Books(root.resolve("record" + ++records), Books.POOL, "Ash", secondOwner);
        for (int epoch = 1; epoch <= 2; epoch++) {
            books.command(epoch, epoch * 2_000L, 4_000, 1_000, 1_000);
            if (epoch <= reported) {
                books.report(slot, epoch, 1_000, 2_000);
            }
        }
        return books;
    }

    @Test
    void norOneThatLacksAvailability() throws IOException {
        issue(available(300));

        assertThat(issue(available(120)).text()).contains("stands");
    }

    @Test
    void norOneThatLacksTargetsWhichNoUnitWasCommandedFor() throws IOException {
        Books dark = record(2, 2, false);
        for (int epoch = 3; epoch <= 20; epoch++) {
            dark.revise(Books.epoch(epoch, epoch * 2_000L).setTargetW(50_000));
        }
        issue(dark);

        assertThat(issue(record(2, 2, false)).text()).contains("stands");
    }

    @Test
    void norOneThatLacksADoubtOfTheNextDay() throws IOException {
        issue(goingOnTheNextDay(true));

        assertThat(issue(goingOnTheNextDay(false)).text()).contains("stands");
    }

    private Books goingOnTheNextDay(boolean doubting) {
        Books books = record(2, 2, false);
        books.command(3, 20 * HOUR, 1_000, 0);
        if (doubting) {
            books.report(0, 3, 0, 1_000, false, new Counted(1, 0, 0, 0, 0, 0).stating(100_000));
        }
        return books;
    }

    @Test
    void norOneThatLacksATradeOfARest() throws IOException {
        issue(restingOverTheDay(2, 50_000));

        assertThat(issue(restingOverTheDay(1_001, 0)).text()).contains("stands");
    }

    @Test
    void norOneWhoseTradesRetentionHasTaken() throws IOException {
        Books books = restingOverTheDay(2, 50_000);
        issue(books);

        assertThat(issuePastRetention(books)).contains("stands");
    }

    /** 0.6.0 wrote a zero where it did not know. */
    @ParameterizedTest
    @CsvSource({"0, correction-1", "50000, stands"})
    void unlessAnOlderIssueStatedNone(long watts, String outcome) throws IOException {
        Books books = restingOverTheDay(2, watts);
        issue(books);
        Path issued = root.resolve("out/p01/2027-01-15_UTC/statement/statement.csv");
        Files.writeString(issued, Files.readString(issued).replace("unmatched_", "older_"));

        assertThat(issuePastRetention(books)).contains(outcome);
    }

    @ParameterizedTest
    @CsvSource({"9000, true", "0, false"})
    void anOlderIssueThatLacksTheEnergyOfLostCommandsIsCorrected(int watts, boolean corrected) throws IOException {
        Books books = record(1, 1, true);
        books.command(1_000, 60_000, 4_000, 0);
        books.report(0, 2, watts, 2_000);
        issue(books);
        for (String table : List.of("statement.csv", "owners.csv")) {
            Path issued = root.resolve("out/p01/2027-01-15_UTC/statement").resolve(table);
            Files.writeString(issued, Files.readString(issued).replaceAll("(,[^,\\r\\n]*){2}(\\R)", "$2"));
        }

        assertThat(issue(books).text().contains("correction-1")).isEqualTo(corrected);
    }

    private String issuePastRetention(Books books) throws IOException {
        books.replicas.folder(2).cutToStub(books.replicas.view(2).link(1));
        books.replicas.folder(2).cutToStub(books.replicas.view(2).link(2));
        Path archive = books.replicas.folder(2).path().getParent();
        return Desk.offline("statement", "--day=2027-01-15", "--archive=" + archive, "--out", root.resolve("out"))
                .text();
    }

    @Test
    void anOrderThatWasLiftedBeforeTheDayBarsNoCorrection() throws IOException {
        var books = new Books(root.resolve("record"), Books.POOL, "Ash");
        books.revise(Books.epoch(1, -10 * HOUR)
                .setOrder(Order.newBuilder().setKind(Order.Kind.STOP).setNumber(1)));
        issue(books);
        books.revise(Books.epoch(2, -9 * HOUR));
        books.command(3, 0, 4_000, 1_000);

        assertThat(issue(books).text()).contains("correction-1");
    }

    /** So much was traded for an hour of it, which the settings have forgotten when the pool goes on. */
    private Books restingOverTheDay(long nextEpoch, long watts) {
        var settings = Books.POOL.toBuilder();
        long second = Books.micros(0) / 1_000_000;
        var steps = settings.getScheduleBuilder().getEnergyBuilder();
        steps.addFromS(second).addWatts(watts).addFromS(second + 3_600).addWatts(0);
        var books = new Books(root.resolve("record" + ++records), settings.build(), "Ash");
        books.revise(Books.epoch(1, -40 * HOUR));
        books.replicas.sealAll();
        steps.clear().addFromS(second + 3_600).addWatts(0);
        books.enrol(settings.build());
        books.replicas.warn(1, Books.micros(39 * HOUR));
        books.replicas.sealAll();
        books.revise(Books.epoch(nextEpoch, 40 * HOUR));
        return books;
    }

    @Test
    void oneDaysFailureStopsNoOtherAndLeavesNoSumWithoutIt() throws IOException {
        Path blocked = Files.createDirectories(root.resolve("out/p01")).resolve("2027-01-02_UTC");
        Files.writeString(blocked, "not a folder");
        try (var desk = new Desk(record(2, 2, false).replicas)) {
            desk.run("backup", root.resolve("backup"));
        }

        Desk.Run run = Desk.offline(
                "statement", "--month=2027-01", "--archive", root.resolve("backup"), "--out", root.resolve("out"));

        assertThat(run.status()).isEqualTo(2);
        assertThat(run.text()).contains("pool p01: 2027-01-02:", "has no sums");
        assertThat(root.resolve("out/p01/2027-01-15_UTC/statement")).exists();
        assertThat(root.resolve("out/p01/2027-01_UTC")).doesNotExist();
    }

    @Test
    void aMonthSumsTheStatementThatStands() throws IOException {
        issue(record(4, 4, false));

        try (var desk = new Desk(record(2, 2, false).replicas)) {
            desk.run("backup", root.resolve("backup"));
        }
        Desk.Run run = Desk.offline(
                "statement", "--month=2027-01", "--archive", root.resolve("backup"), "--out", root.resolve("out"));

        assertThat(run.text()).contains("stands");
        assertThat(root.resolve("out/p01/2027-01_UTC/statement/owners.csv"))
                .content()
                .contains(",4,0,0,0,");
    }

    @Test
    void aMonthIsUnfinishedWhileADayThatItSumsIs() throws IOException {
        issue(record(4, 4, false));
        Books restored = record(2, 2, true);
        restored.command(1_001, 18 * 24 * HOUR, 4_000, 1_000);

        Desk.Run run = issueMonthFromABackupOf(restored);

        assertThat(run.text()).contains("stands");
        assertThat(root.resolve("out/p01/2027-01_UTC/statement/unfinished.txt"))
                .content()
                .contains("2027-01-15");
    }

    @Test
    void aBackupFinishesADayAfterWhichThePoolRested() throws IOException {
        Books books = record(2, 2, true);
        books.replicas.pass(20 * HOUR);

        issueMonthFromABackupOf(books);

        assertThat(root.resolve("out/p01/2027-01-15_UTC/statement")).isDirectoryNotContaining("glob:**/unfinished.txt");
    }

    private Desk.Run issueMonthFromABackupOf(Books books) throws IOException {
        try (var desk = new Desk(books.replicas)) {
            desk.run("backup", root.resolve("backup"));
        }
        return Desk.offline(
                "statement", "--month=2027-01", "--archive", root.resolve("backup"), "--out", root.resolve("out"));
    }

    @Test
    void onePoolsFailureStopsNoOther() throws IOException {
        var other = new Books(root.resolve("other"), Pools.defaults("p00", 100_000), "Ash");
        other.command(1, 0, 4_000, 1_000);
        Files.writeString(Files.createDirectories(root.resolve("out")).resolve("p00"), "not a folder");
        try (var desk = new Desk(List.of(other.replicas, record(1, 1, false).replicas), List.of(), null)) {
            Desk.Run run =
                    desk.run("statement", "--pool=gone,p00,p01", "--day=2027-01-15", "--out", root.resolve("out"));

            assertThat(run.text()).contains("pool gone:", "pool p00:");
            assertThat(run.status()).isEqualTo(2);
        }
        assertThat(root.resolve("out/p01/2027-01-15_UTC/statement")).exists();
    }

    private Books record(int commands, int reported, boolean aSegmentEach) {
        var books = new Books(root.resolve("record" + ++records), Books.POOL, "Ash");
        for (int epoch = 1; epoch <= commands; epoch++) {
            books.command(epoch, epoch * 2_000L, 4_000, 1_000);
            if (epoch <= reported) {
                books.report(0, epoch, 1_000, 2_000);
            }
            if (aSegmentEach) {
                books.replicas.sealAll();
            }
        }
        return books;
    }

    private Books available(int seconds) {
        Books books = record(1, 1, false);
        var report = Report.newBuilder()
                .setDischargeLimitW(6_000)
                .setChargeLimitW(6_000)
                .build();
        for (int second = 0; second < seconds; second += 2) {
            List.of(0, 1, 2).forEach(node -> books.replicas.ledger(node).heard(ReportRow.of(report)));
            books.replicas.pass(2_000);
        }
        books.command(2, 400_000, 4_000, 1_000);
        return books;
    }

    private Desk.Run issue(Books books) throws IOException {
        try (var desk = new Desk(books.replicas)) {
            return desk.run("statement", "--pool=p01", "--day=2027-01-15", "--out", root.resolve("out"));
        }
    }
}
