package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Clock;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.Phase;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;
import tidewell.settlement.ledger.CutRule;
import tidewell.settlement.query.Selection;
import tidewell.settlement.statement.Edition;

/** What stood while a pool made no revision. Hours count from 08:00 on the statement's day. */
@Tag("slow")
class LongRestTest {
    private static final long HOUR = 3_600_000;

    @TempDir
    Path root;

    private static void stop(Books books, long atMillis) {
        books.revise(Books.epoch(1, atMillis)
                .setOrder(
                        Order.newBuilder().setKind(Order.Kind.STOP).setNumber(1).setGivenUs(Books.micros(atMillis))));
    }

    /** All that was traded before it is forgotten. */
    private static PoolSettings soldForAnHour(long fromMillis) {
        var steps = Steps.newBuilder()
                .addFromS(Books.micros(fromMillis) / 1_000_000)
                .addWatts(50_000)
                .addFromS(Books.micros(fromMillis + HOUR) / 1_000_000)
                .addWatts(0);
        return Books.POOL.toBuilder()
                .setScheduleRampMs(0)
                .setSchedule(Schedule.newBuilder().setEnergy(steps))
                .build();
    }

    @Test
    void retentionKeepsAFreshChangeAndTheStopBeforeItForTheirTimeAndNoLonger() throws IOException {
        var replicas = new Replicas(root, CutRule.DEFAULT, Duration.ofHours(1));
        replicas.wallTrust = Clock.Trust.CONFIRMED;
        var books = new Books(replicas);
        books.enrol(Books.POOL, Books.unit(0, "Ada"));
        stop(books, 0);
        replicas.pass(2 * HOUR);
        var sale = Change.newBuilder()
                .setVersion(2)
                .setTakenUs(Books.micros(2 * HOUR))
                .build();
        replicas.commit(Entry.newBuilder()
                .setEnrolment(Enrolment.newBuilder().addChanges(sale))
                .build());
        replicas.sealAll();
        books.revise(Books.epoch(2, 2 * HOUR + 6_000));
        replicas.pass(HOUR / 2);

        var listed = new ArrayList<Change>();
        replicas.scan(0, Selection.period(Books.micros(2 * HOUR), Long.MAX_VALUE))
                .changes(listed::add);
        assertThat(listed).containsExactly(sale);
        assertThat(books.sum(Document.STATEMENT, "stopped_s")).isEqualTo(7_206);

        replicas.pass(HOUR);
        books.revise(Books.epoch(3, 3 * HOUR + HOUR / 2));
        replicas.pass(HOUR / 4);
        assertThat(replicas.folder(0).open(1).isStub()).isTrue();
        assertThat(replicas.folder(0).open(2).isStub()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterTradeHidesNoEarlierOne(boolean sealedBeforeTheRest) {
        Books books = tradedDuringAStop(sealedBeforeTheRest);

        assertThat(books.sum(Document.STATEMENT, "scheduled_up_kwh")).isCloseTo(50, within(1e-3));
        assertThat(books.sum(Document.STATEMENT, "off_schedule_kwh")).isCloseTo(-50, within(1e-3));
    }

    @Test
    void whatAnEarlierReleaseHasCutDownIsUnknownAndNotZero() throws IOException {
        Books books = tradedDuringAStop(true);
        books.replicas.folder(2).cutToStub(books.replicas.view(2).link(1));

        assertThat(books.rows(Document.STATEMENT))
                .hasSize(96)
                .allSatisfy(row -> assertThat(row)
                        .containsEntry("stopped_s", "")
                        .containsEntry("scheduled_up_kwh", "")
                        .containsEntry("off_schedule_kwh", ""));
    }

    @ParameterizedTest
    @ValueSource(ints = {-20, -1})
    void aNewRampDoesNotAlterThePast(int stoppedHour) {
        var books = new Books(root, soldForAnHour(0), "Ada");
        stop(books, stoppedHour * HOUR);
        books.replicas.sealAll();
        books.enrol(soldForAnHour(0).toBuilder().setScheduleRampMs(600_000).build());
        books.revise(Books.epoch(2, 3 * HOUR));

        assertThat(books.sum(Document.STATEMENT, "scheduled_up_kwh", "quarter", Books.FIRST_QUARTER + 3))
                .isCloseTo(12.5, within(1e-3));
        assertThat(books.sum(Document.STATEMENT, "scheduled_up_kwh", "quarter", Books.FIRST_QUARTER + 4))
                .isZero();
    }

    @Test
    void aTargetThatCancelsTheScheduleIsDeliveredWhileTheUnitsIdle() {
        var books = new Books(
                root, soldForAnHour(0).toBuilder().setKeepTargetMs(900_000).build(), "Ada");
        var phase = Phase.newBuilder()
                .setSinceUs(Books.micros(0))
                .setUntilUs(Books.micros(900_000))
                .setFollowedW(-50_000)
                .setBandW(1_500)
                .setDeadlineMs(4_000);
        for (int revision = 0; revision < 5; revision++) {
            books.revise(Books.epoch(1, 0)
                    .setRevision(revision)
                    .setProposedUs(Books.micros(revision * 15_000L))
                    .setTargetW(-50_000)
                    .setScheduledW(50_000)
                    .setPhase(phase));
        }
        books.revise(Books.epoch(2, 72_000));

        assertThat(books.sum(Document.STATEMENT, "delivered_down_kwh")).isCloseTo(1, within(1e-3));
    }

    /** Exports of 0.6.0 have an empty cell there, and are checked by making them again. */
    @Test
    void anUnsettledSeriesLooksAsFarAsAStatementButInAnOlderExport() {
        var books = new Books(root, soldForAnHour(60_000), "Ada");
        stop(books, 0);
        books.replicas.pass(3_000);
        books.enrol(soldForAnHour(60 * HOUR));
        books.revise(Books.epoch(2, 600_000));
        books.replicas.sealAll();

        assertThat(books.sum(Document.STATEMENT, "scheduled_up_kwh")).isPositive();
        assertThat(books.rows(Document.SERIES)).anyMatch(row -> "50".equals(row.get("schedule_kw")));
        assertThat(books.rows(Document.SERIES, Question.EVERYTHING, Edition.SEVENTH).stream()
                        .map(row -> row.get("schedule_kw"))
                        .distinct())
                .containsExactly("");
    }

    @Test
    void aTradeThatIsForgottenBeforeAnyCutIsStated() {
        var books = new Books(root, Books.POOL, "Ada");
        stop(books, -40 * HOUR);
        books.replicas.sealAll();
        books.enrol(soldForAnHour(0));
        books.enrol(soldForAnHour(60 * HOUR));
        books.revise(Books.epoch(2, 51 * HOUR));

        assertThat(books.sum(Document.STATEMENT, "scheduled_up_kwh")).isCloseTo(50, within(1e-3));
        books.replicas.sealAll();
        assertThat(books.sum(Document.STATEMENT, "scheduled_up_kwh")).isCloseTo(50, within(1e-3));
    }

    @Test
    void theFirstSecondsOfAStopAreOffScheduleToo() {
        var books = new Books(root, soldForAnHour(0), "Ada");
        stop(books, HOUR / 2);
        books.revise(Books.epoch(2, 3 * HOUR));

        assertThat(books.sum(Document.STATEMENT, "off_schedule_kwh")).isCloseTo(-50, within(1e-3));
    }

    @Test
    void theMinutesBeforeAFirstTargetAreRefusedPastRetention() throws IOException {
        var books = new Books(root, Books.POOL, "Ada");
        books.revise(Books.epoch(1, 16 * HOUR + 60_000));
        books.replicas.sealAll();
        books.replicas.folder(2).cutToStub(books.replicas.view(2).link(1));

        assertThatThrownBy(() -> books.rows(Document.AVAILABILITY)).hasMessageContaining("past retention");
    }

    @Test
    void anOlderExportsRampIsRoundedAsItWas() {
        var settings = soldForAnHour(0).toBuilder().setScheduleRampMs(600_000);
        settings.getScheduleBuilder().getEnergyBuilder().setWatts(0, 30_600);
        var books = new Books(root, settings.build(), "Ada");
        books.revise(Books.epoch(1, -400_000));
        books.revise(Books.epoch(2, 400_000));

        var rows = books.rows(Document.SERIES, Question.EVERYTHING, Edition.SEVENTH);
        for (int second = 0; second < 600; second++) {
            assertThat(Double.parseDouble(rows.get(100 + second).getOrDefault("schedule_kw", "")))
                    .isEqualTo((double) Math.round((second * 1_000 + 500.0) / 600_000 * 30_600) / 1_000);
        }
    }

    @Test
    void aFirstTradeThatWasCalledOffHasNoRamp() {
        var settings = soldForAnHour(0).toBuilder().setScheduleRampMs(600_000);
        var books = new Books(root, settings.build(), "Ada");
        books.revise(Books.epoch(1, -2 * HOUR));
        books.replicas.sealAll();
        settings.getScheduleBuilder().getEnergyBuilder().setWatts(0, 0);
        books.enrol(settings.build());
        books.revise(Books.epoch(2, 3 * HOUR));

        assertThat(books.sum(Document.STATEMENT, "scheduled_up_kwh")).isZero();
    }

    private Books tradedDuringAStop(boolean sealedBeforeTheRest) {
        var books = new Books(root, soldForAnHour(0), "Ada");
        stop(books, -40 * HOUR);
        books.replicas.pass(3_000);
        if (sealedBeforeTheRest) {
            books.replicas.sealAll();
            // As in 0.6.0, the next segment keeps no forgotten trade.
            books.replicas.cutsWithoutTerms = true;
        }
        books.enrol(soldForAnHour(60 * HOUR));
        books.replicas.warn(1, Books.micros(50 * HOUR));
        books.replicas.sealAll();
        books.revise(Books.epoch(2, 51 * HOUR));
        return books;
    }

    @Test
    void aTargetThatStandsThroughAnOutageIsRequestedAfterMidnightToo() throws IOException {
        var books = new Books(
                root, Books.POOL.toBuilder().setKeepTargetMs((int) (2 * HOUR)).build(), "Ada");
        books.revise(Books.epoch(1, -9 * HOUR)
                .setTargetW(80_000)
                .setPhase(Phase.newBuilder()
                        .setSinceUs(Books.micros(-9 * HOUR))
                        .setUntilUs(Books.micros(-7 * HOUR))
                        .setFollowedW(80_000)
                        .setBandW(2_400)
                        .setDeadlineMs(4_000)));
        books.replicas.sealAll();
        books.revise(Books.epoch(2, 0));

        assertThat(books.sum(Document.STATEMENT, "requested_up_kwh")).isCloseTo(80, within(1e-3));
        assertThat(books.sum(Document.STATEMENT, "shortfall_kwh")).isCloseTo(77.6, within(0.1));

        books.replicas.folder(2).cutToStub(books.replicas.view(2).link(1));
        assertThatThrownBy(() -> books.rows(Document.STATEMENT)).hasMessageContaining("past retention");
    }
}
