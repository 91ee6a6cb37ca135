package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuddenLossTest {
    private static final int UNITS = 5_000;
    private static final double LOSS_SECONDS = 2;

    private final SuddenLoss suddenLoss = new SuddenLoss();

    @ParameterizedTest
    @ValueSource(doubles = {4_000, -4_000})
    void theFirstReportsOfALossTellOfTheRest(double unitWatts) {
        reportUntil(LOSS_SECONDS + 0.15, unitWatts, unit -> unit % 5 == 0);

        double unreportedWatts = 0.7 * UNITS / 5 * unitWatts;
        assertThat(suddenLoss.unseenWatts(LOSS_SECONDS + 0.2) / unreportedWatts).isBetween(0.9, 1.0);
    }

    @Test
    void nothingIsLeftToGuessOnceAllHaveReported() {
        reportUntil(LOSS_SECONDS + 0.5, 4_000, unit -> unit % 5 == 0);

        assertThat(suddenLoss.unseenWatts(LOSS_SECONDS + 0.55)).isCloseTo(0, within(4_000.0));
    }

    @Test
    void oneUnitsTroubleSaysNothingOfTheOthers() {
        reportUntil(LOSS_SECONDS + 0.15, 4_000, unit -> unit == 700);

        assertThat(suddenLoss.unseenWatts(LOSS_SECONDS + 0.2)).isZero();
    }

    private void reportUntil(double endSeconds, double unitWatts, IntPredicate hit) {
        double gapSeconds = UnitLink.REPORT_PERIOD_SECONDS / UNITS;
        for (int report = 0; report * gapSeconds < endSeconds; report++) {
            double seconds = report * gapSeconds;
            suddenLoss.add(seconds, unitWatts, seconds >= LOSS_SECONDS && hit.test(report % UNITS) ? unitWatts : 0);
        }
    }
}
