package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static tidewell.settlement.Document.OWNERS;
import static tidewell.settlement.Document.STATEMENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Counted;
import tidewell.protocol.log.Prequalification;

/** What each kind of doubt adds to a statement's bounds. One unit gives 9 kW, in records of 2 s. */
@Tag("slow")
class BoundsTest {
    private static final int COUNTED = 1;
    private static final int BRIDGED = 3;
    private static final int CUT_SHORT = 5;
    private static final int AS_LAST_HEARD = 21;
    private static final int DOUBT_ALONE = 33;
    private static final int RECORD_JOULES = 18_000;

    /** What is allowed for the model, where the power rises from zero and falls back. */
    private static final double CALIBRATED_JOULES = 2_500;

    @TempDir
    Path root;

    /** The fifth record is as given. The last is a zero, which has all of the fall. */
    private Books books(int fifthMarks, int fifthDoubtJoules) {
        var books = new Books(root.resolve("nodes"), Books.POOL, "Ash");
        for (int epoch = 1; epoch <= 10; epoch++) {
            var counted = new Counted(epoch == 5 ? fifthMarks : COUNTED, epoch * 2_000, RECORD_JOULES, 0, 0, 0);
            books.command(epoch, epoch * 2_000L, 10_000, 9_000);
            books.report(
                    0,
                    epoch,
                    9_000,
                    2_000,
                    epoch == 1,
                    epoch == 5 && fifthDoubtJoules >= 0 ? counted.stating(fifthDoubtJoules) : counted);
        }
        books.command(11, 22_000, 10_000, 0);
        books.report(0, 11, 0, 10_000, false, new Counted(COUNTED, 22_000, 0, 0, 0, 0));
        return books;
    }

    private static void expectMargins(Books books, double lessJoules, double moreJoules) {
        for (Document document : List.of(STATEMENT, OWNERS)) {
            double best = books.sum(document, "delivered_up_kwh");
            assertThat((best - books.sum(document, "delivered_up_kwh_low")) * 3.6e6)
                    .as("less in %s", document)
                    .isBetween(lessJoules, lessJoules + CALIBRATED_JOULES);
            assertThat((books.sum(document, "delivered_up_kwh_high") - best) * 3.6e6)
                    .as("more in %s", document)
                    .isBetween(moreJoules, moreJoules + CALIBRATED_JOULES);
        }
    }

    /** It jumps 250 ms after each command, so the first of its counts shows nothing. */
    @Test
    void anOwnersBoundsHoldWhatAJumpCancelsBetweenTwoCounts() {
        var books = new Books(root.resolve("nodes"), Books.POOL, "Ash");
        for (int epoch = 1; epoch <= 40; epoch++) {
            int sign = epoch % 2 * 2 - 1;
            int joules = epoch == 1 ? 15_750 : 13_500;
            books.command(epoch, epoch * 2_000L, 10_000, sign * 9_000);
            books.report(
                    0,
                    epoch,
                    sign * joules / 2,
                    2_000,
                    epoch == 1,
                    new Counted(COUNTED, epoch * 2_000, sign > 0 ? joules : 0, sign < 0 ? joules : 0, 0, 0));
        }

        assertThat(books.sum(OWNERS, "delivered_up_kwh_high") * 3.6e6)
                .isBetween(20.0 * RECORD_JOULES, 21.0 * RECORD_JOULES);
    }

    /** It follows 200 ms late. Its fourth record is one count, in which 671 J of each direction have cancelled. */
    @Test
    void soDoThoseOfAPoolThatOneUnitTurns() {
        var books = new Books(root.resolve("nodes"), Books.POOL, "Ash");
        int[] watts = {-4_608, -3_500, -3_295, 4_504, 4_504, 4_504, 4_504, 0};
        int[] millis = {204, 73, 144, 371, 713, 1_290, 1_517, 3_000};
        int[] joules = {-18, -337, -644, 102, 3_211, 5_810, 6_833, 901};
        int clockMillis = 2_000;
        for (int i = 0; i < watts.length; i++) {
            var counted = new Counted(COUNTED, clockMillis, Math.max(0, joules[i]), Math.max(0, -joules[i]), 0, 0);
            books.command(i + 1, clockMillis, 3_000, watts[i]);
            books.report(0, i + 1, joules[i] * 1_000 / millis[i], millis[i], i == 0, counted);
            clockMillis += millis[i];
        }

        assertThat(books.sum(STATEMENT, "delivered_down_kwh_high") * 3.6e6).isBetween(1_670.0, 3_000.0);
    }

    /** It follows a second late, so the test's first record has 9 kJ that the pool was given. */
    @Test
    void theFallIntoATestIsInNoLaterRecord() {
        long second = Books.micros(0) / 1_000_000;
        var prequalification = Prequalification.newBuilder()
                .setFromS(second + 200)
                .setUntilS(second + 210)
                .addSlots(0)
                .setUnits(1);
        var books = new Books(root.resolve("nodes"), Books.POOL, "Ash");
        for (int epoch = 1; epoch <= 5; epoch++) {
            int joules = Math.clamp(epoch - 1, 0, 2) * RECORD_JOULES / 2;
            books.command(epoch, 188_000 + epoch * 2_000L, 10_000, epoch == 1 ? 0 : 9_000);
            books.report(0, epoch, joules / 2, 2_000, epoch == 1, new Counted(COUNTED, epoch * 2_000, joules, 0, 0, 0));
        }
        books.enrol(Books.POOL.toBuilder().setPrequalification(prequalification).build());
        books.command(6, 200_000, 10_000, 0);
        books.report(0, 6, 900, 10_000, false, new Counted(COUNTED, 12_000, 9_000, 0, 0, 0));
        books.enrol(Books.POOL);
        books.command(7, 240_000, 10_000, 0);
        books.report(0, 7, 0, 10_000, false, new Counted(COUNTED, 52_000, 0, 0, 0, 0));

        for (Document document : List.of(STATEMENT, OWNERS)) {
            assertThat(books.sum(document, "delivered_up_kwh") * 3.6e6).isCloseTo(4.0 * RECORD_JOULES, within(1_000.0));
        }
    }

    /** It has come from another pool, and its first command here is a zero. */
    @Test
    void whatIsLeftOfAnEarlierLoadIsInDoubt() {
        var books = new Books(root.resolve("nodes"), Books.POOL, "Ash");
        books.command(1, 2_000, 2_000, 0);
        books.report(0, 1, 900, 2_000, true, new Counted(COUNTED, 2_000, 1_800, 0, 0, 0));

        for (Document document : List.of(STATEMENT, OWNERS)) {
            assertThat(books.sum(document, "delivered_up_kwh") * 3.6e6).isCloseTo(1_800, within(10.0));
            assertThat(books.sum(document, "delivered_up_kwh_low")).isZero();
        }
    }

    /** Its counters stopped 10 s after the first zero, and the next came 48 s after that. */
    @Test
    void powerUnderAZeroMayHaveBegunWhileNothingWasCounted() {
        var books = new Books(root.resolve("nodes"), Books.POOL, "Ash");
        books.command(1, 2_000, 2_000, 0);
        books.report(0, 1, 0, 2_000, true, new Counted(COUNTED, 2_000, 0, 0, 0, 0));
        books.command(2, 62_000, 2_000, 0);
        books.report(0, 2, 9_000, 2_000, false, new Counted(COUNTED, 62_000, RECORD_JOULES, 0, 0, 0));

        for (Document document : List.of(STATEMENT, OWNERS)) {
            assertThat(books.sum(document, "delivered_up_kwh_high") * 3.6e6)
                    .isBetween(25.0 * RECORD_JOULES, 31.0 * RECORD_JOULES);
        }
    }

    @Test
    void aLoadThatGoesOnForLongIsInTheBoundsOfEachQuarterHour() {
        expectALongLoadInTheBounds(STATEMENT);
    }

    @Test
    void andInThoseOfItsOwner() {
        expectALongLoadInTheBounds(OWNERS);
    }

    /** Its inverter was out of reach for 40 minutes, and went on. Its next record states all of that as a doubt. */
    private void expectALongLoadInTheBounds(Document document) {
        var books = new Books(root.resolve("nodes"), Books.POOL, "Ash");
        books.command(1, 2_000, 2_000, 9_000);
        books.report(0, 1, 9_000, 2_000, true, new Counted(COUNTED, 2_000, RECORD_JOULES, 0, 0, 0));
        books.command(2, 2_404_000, 2_000, 0);
        books.report(0, 2, 0, 2_000, false, new Counted(COUNTED, 2_404_000, 0, 0, 0, 0).stating(9_000 * 2_400));

        assertThat(books.sum(document, "delivered_up_kwh_high", "quarter", Books.FIRST_QUARTER + 1))
                .isGreaterThanOrEqualTo(9 / 4.0);
    }

    /** The unit's next record has a fall, which would show that it never applied the second command, but for the restore. */
    @Test
    void aRecordAfterARestoreShowsNothingOfTheCommandsBefore() {
        var books = new Books(root.resolve("nodes"), Books.POOL, "Ash");
        books.command(1, 2_000, 10_000, 9_000);
        books.report(0, 1, 9_000, 2_000, true, new Counted(COUNTED, 2_000, RECORD_JOULES, 0, 0, 0));
        books.command(2, 4_000, 10_000, 9_000);
        books.enrol(Books.POOL.toBuilder().setLeap(1_000).build());
        books.command(1_001, 60_000, 2_000, 0);
        books.report(0, 1_001, 0, 2_000, true, new Counted(COUNTED, 5_000, 0, 0, 1_800, 0));

        for (Document document : List.of(STATEMENT, OWNERS)) {
            assertThat(books.sum(document, "delivered_up_kwh_high") * 3.6e6).isGreaterThan(6.0 * RECORD_JOULES);
        }
    }

    /** It may be the fall of a record that the restore has lost. */
    @Test
    void norIsItsFallPaidToTheLastOfThem() {
        var books = new Books(root.resolve("nodes"), Books.POOL, "Ash");
        books.command(1, 2_000, 2_000, 0);
        books.report(0, 1, 0, 2_000, true, new Counted(COUNTED, 2_000, 0, 0, 0, 0));
        books.enrol(Books.POOL.toBuilder().setLeap(1_000).build());
        books.command(1_001, 60_000, 2_000, 0);
        books.report(0, 1_001, 0, 2_000, true, new Counted(COUNTED, 60_000, 0, 0, 1_800, 0));

        for (Document document : List.of(STATEMENT, OWNERS)) {
            assertThat(books.sum(document, "delivered_up_kwh_low")).isZero();
        }
    }

    /** The last command in its parent never arrives, but each log is read by itself. So it may have come late, been held, and had its fall. */
    @Test
    void aSplitWidensTheBoundsByNoMoreThanTheCommandThatItHides() {
        var parent = new Books(root.resolve("nodes"), Books.POOL, "Ash");
        Books heir = parent.addShard(
                root.resolve("nodes"),
                Books.POOL.toBuilder().setName(Replicas.POOL + "~0").build(),
                "Ash");
        for (int epoch = 1; epoch <= 10; epoch++) {
            parent.command(epoch, epoch * 2_000L, 2_000, 9_000);
            parent.report(
                    0, epoch, 9_000, 2_000, epoch == 1, new Counted(COUNTED, epoch * 2_000, RECORD_JOULES, 0, 0, 0));
        }
        parent.command(11, 22_000, 2_000, 9_000);
        heir.command(12, 30_000, 10_000, 0);
        heir.report(0, 12, 0, 10_000, false, new Counted(COUNTED, 30_000, 0, 0, 0, 0));

        assertThat(parent.sum(STATEMENT, "delivered_up_kwh_high") * 3.6e6)
                .isBetween(
                        10.0 * RECORD_JOULES,
                        10 * RECORD_JOULES + 9.0 * (3_500 + 2_000 + 3_000) + 2 * CALIBRATED_JOULES);
    }

    @ParameterizedTest
    @CsvSource({"1, -1, 0", "1, 5000, 5000", "3, 5000, 5000", "3, -1, 18000"})
    void aRecordIsInDoubtByWhatItStatesOrAsAWholeIfItIsBridged(int marks, int statedJoules, int doubtJoules) {
        Books books = books(marks, statedJoules);

        expectMargins(books, 0.95 * doubtJoules, 0.95 * doubtJoules);
        assertThat(books.sum(STATEMENT, "delivered_up_kwh") * 3.6e6).isCloseTo(10 * RECORD_JOULES, within(4.0));
    }

    @ParameterizedTest
    @CsvSource({CUT_SHORT + ", 750", AS_LAST_HEARD + ", 11000"})
    void aTripHidesAMomentAfterANoteAndTheRestOfTheHoldAfterAReport(int marks, int hiddenMillis) {
        var books = new Books(root, Books.POOL, "Ash");
        books.command(1, 0, 10_000, 9_000);
        books.report(0, 1, 9_000, 2_000, true, new Counted(marks, 0, RECORD_JOULES, 0, 0, 0));

        expectMargins(books, 0, 9.0 * hiddenMillis);
    }

    @Test
    void aStatedDoubtCountsOnlyAsFarAsItsUnitCanHaveMovedAndIsMarked() {
        Books books = books(COUNTED, Integer.MAX_VALUE);

        double moreKwh = books.sum(STATEMENT, "delivered_up_kwh_high") - books.sum(STATEMENT, "delivered_up_kwh");
        assertThat(moreKwh * 3.6e6).as("for five records").isBetween(5.0 * RECORD_JOULES, 25.0 * RECORD_JOULES);
        assertThat(books.sum(STATEMENT, "doubtful_counters")).isOne();
    }

    private static void expectWithinBounds(Books books, double trueJoules) {
        for (Document document : List.of(STATEMENT, OWNERS)) {
            assertThat(trueJoules / 3.6e6)
                    .as("the truth in %s", document)
                    .isBetween(
                            books.sum(document, "delivered_up_kwh_low"), books.sum(document, "delivered_up_kwh_high"));
        }
    }

    @Test
    void aMetersErrorCountsWithoutCountersToo() {
        var books = new Books(root, Books.POOL, "Ash");
        for (int epoch = 1; epoch <= 50; epoch++) {
            books.command(epoch, epoch * 2_000L, 4_000, 9_000);
            books.report(0, epoch, 9_000, 2_000, epoch == 1, new Counted(DOUBT_ALONE, 0, 0, 0, 0, 0).stating(900));
        }
        books.replicas.sealAll();

        expectWithinBounds(books, 0.96 * 50 * RECORD_JOULES);
        assertThat(books.sum(STATEMENT, "doubtful_counters")).isZero();
    }

    /** It fades from 9 kW with a time constant of 15 s, for 45 s. */
    @Test
    void aSlowFallOutlastsItsCounters() {
        var books = new Books(root, Books.POOL, "Ash");
        books.command(1, 0, 10_000, 9_000);
        books.report(0, 1, 9_000, 10_000, true, new Counted(COUNTED, 0, 90_000, 0, 0, 0));
        books.command(2, 55_000, 1_000, 0);
        books.report(0, 2, 0, 1_000, false, new Counted(COUNTED, 55_000, 0, 0, 65_690, 0));

        expectWithinBounds(books, 90_000 + 128_280);
    }

    /** The last record says that all but the first fifth may not have been delivered. */
    private Books doubtedAfter(int records) {
        var books = new Books(root, Books.POOL, "Ash");
        for (int epoch = 1; epoch <= records; epoch++) {
            var counted = new Counted(COUNTED, epoch * 2_000, RECORD_JOULES, 0, 0, 0);
            books.command(epoch, epoch * 2_000L, 10_000, 9_000);
            books.report(
                    0,
                    epoch,
                    9_000,
                    2_000,
                    epoch == 1,
                    epoch < records ? counted : counted.stating(records * RECORD_JOULES / 5 * 4));
        }
        return books;
    }

    @Test
    void aLateDoubtIsCarriedBack() {
        expectWithinBounds(doubtedAfter(50), 11 * RECORD_JOULES);
    }

    @Test
    void soIsOneThatComesHalfAnHourLate() {
        expectWithinBounds(doubtedAfter(1_000), 220 * RECORD_JOULES);
    }

    /** The unit has rested since, and the day is over. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andOneThatComesOnTheNextDay(boolean sealed) {
        Books books = books(COUNTED, -1);
        books.replicas.sealAll();
        int millis = 20 * 3_600_000;
        books.command(12, millis, 1_000, 0);
        books.report(0, 12, 0, 1_000, false, new Counted(COUNTED, millis, 0, 0, 0, 0).stating(20 * RECORD_JOULES));
        if (sealed) {
            books.replicas.sealAll();
        }

        int ownJoules = 25_000 + 3_600;
        expectMargins(books, 10 * RECORD_JOULES - CALIBRATED_JOULES, 20 * RECORD_JOULES - ownJoules - 10);
        assertThat(books.sum(Document.ENERGY, "up_kwh_low")).isZero();
    }

    @Test
    void andOneThatIsLittleMoreThanItsOwnRecordCanHold() {
        Books books = books(COUNTED, -1);
        int millis = 4 * 3_600_000;
        books.command(12, millis, 1_000, 0);
        books.report(0, 12, 0, 1_000, false, new Counted(COUNTED, millis, 0, 0, 20, 0).stating(3 * RECORD_JOULES));

        expectWithinBounds(books, 7 * RECORD_JOULES + CALIBRATED_JOULES);
    }

    @Test
    void aLateDoubtIsTakenOffOnlyOnce() {
        Books books = doubtedAfter(100);

        assertThat(books.sum(OWNERS, "delivered_up_kwh_low") * 3.6e6)
                .isCloseTo(20 * RECORD_JOULES, within(CALIBRATED_JOULES));
    }

    /** Each may have come at the end of the widest fence, and they replace each other. */
    @Test
    void commandsWithoutARecordMayHaveBeenFollowed() {
        var books = new Books(root, Books.POOL, "Ash");
        books.command(1, 0, 4_000, 9_000);
        books.command(2, 2_000, 4_000, 9_000);

        expectMargins(books, 0, 9.0 * (2_000 + 3_500 + 4_000 + 3_000));
        assertThat(books.sum(STATEMENT, "in_band_s")).isZero();
        assertThat(books.sum(STATEMENT, "in_band_s_high")).isGreaterThanOrEqualTo(12);
        assertThat(books.sum(STATEMENT, "shortfall_kwh_low")).isZero();
        assertThat(books.sum(STATEMENT, "pjm_precision_high")).isOne();
    }

    @Test
    void everyFigureLiesWithinItsOwnBounds() {
        Map<String, String> row = books(BRIDGED, -1).rows(STATEMENT).get(Books.FIRST_QUARTER - 1);
        List<String> figures = row.keySet().stream()
                .filter(column -> row.containsKey(column + "_low"))
                .toList();

        assertThat(figures)
                .hasSize(14)
                .allSatisfy(figure -> assertThat(Double.parseDouble(row.getOrDefault(figure, "")))
                        .isBetween(
                                Double.parseDouble(row.getOrDefault(figure + "_low", "")),
                                Double.parseDouble(row.getOrDefault(figure + "_high", ""))));
    }

    @Test
    void aDayThatWasIssuedWithoutBoundsStandsUntilItIsCorrectedAndItsMonthHasNone() throws IOException {
        Books books = books(COUNTED, -1);
        books.command(12, 40_000, 2_000, 9_000);
        Path day = root.resolve("out/p01/2027-01-15_UTC");
        Path month = root.resolve("out/p01/2027-01_UTC");
        try (var desk = new Desk(books.replicas)) {
            desk.run("statement", "--day=2027-01-15", "--out", root.resolve("out"));
            asIssuedByRelease050(day.resolve("statement"));
            desk.run("statement", "--month=2027-01", "--out", root.resolve("out"));

            assertThat(day.resolve("correction-1")).doesNotExist();
            assertThat(Files.readAllLines(month.resolve("statement/owners.csv")).getLast())
                    .endsWith("0,,,,,,,0");
        }
        books.report(0, 12, 9_000, 2_000, false, new Counted(CUT_SHORT, 40_000, RECORD_JOULES, 0, 0, 0));
        try (var desk = new Desk(books.replicas)) {
            desk.run("statement", "--month=2027-01", "--out", root.resolve("out"));
        }

        assertThat(day.resolve("correction-1/owners.csv")).content().contains("delivered_up_kwh_high");
        assertThat(Files.readAllLines(month.resolve("correction-1/owners.csv")).getLast())
                .matches(".*,0\\.05\\d+,0\\.05\\d+,0,0(\\.\\d+)?,0,0,0");
    }

    private static void asIssuedByRelease050(Path issue) throws IOException {
        Files.delete(issue.resolve(Document.GROUNDS.path() + ".gz"));
        for (Document table : List.of(STATEMENT, OWNERS)) {
            List<String> lines = Files.readAllLines(issue.resolve(table.path()));
            int columns = List.of(lines.getFirst().split(",", -1)).indexOf("doubtful_counters") + 1;
            Files.write(
                    issue.resolve(table.path()),
                    lines.stream()
                            .map(line -> String.join(
                                    ",", List.of(line.split(",", -1)).subList(0, columns)))
                            .toList());
        }
    }
}
