package tidewell.dispatch.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.status.HouseForecast.Membership;
import tidewell.planner.model.HouseTally;

/** Each of 1,000 houses takes 1 kW. */
class HouseForecastTest {
    private static final int UNITS = 1_000;
    private static final long HORIZON_MILLIS = 30_000;

    private long nowMillis;
    private HouseForecast houses = new HouseForecast(sums(UNITS, 0, 0), OptionalDouble.empty(), 0);

    private static HouseCount.Sums sums(int units, int silent, int neverHeard) {
        int answering = units - silent - neverHeard;
        var tally = new HouseTally();
        IntStream.range(0, answering).forEach(_ -> tally.answering(1e3, 0, 5e3));
        IntStream.range(0, silent).forEach(_ -> tally.silent(1e3, 0, 5e3));
        IntStream.range(0, neverHeard).forEach(_ -> tally.silent(Double.NaN, 0, 5e3));
        return new HouseCount.Sums(units, answering, answering * 1_000L, tally.sum());
    }

    private void read(int silent, int neverHeard) {
        read(sums(UNITS, silent, neverHeard), true);
    }

    private void read(HouseCount.Sums sums, boolean whole) {
        nowMillis += 1_000;
        houses.read(sums, whole ? Membership.WHOLE : Membership.UNSETTLED, declaredSecond(), HORIZON_MILLIS, nowMillis);
        houses.advanceTo(nowMillis / 1_000);
    }

    private long declaredSecond() {
        return (nowMillis + HORIZON_MILLIS) / 1_000;
    }

    private double watts() {
        return houses.watts(nowMillis / 1_000);
    }

    private long doubtWatts() {
        return houses.doubtWatts(HORIZON_MILLIS, nowMillis);
    }

    @Test
    void aLeaderThatWasCutOffKeepsOnlyTheDoubtOfUnitsThatItsSuccessorLacks() {
        read(300, 0);
        read(0, 5);

        assertThat(watts()).isEqualTo(1e6);
        assertThat(doubtWatts()).isBetween(5_000L, 8_000L);
    }

    @Test
    void allOfASilentMakersDoubtPassesToASuccessor() {
        read(300, 0);
        long doubtWatts = doubtWatts();
        read(0, 300);

        assertThat(doubtWatts()).isEqualTo(doubtWatts);
    }

    @Test
    void unitsThatConnectAfterAStartAreNoErrorOfTheForecast() {
        houses = new HouseForecast(sums(UNITS, 0, 900), OptionalDouble.empty(), 0);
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

    @Test
    void aNewProcessTakesTheHousesThatItLacksFromWhatWasDeclared() {
        houses = new HouseForecast(sums(UNITS, 0, 300), OptionalDouble.of(1e6), 0);
        assertThat(watts()).isEqualTo(1e6);
        assertThat(doubtWatts()).isGreaterThan(300_000);

        read(0, 0);
        assertThat(watts()).isEqualTo(1e6);
        assertThat(doubtWatts()).isZero();
    }

    @Test
    void unitsBetweenTwoLogsStayInTheForecast() {
        read(sums(500, 0, 0), false);
        assertThat(doubtWatts()).isGreaterThan(500_000);
        read(sums(UNITS, 0, 400), false);
        read(0, 0);

        assertThat(houses.forecastWatts()).isCloseTo(1e6, within(100.0));
        assertThat(doubtWatts()).isLessThan(1_000);
    }

    @Test
    void unitsThatBothLogsCountForAMomentDoNotDoubleIt() {
        var leaving = new HouseTally();
        IntStream.range(0, 500).forEach(_ -> leaving.leaving(1e3, 0, 5e3));
        read(new HouseCount.Sums(1_500, 1_500, 1_500_000, leaving.sum()), false);
        read(sums(UNITS, 0, 0), false);

        assertThat(houses.forecastWatts()).isEqualTo(1e6);
    }

    @Test
    void unitsThatLeaveCountOnlyForTheSecondsThatWereDeclaredWithThem() {
        read(sums(800, 0, 0), true);

        assertThat(houses.watts(declaredSecond())).isEqualTo(1e6);
        assertThat(houses.watts(declaredSecond() + 1)).isEqualTo(8e5);
        assertThat(houses.forecastWatts()).isEqualTo(8e5);
        assertThat(doubtWatts()).isEqualTo(200_000);
    }

    @Test
    void newUnitsAreNotTakenForSilentOnesThatHaveReturned() {
        read(300, 0);
        read(0, 300);
        read(sums(1_200, 0, 500), true);
        read(sums(1_200, 0, 300), true);

        assertThat(watts()).isCloseTo(1e6, within(500.0));
        assertThat(houses.forecastWatts()).isCloseTo(1.2e6, within(500.0));
    }

    @Test
    void theDoubtOfUnitsThatNeverConnectEndsWithinAnHour() {
        houses = new HouseForecast(sums(UNITS, 0, 100), OptionalDouble.empty(), 0);
        assertThat(doubtWatts()).isGreaterThan(100_000);

        nowMillis += 3_600_000;
        read(0, 100);
        assertThat(doubtWatts()).isZero();
    }
}
