package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.settlement.Books.FIRST_QUARTER;
import static tidewell.settlement.Books.QUARTER_MILLIS;
import static tidewell.settlement.Document.OWNERS;
import static tidewell.settlement.Document.STATEMENT;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Counted;
import tidewell.protocol.Reverts;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.KeptSetpoint;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.UnreadChanges;
import tidewell.protocol.log.UnreadUnit;
import tidewell.protocol.unit.Counters.Flag;

/** Energy that no counter dates is in the bounds of each period that it may touch, and of no other. Ash is told to give 8 kW. */
@Tag("slow")
class UncountedEnergyTest {
    private static final int COUNTED = 1;
    private static final int CUT_SHORT = 5;
    private static final int WATTS = 8_000;
    private static final double QUARTER_KWH = 2;

    /** From full charge to full discharge. */
    private static final double SPAN_QUARTER_KWH = 5;

    private static final int DAY_MILLIS = 96 * QUARTER_MILLIS;

    @TempDir
    Path root;

    private Books loaded(int revertMillis) {
        var books = new Books(root, Books.POOL, "Ash");
        books.enrol(
                Books.POOL,
                Books.unit(0, "Ash").toBuilder().setRevertMs(revertMillis).build());
        books.command(1, 2_000, 2_000, WATTS);
        return books;
    }

    private static Counted load(int marks) {
        return new Counted(marks, 2_000, 2 * WATTS, 0, 0, 0);
    }

    private static void zero(Books books, int epoch, int atMillis, boolean rebooted, int uncountedJoules) {
        var counted = new Counted(COUNTED, atMillis, 0, 0, 0, 0);
        books.command(epoch, atMillis, 2_000, 0);
        books.report(
                0,
                epoch,
                0,
                2_000,
                rebooted,
                uncountedJoules == 0
                        ? counted
                        : counted.stating(uncountedJoules).with(Flag.UNCOUNTED_UP));
    }

    /** Of the pool and of its owner. Quarters count from 08:00. */
    private static void expectHigh(Books books, int quarter, double leastKwh, double mostKwh) {
        var day = new Question(Map.of("day", "2027-01-" + (15 + (FIRST_QUARTER - 1 + quarter) / 96)));
        String number = String.valueOf((FIRST_QUARTER - 1 + quarter) % 96 + 1);
        for (Document document : List.of(STATEMENT, OWNERS)) {
            double kwh = books.rows(document, day).stream()
                    .filter(row -> number.equals(row.get("quarter")))
                    .mapToDouble(row -> figure(row, "delivered_up_kwh_high"))
                    .sum();
            assertThat(kwh).as("%s, quarter %d", document, quarter).isBetween(leastKwh, mostKwh);
        }
    }

    private static void expectLoad(Books books, int quarter) {
        expectHigh(books, quarter, SPAN_QUARTER_KWH, 1.01 * SPAN_QUARTER_KWH);
    }

    private static double figure(Map<String, String> row, String column) {
        return Double.parseDouble(Objects.requireNonNull(row.get(column)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itMayAllLieInAnyQuarterHourBetweenTwoRecordsAndLowersNeither(boolean sealed) {
        Books books = loaded(0);
        books.report(0, 1, WATTS, 2_000, true, load(COUNTED));
        zero(books, 2, 3 * QUARTER_MILLIS - 60_000, false, 360_000);
        if (sealed) {
            books.replicas.sealAll();
        }

        expectHigh(books, -1, 0, 0);
        expectHigh(books, 1, 0.1, 0.101);
        expectHigh(books, 2, 0.1, 0.101);
        expectHigh(books, 3, 0, 0);
        assertThat(books.sum(OWNERS, "delivered_up_kwh_low") * 3.6e6).isGreaterThan(1.99 * WATTS);
        assertThat(books.sum(OWNERS, "delivered_down_kwh_high")).isLessThan(0.001);
        assertThat(books.sum(Document.ENERGY, "up_kwh_high")).isBetween(0.3, 0.31);
    }

    /** As of an agent that puts the largest number for "unknown". */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butNotBeforeThePoolsFirstCommand(boolean flagged) {
        Books books = loaded(0);
        Counted doubtful = load(COUNTED).stating(-1);
        books.report(0, 1, WATTS, 2_000, true, flagged ? doubtful.with(Flag.UNCOUNTED_UP) : doubtful);

        assertThat(books.sum(STATEMENT, "delivered_up_kwh_high")).isLessThan(0.1);
        assertThat(books.sum(OWNERS, "delivered_up_kwh_high")).isLessThan(0.1);
        assertThat(books.rows(STATEMENT, new Question(Map.of("day", "2027-01-14"))))
                .allSatisfy(
                        row -> assertThat(figure(row, "delivered_up_kwh_high")).isZero());
    }

    @Test
    void andInAnySecondOfTheSeries() {
        Books books = loaded(0);
        books.report(0, 1, WATTS, 2_000, true, load(COUNTED));
        for (int epoch = 2; epoch < 40; epoch++) {
            books.command(epoch, QUARTER_MILLIS + epoch * 2_000L, 2_000, 0);
        }
        zero(books, 40, 3 * QUARTER_MILLIS, false, 9_000);
        var seconds =
                new Question(Map.of("from", "2027-01-15T08:15:20Z", "to", "2027-01-15T08:15:30Z", "resettle", "true"));

        assertThat(books.rows(Document.SERIES, seconds))
                .hasSize(10)
                .allSatisfy(row -> assertThat(figure(row, "settled_kw_high")).isGreaterThanOrEqualTo(9));
    }

    @Test
    void aLoadThatWasNotReleasedMayGoOnPastMidnightUntilItsAgentHasRestarted() {
        Books books = loaded(0);
        books.report(0, 1, WATTS, 2_000, true, load(COUNTED).with(Flag.UNRELEASED));
        books.replicas.sealAll();
        books.command(2, 40 * QUARTER_MILLIS, 2_000, 0);
        books.replicas.sealAll();
        books.command(3, DAY_MILLIS, 2_000, 0);
        expectLoad(books, 97);

        zero(books, 4, DAY_MILLIS + 60_000, true, 0);

        expectLoad(books, 1);
        expectLoad(books, 95);
        expectHigh(books, 97, 0, 0);
    }

    @Test
    void alsoIfThatRecordComesAfterItsCommandIsSealed() {
        Books books = loaded(0);
        books.replicas.sealAll();
        books.command(2, 40 * QUARTER_MILLIS, 2_000, 0);
        books.report(0, 1, WATTS, 2_000, true, load(COUNTED).with(Flag.UNRELEASED));
        books.replicas.sealAll();
        books.command(3, DAY_MILLIS, 2_000, 0);

        expectLoad(books, 1);
        expectHigh(books, 95, QUARTER_KWH, 3 * QUARTER_KWH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLoadOfADeadAgentMayLastUntilItsInverterReverts(boolean noted) {
        Books books = loaded(2 * QUARTER_MILLIS);
        if (noted) {
            books.report(0, 1, WATTS, 2_000, true, load(CUT_SHORT));
        }
        zero(books, 2, 4 * QUARTER_MILLIS, true, 0);

        expectLoad(books, 1);
        // The span, for the hold and the 6.5 s of a command's way and a fall.
        expectHigh(books, 2, 0, 0.06);
        expectHigh(books, 3, 0, 0);
    }

    @Test
    void orForEverIfItsAgentHasSaidThatItNeverDoes() {
        Books books = loaded(0);
        var kept = UnreadUnit.newBuilder().setKept(KeptSetpoint.newBuilder().setRevertMs(Reverts.NEVER));
        books.replicas.commit(Entry.newBuilder()
                .setUnread(UnreadChanges.newBuilder().addUnits(kept))
                .build());
        books.enrol(Books.POOL, Books.unit(0, "Ash"));
        books.replicas.sealAll();
        books.command(2, DAY_MILLIS, 2_000, 0);
        books.replicas.sealAll();

        expectLoad(books, 1);
        expectLoad(books, 97);
    }

    private static void logKept(Books books, int mostWatts) {
        var changes = UnreadChanges.newBuilder();
        if (mostWatts == 0) {
            changes.addEndedSlots(0);
        } else {
            changes.addUnitsBuilder()
                    .getKeptBuilder()
                    .setRevertMs(Reverts.NEVER)
                    .setMostW(mostWatts);
        }
        books.replicas.commit(Entry.newBuilder().setUnread(changes).build());
    }

    @Test
    void aNewOrRestoredLogHasItFromItsRow() {
        var books = new Books(root, Books.POOL, "Ash");
        logKept(books, WATTS);
        books.command(1, 2_000, 2_000, 0);
        books.replicas.sealAll();
        books.command(2, DAY_MILLIS, 2_000, 0);

        expectLoad(books, 97);
    }

    @Test
    void alsoInAPeriodThatBeginsWithItsFirstSegment() {
        var books = new Books(root, Books.POOL, "Ash");
        logKept(books, WATTS);
        books.command(1, 2_000, 2_000, 0);
        books.replicas.sealAll();
        books.command(2, DAY_MILLIS, 2_000, 0);

        expectLoad(books, 1);
    }

    @Test
    void aRetiredSlotHasItForAsLongAsItsRow() {
        Books books = loaded(Reverts.NEVER);
        logKept(books, WATTS);
        books.enrol(
                Books.POOL,
                Books.unit(0, "Ash").toBuilder()
                        .setRevertMs(Reverts.NEVER)
                        .setStanding(Unit.Standing.RETIRED)
                        .build());
        books.replicas.sealAll();
        books.command(2, DAY_MILLIS, 2_000, 0);
        logKept(books, 0);
        books.replicas.sealAll();
        books.command(3, 2 * DAY_MILLIS, 2_000, 0);

        expectLoad(books, 97);
        expectHigh(books, 2 * 96 + 1, 0, 0);
    }

    @Test
    void butNotOnceALateRecordShowsThatItEnded() {
        Books books = loaded(Reverts.NEVER);
        books.replicas.sealAll();
        books.command(2, 40 * QUARTER_MILLIS, 2_000, 0);
        books.report(0, 1, WATTS, 2_000, true, load(COUNTED));
        books.replicas.sealAll();
        books.command(3, DAY_MILLIS, 2_000, 0);

        expectHigh(books, 1, 0, 0);
        expectHigh(books, 97, 0, 0);
    }

    @Test
    void aSmallDoubtOfEarlierRecordsReachesThemIfItSaysSo() {
        Books books = loaded(0);
        books.report(0, 1, WATTS, 2_000, true, load(COUNTED));
        books.command(2, 8 * QUARTER_MILLIS, 2_000, 0);
        var counted = new Counted(COUNTED, 8 * QUARTER_MILLIS, 0, 0, 0, 0);
        books.report(0, 2, 0, 2_000, false, counted.stating(WATTS).with(Flag.DOUBTS_EARLIER));

        assertThat(books.sum(OWNERS, "delivered_up_kwh_low") * 3.6e6).isLessThanOrEqualTo(WATTS);
        assertThat(books.sum(STATEMENT, "delivered_up_kwh_low") * 3.6e6).isLessThan(1.1 * WATTS);
        expectHigh(books, 4, 0, 0);
    }

    /** The inverter keeps the baseline and 1 kW together for 40 s. For 36 s of them its house takes 2.7 kW less, or more. */
    @ParameterizedTest
    @CsvSource({"delivered_up_kwh_high, 3.7", "delivered_down_kwh_high, 1.7"})
    void aKeptSetpointDeliversWhatItsHouseLeaves(String bound, double trueKw) {
        var books = new Books(root, Books.POOL, "Ash");
        books.enrol(
                Books.POOL, Books.unit(0, "Ash").toBuilder().setRevertMs(40_000).build());
        books.command(1, 2_000, 2_000, 1_000);
        books.report(0, 1, 1_000, 2_000, true, new Counted(CUT_SHORT, 2_000, 2_000, 0, 0, 0));
        zero(books, 2, 50_000, true, 0);

        assertThat(books.sum(OWNERS, bound)).as(bound).isGreaterThanOrEqualTo(trueKw * 36 / 3_600);
    }

    /** As it reverts, it overshoots by 15% of its load for half a second, and no agent counts that. */
    @Test
    void anInverterThatOutlivesItsAgentMaySwingPastZero() {
        Books books = loaded(2_000);
        books.report(0, 1, WATTS, 2_000, true, load(CUT_SHORT));
        zero(books, 2, 20_000, true, 0);

        assertThat(books.sum(OWNERS, "delivered_down_kwh_high") * 3.6e6)
                .as("the most joules that it can have charged")
                .isGreaterThanOrEqualTo(0.15 * WATTS * 0.5);
    }
}
