package tidewell.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Report;
import tidewell.testkit.ExpectedToFail;

/** An owner is paid for each direction, so a right sum is not enough. The counter has whole watt-hours, once a second. */
class CoarseCounterTest implements Inverter {
    private int watts;
    private double shownJoules;

    @Test
    void itsRoundingAddsNoEnergy() {
        for (int seed = 0; seed < 6; seed++) {
            expectBothDirections(seed, 0);
        }
    }

    /** It moves energy across a reversal, where that cancels. */
    @Test
    @ExpectedToFail("S7c")
    void itsLatenessTakesNone() {
        for (int seed = 0; seed < 6; seed++) {
            expectBothDirections(seed, 2_000);
        }
    }

    private void expectBothDirections(int seed, int lateMillis) {
        var journal = new MemoryJournal(1_000);
        var agent = new Agent(1, this, journal);
        var random = new Random(seed);
        var joulesByStep = new ArrayList<>(List.of(0.0));
        double grossJoules = 0;
        int setpointWatts = 0;
        for (int nowMillis = 0; nowMillis < 640_000; nowMillis += 100) {
            if (nowMillis % 1_000 == 0) {
                shownJoules = Math.floor(joulesByStep.get(Math.max(0, nowMillis - lateMillis) / 100) / 3_600) * 3_600;
            }
            agent.expire(nowMillis);
            if (nowMillis % 2_000 == 0 && nowMillis <= 620_000) {
                if (random.nextInt(4) == 0) {
                    setpointWatts = random.nextInt(3) == 0 ? 0 : random.nextInt(10_001) - 5_000;
                }
                var command = Command.newBuilder()
                        .setBootId(1)
                        .setApplyByMs(nowMillis + 1)
                        .setSetpointW(nowMillis > 600_000 ? 0 : setpointWatts)
                        .setHoldMs(10_000);
                agent.handle(1, Stamp.of(nowMillis + 1, 0), command.build(), nowMillis);
            }
            agent.look(nowMillis);
            if (nowMillis % Agent.REPORT_PERIOD_MILLIS == 0 && agent.takeTurn(nowMillis)) {
                agent.report(0, nowMillis);
            }
            joulesByStep.add(joulesByStep.getLast() + watts / 10.0);
            grossJoules += Math.abs(watts) / 10.0;
        }

        assertThat(journal.records().stream()
                        .mapToDouble(record -> Math.abs(record.getDeliveredW()) * (record.getInForceMs() / 1_000.0))
                        .sum())
                .isCloseTo(grossJoules, withinPercentage(1));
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
