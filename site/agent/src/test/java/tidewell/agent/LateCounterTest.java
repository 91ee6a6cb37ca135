package tidewell.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Report;

/** A sound counter that is behind the power readings. The unit gives 5 kW for 10 s, twenty times, and 0 W between. */
class LateCounterTest implements Inverter {
    private static final int STEP_MILLIS = 100;

    private final MemoryJournal journal = new MemoryJournal(1_000);
    private final List<Double> joulesByStep = new ArrayList<>(List.of(0.0));
    private int watts;
    private double shownJoules;

    @ParameterizedTest
    @CsvSource({
        "500, 100, 1", "1000, 100, 1", "2000, 100, 1", "5000, 100, 1", "2000, 100, 3600", "2000, 500, 1",
        "700, 1000, 1", "2000, 1000, 3600", "300, 3000, 1", "3000, 7000, 1", "0, 60000, 1", "2000, 100, 36000"
    })
    void nothingIsCountedTwice(int lateMillis, int refreshMillis, int digitJoules) {
        var agent = new Agent(1, this, journal);
        for (int nowMillis = 0; nowMillis < 420_000; nowMillis += STEP_MILLIS) {
            if (nowMillis % refreshMillis == 0) {
                double joules = joulesByStep.get(Math.max(0, nowMillis - lateMillis) / STEP_MILLIS);
                shownJoules = Math.floor(joules / digitJoules) * digitJoules;
            }
            agent.expire(nowMillis);
            if (nowMillis % 2_000 == 0 && nowMillis <= 400_000) {
                var command = Command.newBuilder()
                        .setBootId(1)
                        .setApplyByMs(nowMillis + 1)
                        .setSetpointW(nowMillis % 20_000 >= 10_000 ? 5_000 : 0)
                        .setHoldMs(10_000);
                agent.handle(1, Stamp.of(nowMillis + 1, 0), command.build(), nowMillis);
            }
            agent.look(nowMillis);
            if (nowMillis % Agent.REPORT_PERIOD_MILLIS == 0 && agent.takeTurn(nowMillis)) {
                agent.report(0, nowMillis);
            }
            joulesByStep.add(joulesByStep.getLast() + watts * (STEP_MILLIS / 1_000.0));
        }

        assertThat(journal.records().stream()
                        .mapToDouble(record -> record.getDeliveredW() * (record.getInForceMs() / 1_000.0))
                        .sum())
                .as("of 1 MJ, to the counter's last digit")
                .isCloseTo(joulesByStep.getLast(), within(digitJoules + 1_000.0));
    }

    /** Its noise keeps the counter moving, so it is found late only some seconds into the load. */
    @Test
    void whatItHadNotShownGivesNoRecordAnImpossiblePower() {
        var agent = new Agent(1, this, journal);
        for (int nowMillis = 0; nowMillis < 20_000; nowMillis += STEP_MILLIS) {
            shownJoules += nowMillis % 2_000 == 0 ? 10 : 0;
            if (nowMillis >= 4_200 && nowMillis % 200 == 0) {
                var command = Command.newBuilder()
                        .setBootId(1)
                        .setApplyByMs(nowMillis + 1)
                        .setSetpointW(1_500)
                        .setHoldMs(10_000);
                agent.handle(1, Stamp.of(nowMillis + 1, 0), command.build(), nowMillis);
            }
            agent.look(nowMillis);
            if (nowMillis % Agent.REPORT_PERIOD_MILLIS == 0 && agent.takeTurn(nowMillis)) {
                agent.report(0, nowMillis);
            }
        }

        assertThat(journal.records()).isNotEmpty().allMatch(record -> record.getDeliveredW() <= 5_000);
    }

    @Override
    public void steer(int setpointWatts) {
        watts = setpointWatts;
    }

    @Override
    public double deliveredJoules() {
        return shownJoules;
    }

    @Override
    public void read(Report.Builder report) {
        report.setDeliveredW(watts).setDischargeLimitW(5_000).setChargeLimitW(5_000);
    }
}
