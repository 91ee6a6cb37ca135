package tidewell.desk.offer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LikeDaysTest {
    private static final LocalDate MONDAY = LocalDate.parse("2027-02-01");
    private static final Instant START = MONDAY.atStartOfDay(ZoneOffset.UTC).toInstant();
    private static final int DAY = 1_440;

    /** A minute with NaN has no figures. */
    private static CoverHistory history(int days, IntToDoubleFunction kwByMinute) {
        var history = new CoverHistory();
        history.read(
                "series",
                new StringReader(IntStream.range(0, days * DAY)
                        .mapToObj(minute -> START.plusSeconds(60L * minute)
                                + (Double.isNaN(kwByMinute.applyAsDouble(minute))
                                        ? ",".repeat(6)
                                        : ("," + kwByMinute.applyAsDouble(minute)).repeat(6)))
                        .collect(Collectors.joining(
                                "\n",
                                "time,firm_up_kw,firm_down_kw,in_time_up_kw,in_time_down_kw,lasting_up_kw,lasting_down_kw\n",
                                ""))));
        return history;
    }

    /** For each block of a day, after 28 days. It is -1 where there is no offer. */
    private static List<Double> offers(CoverHistory history, int day) {
        var known =
                new LikeDays(history, START.plus(Duration.ofDays(28)), ZoneOffset.UTC, Block.Length.FOUR_HOURS, 0.99);
        return Block.of(MONDAY.plusDays(day), ZoneOffset.UTC, Block.Length.FOUR_HOURS).stream()
                .map(block -> known.safe(block, Way.UP).map(Power::kw).orElse(-1.0))
                .toList();
    }

    @Test
    void aBlockGoesByItsWorstMinuteOnDaysOfItsKind() {
        CoverHistory history =
                history(28, minute -> minute % DAY == 19 * 60 ? 400 : minute / DAY % 7 >= 5 ? 700 : 1_000);

        assertThat(offers(history, 29)).containsExactly(1_000.0, 1_000.0, 1_000.0, 1_000.0, 400.0, 1_000.0);
        assertThat(offers(history, 33)).containsExactly(700.0, 700.0, 700.0, 700.0, 400.0, 700.0);
    }

    /** The dullest noon has 75% of the usual, so one margin from the median would offer 750 kW at night. */
    @Test
    void theWeatherAtNoonCostsTheNightsLess() {
        CoverHistory history = history(28, minute -> minute % DAY / 240 == 3 ? 600 + minute / DAY % 5 * 100 : 1_000);

        List<Double> offers = offers(history, 29);

        assertThat(offers.getFirst()).isGreaterThan(850);
        assertThat(offers.get(3)).isLessThanOrEqualTo(600);
    }

    @Test
    void aTimeOfDayAtWhichThePoolAlwaysRestedHasNoOffer() {
        assertThat(offers(history(28, minute -> minute % DAY < 30 ? Double.NaN : 500), 29))
                .startsWith(-1.0, 500.0);
    }

    @Test
    void unitsThatLeftYesterdayAreNotOffered() {
        assertThat(offers(history(28, minute -> minute < 27 * DAY ? 1_000 : 600), 29))
                .allMatch(kw -> kw > 0 && kw <= 600);
    }

    @Test
    void offersHoldAsOftenAsTheyClaimAndReachMostOfHindsight() {
        double[] levels = new SplittableRandom(1).doubles(56 * 6, 800, 1_000).toArray();
        CoverHistory history = history(56, minute -> Math.rint(levels[minute / 240]));

        Backtest result = Backtest.upTo(MONDAY.plusDays(55), history, ZoneOffset.UTC, Block.Length.FOUR_HOURS, 0.9);

        assertThat(result.offers()).isEqualTo(28 * 12);
        assertThat((double) result.held() / result.offers()).isBetween(0.9, 0.98);
        assertThat(result.offeredKw() / result.hindsightKw()).isGreaterThan(0.85);
    }

    @Test
    void aBacktestKnowsNothingOfTheDayThatItJudges() {
        Backtest result = Backtest.upTo(
                MONDAY.plusDays(14),
                history(15, minute -> minute < 14 * DAY ? 1_000 : 900),
                ZoneOffset.UTC,
                Block.Length.FOUR_HOURS,
                0.99);

        assertThat(result.offers() - result.held()).isEqualTo(12);
    }

    @Test
    void blocksFollowTheLocalClockWhenItChanges() {
        var berlin = ZoneId.of("Europe/Berlin");

        assertThat(Block.of(LocalDate.parse("2027-03-28"), berlin, Block.Length.FOUR_HOURS))
                .map(block -> block.quarters().count())
                .containsExactly(12L, 16L, 16L, 16L, 16L, 16L);
        assertThat(Block.of(LocalDate.parse("2027-10-31"), berlin, Block.Length.QUARTER_HOUR))
                .hasSize(100);
    }
}
