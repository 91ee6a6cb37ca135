package tidewell.dispatch.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidewell.planner.model.Figures;
import tidewell.planner.model.UnheardBaseline;

/** Each of 1,000 houses takes 1 kW. */
class HouseForecastTest {
    private static final int UNITS = 1_000;
    private static final long HORIZON_MILLIS = 30_000;

    private final HouseForecast houses = new HouseForecast();
    private long nowMillis;

    private void read(int silent, int neverHeard) {
        int answering = UNITS - silent - neverHeard;
        nowMillis += 1_000;
        var figures = new Figures(
                UNITS,
                answering,
                0,
                answering * 1_000L,
                0,
                Figures.NONE.up(),
                Figures.NONE.down(),
                List.of(),
                List.of(),
                0,
                0,
                0,
                Optional.of(UnheardBaseline.of(silent * 1e3, silent * 1e6, neverHeard)),
                Optional.empty());
        houses.read(figures, HORIZON_MILLIS, nowMillis);
    }

    @Test
    void aLeaderThatWasCutOffKeepsOnlyTheDoubtOfUnitsThatItsSuccessorLacks() {
        read(0, 0);
        read(300, 0);
        read(0, 5);

        assertThat(houses.watts()).isEqualTo(1e6);
        assertThat(houses.doubtWatts(HORIZON_MILLIS, nowMillis)).isBetween(5_000L, 8_000L);
    }

    @Test
    void allOfASilentMakersDoubtPassesToASuccessor() {
        read(0, 0);
        read(300, 0);
        long doubtWatts = houses.doubtWatts(HORIZON_MILLIS, nowMillis);
        read(0, 300);

        assertThat(houses.doubtWatts(HORIZON_MILLIS, nowMillis)).isEqualTo(doubtWatts);
    }

    @Test
    void unitsThatConnectAfterAStartAreNoErrorOfTheForecast() {
        read(0, 900);
        read(0, 400);
        while (!houses.hasSettled()) {
            read(0, 0);
        }
        assertThat(houses.forecastWatts()).isEqualTo(1e6);

        while (nowMillis < 2 * HORIZON_MILLIS) {
            read(0, 0);
        }
        assertThat(houses.errorWatts()).isZero();
    }
}
