package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static tidewell.settlement.WeeksOfAPool.DAY;
import static tidewell.settlement.WeeksOfAPool.QUARTER;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidewell.common.InputException;

/** Each table of each day agrees with what happened, and so with the others, in any zone and however much later it is read. */
@Tag("slow")
class WeeksTest {
    private static final LocalDate FIRST_DAY = LocalDate.of(2027, 1, 15);
    private static final int FIRST_DAY_BEGINS = -8 * 3_600;
    private static final int DAYS = 15;
    private static final List<String> MAY_BE_UNKNOWN_PAST_RETENTION =
            List.of("scheduled_", "off_schedule_", "stopped_s", "manual_s");

    /** {@code -Dweeks.seeds=N} runs more. */
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("weeks.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyDayIsTrueAndStaysSo(int seed, @TempDir Path root) throws IOException {
        var pool = new WeeksOfAPool(root, seed);
        var order = new SplittableRandom(-seed);
        List<List<Map<String, String>>> issued = new ArrayList<>();
        for (int episode = 0; issued.size() < DAYS; episode++) {
            pool.liveOneEpisode(episode < 6 ? episode + seed : order.nextInt(6));
            // The day is over in every zone, and all its records are in.
            while (start(issued.size() + 1) + QUARTER < Math.min(pool.lastRevised, pool.awaitedSince)) {
                issued.add(expectTrue(pool, issued.size()));
            }
            if (!issued.isEmpty()) {
                int day = order.nextInt(issued.size());
                expectUnchanged(pool, day, issued.get(day));
            }
        }
        for (int day = 0; day < issued.size(); day++) {
            expectUnchanged(pool, day, issued.get(day));
        }
        assertThat(pool.books.replicas.folder(2).open(1).isStub())
                .as("retention has been at work")
                .isTrue();
    }

    private static List<Map<String, String>> expectTrue(WeeksOfAPool pool, int day) {
        var statement = pool.books.rows(Document.STATEMENT, question(day));
        var elsewhere = pool.books.rows(Document.STATEMENT, question(day).with("zone", "Asia/Kolkata"));
        for (var table : List.of(statement, elsewhere)) {
            for (var row : table) {
                int from = second(row, "start");
                expect(row, "requested_up_kwh", sum(pool.askedWatts, from, QUARTER) / 3.6e6);
                expect(row, "scheduled_up_kwh", sum(pool.tradedWatts, from, QUARTER) / 3.6e6);
                expectDelivered(row, "delivered_up_kwh", sum(pool.deliveredWatts, from, QUARTER) / 3.6e6);
                expectDelivered(row, "delivered_down_kwh", 0);
                expect(row, "stopped_s", sum(pool.stopped, from, QUARTER));
            }
        }
        var ownersKwh = new TreeMap<Integer, Double>();
        for (var row : pool.books.rows(Document.OWNERS, question(day))) {
            ownersKwh.merge(
                    second(row, "start"),
                    figure(row, "delivered_up_kwh") - figure(row, "delivered_down_kwh"),
                    Double::sum);
        }
        statement.forEach(row -> expect(
                row,
                "delivered_up_kwh",
                figure(row, "delivered_down_kwh") + ownersKwh.getOrDefault(second(row, "start"), 0.0)));
        var settledKwh = new TreeMap<Integer, Double>();
        for (var row : pool.books.rows(Document.SERIES, question(day))) {
            int second = second(row, "time");
            expectInSeries(row, "target_kw", pool.askedWatts.at(second));
            expectInSeries(row, "schedule_kw", pool.tradedWatts.at(second));
            if (!row.getOrDefault("settled_kw", "").isEmpty()) {
                settledKwh.merge(
                        second - Math.floorMod(second, QUARTER), figure(row, "settled_kw") / 3_600, Double::sum);
            }
        }
        // A page that was settled before its records came may be too old to be settled again.
        settledKwh.keySet().removeAll(pool.quartersWithLateRecords);
        settledKwh.forEach((from, kwh) -> assertThat(kwh)
                .as("the series from second %d", from)
                .isCloseTo(ownersKwh.getOrDefault(from, 0.0), within(1e-4)));
        return statement;
    }

    /** Past retention a day may be refused, and some cells empty. */
    private static void expectUnchanged(WeeksOfAPool pool, int day, List<Map<String, String>> issued) {
        boolean old = start(day) - QUARTER < pool.now - WeeksOfAPool.RETENTION.toSeconds();
        List<Map<String, String>> now;
        try {
            now = pool.books.rows(Document.STATEMENT, question(day));
        } catch (InputException refusal) {
            assertThat(old).as("day %d: %s", day, refusal).isTrue();
            return;
        }
        for (int quarter = 0; quarter < issued.size(); quarter++) {
            Map<String, String> row = now.get(quarter);
            row.entrySet()
                    .removeIf(cell -> old
                            && cell.getValue().isEmpty()
                            && MAY_BE_UNKNOWN_PAST_RETENTION.stream().anyMatch(cell.getKey()::startsWith));
            assertThat(issued.get(quarter)).containsAllEntriesOf(row);
        }
    }

    private static void expect(Map<String, String> row, String column, double truth) {
        assertThat(figure(row, column)).as("%s at %s", column, row.get("start")).isCloseTo(truth, within(1e-5));
    }

    /** Under a schedule, counters do not say where the pool's sign turns. */
    private static void expectDelivered(Map<String, String> row, String column, double truth) {
        assertThat(truth)
                .as("%s at %s", column, row.get("start"))
                .isBetween(figure(row, column + "_low"), figure(row, column + "_high"));
        if (figure(row, "scheduled_up_kwh") == 0) {
            expect(row, column, truth);
        }
    }

    /** It leaves a cell empty where nothing stood. */
    private static void expectInSeries(Map<String, String> row, String column, int watts) {
        if (!row.getOrDefault(column, "").equals(watts == 0 ? "" : String.valueOf(watts / 1_000))) {
            assertThat(row).containsEntry(column, String.valueOf(watts / 1_000));
        }
    }

    private static double sum(WeeksOfAPool.Course course, int from, int seconds) {
        return IntStream.range(from, from + seconds).mapToDouble(course::at).sum();
    }

    private static double figure(Map<String, String> row, String column) {
        return Double.parseDouble(row.getOrDefault(column, ""));
    }

    private static int second(Map<String, String> row, String column) {
        return (int) (OffsetDateTime.parse(row.getOrDefault(column, "")).toEpochSecond()
                - Replicas.START_MICROS / 1_000_000);
    }

    private static int start(int day) {
        return FIRST_DAY_BEGINS + day * DAY;
    }

    private static Question question(int day) {
        return Question.EVERYTHING.with("day", FIRST_DAY.plusDays(day));
    }
}
