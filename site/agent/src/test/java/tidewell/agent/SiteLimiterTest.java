package tidewell.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Report;

/** The site may export 1.5 kW and import 4 kW. Its house draws 500 W, of which the battery gives 200 by itself. */
class SiteLimiterTest {
    private static final int BASELINE_WATTS = 200;

    private final class Battery implements Inverter {
        @Override
        public void steer(int setpointWatts) {
            deliveredWatts = setpointWatts;
        }

        @Override
        public double deliveredJoules() {
            return joules;
        }

        @Override
        public void read(Report.Builder report) {
            report.setDeliveredW(deliveredWatts)
                    .setBaselineW(BASELINE_WATTS)
                    .setDischargeLimitW(5_000)
                    .setChargeLimitW(5_000);
        }
    }

    /** At each look. */
    private final List<Integer> exportedWatts = new ArrayList<>();

    private int houseWatts = 500;
    private int deliveredWatts;
    private double joules;
    private int looksLate;
    private boolean silent;
    private long nowMillis;

    private final Agent agent = new Agent(
            1, new SiteLimiter(new Battery(), this::siteMeter, 1_500, 4_000, () -> nowMillis), new MemoryJournal(10));

    @Test
    void setpointsAreCutBothWaysAndTheReportedLimitsSaySo() {
        run(100);
        Report report = agent.report(0, nowMillis);
        assertThat(List.of(report.getDischargeLimitW(), report.getChargeLimitW()))
                .containsExactly(2_000, 3_500);

        command(5_000);
        assertThat(run(1_000)).containsOnly(1_500);
        command(-5_000);
        assertThat(run(1_000)).containsOnly(-4_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 20})
    void aLateSiteMeterShowsNoRoomThatIsNotThereAndAStepOfTheHouseIsFollowed(int late) {
        looksLate = late;
        run(3_000);
        command(5_000);
        assertThat(run(9_000)).containsOnly(1_500);

        houseWatts = 0;
        command(5_000);
        run(100 * (late + 1));
        assertThat(run(7_000)).allMatch(watts -> watts <= 1_500).endsWith(1_500);
    }

    @Test
    void withoutItsMeterTheUnitGivesNothingAndNoSetpointComesBackAfterItsHold() {
        run(100);
        command(1_000);
        silent = true;
        run(100);
        assertThat(deliveredWatts).isZero();
        assertThat(agent.report(0, nowMillis).getWithdrawn()).isTrue();

        run(8_000);
        silent = false;
        assertThat(run(5_000)).containsOnly(BASELINE_WATTS - houseWatts);
        assertThat(agent.report(0, nowMillis).getWithdrawn()).isFalse();
    }

    private OptionalInt siteMeter() {
        return silent
                ? OptionalInt.empty()
                : OptionalInt.of(exportedWatts.get(Math.max(0, exportedWatts.size() - 1 - looksLate)));
    }

    private void command(int watts) {
        var command = Command.newBuilder()
                .setBootId(1)
                .setApplyByMs(nowMillis + 1)
                .setSetpointW(watts)
                .setHoldMs(10_000);
        assertThat(agent.handle(1, Stamp.of(nowMillis, 0), command.build(), nowMillis))
                .isEqualTo(Outcome.APPLIED);
    }

    private List<Integer> run(int millis) {
        int first = exportedWatts.size();
        for (int look = 0; look < millis / Agent.LOOK_PERIOD_MILLIS; look++) {
            nowMillis += Agent.LOOK_PERIOD_MILLIS;
            joules += deliveredWatts * Agent.LOOK_PERIOD_MILLIS / 1e3;
            exportedWatts.add(deliveredWatts + BASELINE_WATTS - houseWatts);
            agent.look(nowMillis);
        }
        return List.copyOf(exportedWatts.subList(first, exportedWatts.size()));
    }
}
