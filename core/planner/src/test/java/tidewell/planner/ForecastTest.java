package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

class ForecastTest {
    /** The small step stays under the ramp limit, and the large one does not. */
    @ParameterizedTest
    @ValueSource(ints = {1_000, -9_000})
    void theSharedFiltersAgreeWithTheUnitsOwnCurve(int setpointWatts) {
        var unit = new TrackedUnit(
                Unit.newBuilder().setDischargeW(10_000).setChargeW(10_000).build(), new Maker("m1", 0), new Lateness());
        unit.link.heard(Report.newBuilder().setBootId(1).build(), 0);
        var stretch = new Stretch();
        stretch.limit(10_000, 10_000);
        stretch.schedule.clear();
        stretch.schedule.step(0.33, setpointWatts);
        stretch.schedule.step(1.21, 0);
        var forecast = new Forecast();
        forecast.clear(0.2);
        forecast.add(unit.response, stretch, 0, 0);

        double[] watts = forecast.watts();

        for (int step = 0; step <= Forecast.STEPS; step++) {
            stretch.span(0, 0, 0.2 + step * Forecast.STEP_SECONDS);
            assertThat(watts[step]).isCloseTo(unit.response.follow(stretch), within(0.03 * Math.abs(setpointWatts)));
        }
    }
}
