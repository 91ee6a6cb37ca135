package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.Counted;

/** A unit jumps to each setpoint 190 ms after its command. Its agent splits energy by sign at each command, and every 500 ms. */
@Tag("slow")
class LoneTurnTest {
    private static final int DEAD_MILLIS = 190;
    private static final int COUNT_MILLIS = 500;

    private record Step(int watts, int millis, boolean untied) {}

    @TempDir
    Path root;

    /** Its first record ends before it has moved, and a slow turn then fits best. */
    @Test
    void whereFewRecordsFitASlowerTurnThanItHad() {
        expectBounded(
                new Step(6_040, 44, true),
                step(5_797, 96),
                step(3_631, 840),
                step(3_939, 58),
                step(3_928, 400),
                step(3_786, 744),
                step(-7_376, 766),
                step(-7_717, 626),
                step(-6_283, 985),
                step(-6_263, 455),
                step(0, 2_000));
    }

    @Test
    void whereItsRecordIsNotTiedToTheOneBefore() {
        expectBounded(
                new Step(0, 1_000, true),
                step(2_440, 300),
                step(2_400, 2_000),
                new Step(-6_161, 2_000, true),
                step(0, 2_000));
    }

    @Test
    void whereAnotherCommandLayBetweenTheTwoDirections() {
        expectBounded(
                new Step(0, 1_000, true),
                step(6_000, 300),
                step(6_000, 2_000),
                step(0, 20),
                step(-6_000, 2_000),
                step(0, 2_000));
    }

    private static Step step(int watts, int millis) {
        return new Step(watts, millis, false);
    }

    private void expectBounded(Step... steps) {
        int[] watts = new int[20_000];
        int atMillis = 0;
        for (Step step : steps) {
            Arrays.fill(watts, atMillis + DEAD_MILLIS, watts.length, step.watts());
            atMillis += step.millis();
        }
        var books = new Books(root, Books.POOL, "Ash");
        atMillis = 0;
        int epoch = 0;
        for (Step step : steps) {
            books.command(++epoch, atMillis, 10_000, step.watts());
            report(books, epoch, step, watts, atMillis);
            atMillis += step.millis();
        }

        for (int sign : new int[] {1, -1}) {
            String column = sign > 0 ? "delivered_up_kwh" : "delivered_down_kwh";
            double trueKwh = Arrays.stream(watts)
                            .mapToLong(each -> Math.max(0, sign * each))
                            .sum()
                    / 3.6e9;
            assertThat(books.sum(Document.OWNERS, column))
                    .as("what cancelled is not paid")
                    .isLessThan(trueKwh);
            assertThat(books.sum(Document.OWNERS, column + "_high")).isGreaterThanOrEqualTo(trueKwh);
        }
    }

    private static void report(Books books, int epoch, Step step, int[] watts, int startMillis) {
        int up = 0;
        int down = 0;
        int endMillis = startMillis + step.millis();
        for (int from = startMillis; from < endMillis; from += COUNT_MILLIS) {
            int wattMillis = Arrays.stream(watts, from, Math.min(endMillis, from + COUNT_MILLIS))
                    .sum();
            up += Math.max(0, wattMillis);
            down += Math.max(0, -wattMillis);
        }
        books.report(
                0,
                epoch,
                (up - down) / step.millis(),
                step.millis(),
                step.untied(),
                new Counted(1, startMillis, up / 1_000, down / 1_000, 0, 0));
    }
}
