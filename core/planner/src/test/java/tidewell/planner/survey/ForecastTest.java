package tidewell.planner.survey;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.estimate.CommandDelays;
import tidewell.planner.estimate.Maker;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.Trajectory;
import tidewell.protocol.ReportRow;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

class ForecastTest {
    /** The small step stays under the ramp limit, and the large one does not. */
    @ParameterizedTest
    @ValueSource(ints = {1_000, -9_000})
    void theSharedFiltersAgreeWithTheUnitsOwnCurve(int setpointWatts) {
        var unit = new TrackedUnit(
                Unit.newBuilder().setDischargeW(10_000).setChargeW(10_000).build(),
                new Maker("m1", 0),
                new CommandDelays());
        unit.link.heard(ReportRow.of(Report.newBuilder().setBootId(1).build()), 0);
        var trajectory = new Trajectory();
        trajectory.limit(10_000, 10_000);
        trajectory.schedule.clear();
        trajectory.schedule.step(0.33, setpointWatts);
        trajectory.schedule.step(1.21, 0);
        var forecast = new Forecast();
        forecast.clear(0.2);
        forecast.add(unit.response, trajectory, 0, 0);

        double[] watts = forecast.watts();

        for (int step = 0; step <= Forecast.STEPS; step++) {
            trajectory.span(0, 0, 0.2 + step * Forecast.STEP_SECONDS);
            assertThat(watts[step]).isCloseTo(unit.response.follow(trajectory), within(0.03 * Math.abs(setpointWatts)));
        }
    }
}
