package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;

/** What was traded is stated, and what the pool lacked of it, even for a time in which no node ran. No unit delivers here. */
@Tag("slow")
class ScheduleThroughAnOutageTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @TempDir
    Path root;

    /** The pool has bought 36 kW for this time. */
    private Books bought(long fromMillis, long untilMillis) {
        var steps = Steps.newBuilder()
                .addFromS(Books.micros(fromMillis) / 1_000_000)
                .addWatts(-36_000)
                .addFromS(Books.micros(untilMillis) / 1_000_000)
                .addWatts(0);
        var settings = Books.POOL.toBuilder()
                .setScheduleRampMs(0)
                .setSchedule(Schedule.newBuilder().setEnergy(steps));
        return new Books(root, settings.build(), "Ash");
    }

    private static void carryOn(Books books, long epoch, long atMillis, int watts) {
        books.revise(Books.epoch(epoch, atMillis).setScheduledW(watts).setKeptMs(60_000));
        books.replicas.sealAll();
    }

    private static void expectMissed(Books books, double kwh) {
        assertThat(books.sum(Document.STATEMENT, "scheduled_down_kwh")).isCloseTo(kwh, within(1e-4));
        assertThat(books.sum(Document.STATEMENT, "off_schedule_kwh")).isCloseTo(kwh, within(1e-4));
        assertThat(books.sum(Document.STATEMENT, "delivered_up_kwh")).isZero();
    }

    @Test
    void aScheduleThatEndsInTheOutageIsStatedUntilThen() {
        Books books = bought(0, 100_000);
        carryOn(books, 1, 0, -36_000);
        carryOn(books, 2, 200_000, 0);
        expectMissed(books, 1);
    }

    @Test
    void whatItLacksIsNoDeliveryOfAStandingTarget() {
        Books books = bought(0, 100_000);
        books.revise(Books.epoch(1, 0).setTargetW(10_000).setScheduledW(-36_000));
        carryOn(books, 2, 200_000, 0);
        expectMissed(books, 1);
    }

    /** Its keep is 10 s. The coordinator knows only that it is a second old. */
    @ParameterizedTest
    @CsvSource({"5000", "200000"})
    void aDroppedTargetIsRequestedUntilItsKeepEndsByTheRecordsTimes(long restartMillis) {
        Books books = bought(0, 300_000);
        books.revise(Books.epoch(1, 0).setTargetW(360_000).setScheduledW(-36_000));
        books.revise(Books.epoch(2, restartMillis)
                .setTargetW(360_000)
                .setScheduledW(-36_000)
                .setKeptMs(1_000)
                .setDroppedDueUs(Books.micros(0)));
        carryOn(books, 3, 300_000, 0);

        assertThat(books.sum(Document.STATEMENT, "requested_up_kwh")).isCloseTo(1, within(1e-4));
    }

    @Test
    void anOutageMayLastAllDay() {
        Books books = bought(HOUR_MILLIS, 2 * HOUR_MILLIS);
        carryOn(books, 1, -10 * HOUR_MILLIS, 0);
        carryOn(books, 2, 20 * HOUR_MILLIS, 0);
        expectMissed(books, 36);
    }

    /** One revision is dated by a clock that is wrong. The pool runs on, or is down for the last 100 s of its schedule. */
    @ParameterizedTest
    @CsvSource({"3600, 200", "3600, 100", "-3600, 200", "-3600, 100"})
    void aClockThatWasWrongMakesNoOutageAndHidesNone(int aheadSeconds, int runsUntilSecond) {
        Books books = bought(0, 200_000);
        int epoch = 1;
        for (int second = 0; second < runsUntilSecond; second += 5) {
            books.revise(Books.epoch(epoch++, second * 1_000L).setScheduledW(-36_000));
            if (second == 50) {
                books.revise(Books.epoch(epoch++, (second + aheadSeconds) * 1_000L));
            }
        }
        carryOn(books, epoch++, 200_000, 0);
        carryOn(books, epoch, 2 * HOUR_MILLIS, 0);

        assertThat(books.sum(Document.STATEMENT, "scheduled_down_kwh")).isCloseTo(2, within(1e-4));
    }

    @Test
    void theTimeAfterTheRecordsEndIsNoOutageYet() {
        Books books = bought(0, HOUR_MILLIS);
        carryOn(books, 1, 0, -36_000);
        expectMissed(books, 0.1);
    }
}
