package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidewell.protocol.Counted;

/** A slow battery is given 9 kW every 2 s, and then left to itself. All that it gives lies within its bounds. */
@Tag("slow")
class SlowFallsTest {
    private static final int WATTS = 9_000;
    private static final int PERIOD_MILLIS = 2_000;
    private static final int HOLD_MILLIS = 10_000;
    private static final int SILENT_MILLIS = 400_000;

    /** @param heardAgain a later record has the start of the fall */
    record Case(int deadMillis, int settlingMillis, int rampMillis, int records, boolean counters, boolean heardAgain) {
        static Case of(int seed) {
            var random = new SplittableRandom(seed);
            return new Case(
                    random.nextInt(2_000),
                    random.nextInt(500, 30_000),
                    random.nextBoolean() ? 1 : random.nextInt(1, 100_000),
                    random.nextInt(1, 60),
                    random.nextInt(4) > 0,
                    random.nextBoolean());
        }

        int endMillis() {
            return (records - 1) * PERIOD_MILLIS + HOLD_MILLIS;
        }

        /** By millisecond. */
        double[] joulesSoFar() {
            double[] joules = new double[endMillis() + SILENT_MILLIS];
            double watts = 0;
            double mostWatts = (double) WATTS / rampMillis;
            for (int millis = 1; millis < joules.length; millis++) {
                int aim = millis > deadMillis && millis <= endMillis() + deadMillis ? WATTS : 0;
                watts += Math.clamp((aim - watts) / settlingMillis, -mostWatts, mostWatts);
                joules[millis] = joules[millis - 1] + watts / 1_000;
            }
            return joules;
        }
    }

    static Stream<Case> cases() {
        return IntStream.range(0, 60).mapToObj(Case::of);
    }

    @ParameterizedTest
    @MethodSource("cases")
    void itsEnergyIsWithinTheBounds(Case battery, @TempDir Path root) {
        double[] joules = battery.joulesSoFar();
        var books = new Books(root, Books.POOL, "Ash");
        for (int epoch = 1; epoch <= battery.records(); epoch++) {
            int from = (epoch - 1) * PERIOD_MILLIS;
            int millis = epoch < battery.records() ? PERIOD_MILLIS : HOLD_MILLIS;
            int given = (int) Math.round(joules[from + millis] - joules[from]);
            books.command(epoch, from, HOLD_MILLIS, WATTS);
            books.report(
                    0, epoch, (int) (given * 1_000L / millis), millis, epoch == 1, counted(battery, from, given, 0));
        }
        int end = battery.endMillis();
        if (battery.heardAgain()) {
            int fall = (int) Math.round(joules[end + HOLD_MILLIS] - joules[end]);
            books.command(battery.records() + 1, joules.length, 1_000, 0);
            books.report(0, battery.records() + 1, 0, 1_000, false, counted(battery, joules.length, 0, fall));
        }

        for (Document table : List.of(Document.STATEMENT, Document.OWNERS)) {
            var row = books.rows(table).get(table == Document.OWNERS ? 0 : Books.FIRST_QUARTER - 1);
            assertThat(joules[joules.length - 1] / 3.6e6)
                    .as("%s in %s", battery, table)
                    .isBetween(
                            Double.parseDouble(row.getOrDefault("delivered_up_kwh_low", "")),
                            Double.parseDouble(row.getOrDefault("delivered_up_kwh_high", "")));
        }
    }

    private static Counted counted(Case battery, int clockMillis, int joules, int fallJoules) {
        return battery.counters() ? new Counted(1, clockMillis, joules, 0, fallJoules, 0) : Counted.NONE;
    }
}
