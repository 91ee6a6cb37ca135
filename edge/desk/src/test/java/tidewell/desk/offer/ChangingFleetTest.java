package tidewell.desk.offer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * After any of the desk's changes a pool covers its offer, and none that adds power lowers it. The pool covers 60% of what
 * its one area's limit leaves of its ratings, and nothing during a test.
 */
@Tag("slow")
class ChangingFleetTest {
    private static final LocalDate FIRST = LocalDate.parse("2027-02-01");
    private static final int DAYS = 12;
    private static final double COVERED_SHARE = 0.6;
    private static final long START = FIRST.atStartOfDay(ZoneOffset.UTC).toEpochSecond();
    private static final long NOW = START + DAYS * 86_400L;
    private static final Block BLOCK = Block.of(FIRST.plusDays(DAYS + 1), ZoneOffset.UTC, Block.Length.FOUR_HOURS)
            .get(2);

    private final List<PastConditions.Step> added = new ArrayList<>();
    private final List<PastConditions.Step> withheld = new ArrayList<>();
    private final List<PastConditions.Stretch> tests = new ArrayList<>();
    private final StringBuilder series = new StringBuilder(
            "time,firm_up_kw,firm_down_kw,in_time_up_kw,in_time_down_kw,lasting_up_kw,lasting_down_kw\n");
    private double ratedKw = 1_000;
    private double limitKw = 2_000;

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void thePoolCoversItsOfferAndMorePowerNeverLowersIt(int seed) {
        var random = new Random(seed);
        for (long quarter = START; quarter < NOW; quarter += 900) {
            int draw = random.nextInt(400);
            if (draw == 0) {
                add(quarter, ratedKw * random.nextDouble(-0.2, 0.2));
            } else if (draw == 1) {
                limitKw = random.nextDouble(600, 2_000);
            } else if (draw == 2) {
                tests.add(new PastConditions.Stretch(quarter, quarter + 900));
            }
            record(quarter, draw == 2 ? 0 : coverKw());
        }
        add(NOW, ratedKw * random.nextDouble(-0.5, 0));
        limitKw = random.nextDouble(200, 2_000);

        List<Double> before = offersKw();
        assertThat(before).allSatisfy(kw -> assertThat(kw).isLessThanOrEqualTo(coverKw() + 1e-6));

        limitKw *= 1.1;
        List<Double> underAHigherLimit = offersKw();
        limitKw = Double.POSITIVE_INFINITY;
        List<Double> unlimited = offersKw();
        add(NOW + 1, ratedKw * random.nextDouble(0, 0.3));
        List<Double> withMoreUnits = offersKw();

        for (int i = 0; i < before.size(); i++) {
            assertThat(List.of(before.get(i), underAHigherLimit.get(i), unlimited.get(i), withMoreUnits.get(i)))
                    .isSortedAccordingTo((one, next) -> Math.abs(one - next) < 1e-6 ? 0 : Double.compare(one, next));
            assertThat(withMoreUnits.get(i)).isPositive().isLessThanOrEqualTo(coverKw() + 1e-6);
        }
    }

    /** The manual's trial gives a pool its first target within seconds of enrolling its units. */
    @Test
    void theFirstSecondsOfANewPoolCount() {
        var enrolled = List.of(new PastConditions.Step(START, 1_000, 1_000));
        var history = new CoverHistory(
                new PastConditions(0, START, List.of(), enrolled, List.of(), List.of()),
                Map.of(Way.UP, 1_000.0, Way.DOWN, 1_000.0));

        history.read("series", new StringReader(series + "2027-02-01T00:00:10Z" + ",600".repeat(6) + "\n"));

        assertThat(history.lowest(Way.UP, 1).map(Power::kw)).contains(600.0);
    }

    private double coverKw() {
        return COVERED_SHARE * Math.min(ratedKw, limitKw);
    }

    private void add(long second, double kw) {
        ratedKw += kw;
        added.add(new PastConditions.Step(second, kw, kw));
    }

    private void record(long quarter, double kw) {
        if (limitKw < ratedKw) {
            withheld.add(new PastConditions.Step(quarter, ratedKw - limitKw, ratedKw - limitKw));
        }
        for (long second = quarter; second < quarter + 900; second += 60) {
            series.append(Instant.ofEpochSecond(second)).repeat("," + kw, 6).append('\n');
        }
    }

    /** By a confidence, and by a share. */
    private List<Double> offersKw() {
        Map<Way, Double> rated = Map.of(Way.UP, ratedKw, Way.DOWN, ratedKw);
        var history =
                new CoverHistory(new PastConditions(START, NOW - 2 * 86_400, added, List.of(), withheld, tests), rated);
        history.read("series", new StringReader(series.toString()));
        var area = new PoolPlans.Area(rated, List.of(new Span(START, Long.MAX_VALUE, Way.UP, limitKw)));
        var plans = new PoolPlans(1e6, rated, List.of(), List.of(), List.of(area), List.of());
        return List.of(
                        new LikeDays(history, Instant.ofEpochSecond(NOW), ZoneOffset.UTC, BLOCK.length(), 0.99),
                        new ShareOfLowest(history, FIRST.plusDays(DAYS), 1))
                .stream()
                .map(foresight ->
                        plans.offer(foresight, BLOCK, Way.UP).orElseThrow().kw())
                .toList();
    }
}
