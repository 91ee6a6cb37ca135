package tidewell.node.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.planner.Plan;
import tidewell.planner.Planner;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

class PipelinedPlannerTest {
    private static final int UNITS = PipelinedPlanner.LARGE_POOL_UNITS + 1;

    private static Planner enrolled(Planner planner) {
        planner.enrol(
                Pools.defaults("p1", UNITS * 2_000L),
                IntStream.range(0, UNITS)
                        .mapToObj(slot -> Unit.newBuilder()
                                .setSlot(slot)
                                .setMaker("m" + slot % 3)
                                .setDischargeW(5_000)
                                .setChargeW(5_000)
                                .setCapacityWh(10_000)
                                .build())
                        .toList());
        return planner;
    }

    private static List<Plan> plans(Planner planner) {
        var random = new SplittableRandom(1);
        var plans = new ArrayList<Plan>();
        for (int epoch = 1; epoch <= 4; epoch++) {
            long nowMillis = epoch * 500L;
            for (int slot = 0; slot < UNITS; slot++) {
                var report = Report.newBuilder()
                        .setSlot(slot)
                        .setBootId(1)
                        .setClockMs(nowMillis)
                        .setDeliveredW(random.nextInt(-20, 20))
                        .setChargePct(random.nextInt(10, 90))
                        .setDischargeLimitW(random.nextInt(5_000))
                        .setChargeLimitW(5_000);
                planner.heard(report.build(), nowMillis);
            }
            planner.linkClosed(epoch, nowMillis);
            planner.aim(epoch, new Aim(epoch * 300L * UNITS, 0), nowMillis);
            plans.add(planner.plan(nowMillis));
            planner.commanded(Stamp.of(epoch, 0), plans.getLast().setpoints(), nowMillis);
        }
        return plans;
    }

    @Test
    void itPlansExactlyAsOnOneThread() {
        List<Plan> expected = plans(enrolled(Planner.create()));
        assertThat(expected.getLast().setpoints().getSlotsCount()).isPositive();
        assertThat(plans(enrolled(new PipelinedPlanner(Planner.create()))).equals(expected))
                .isTrue();
    }

    @Test
    void aFailureOnTheSecondThreadStopsThePoolBeforeItPlansAgain() {
        Planner planner = enrolled(new PipelinedPlanner(Planner.create()));
        planner.linkClosed(UNITS, 0);
        planner.commanded(Stamp.of(1, 0), Setpoints.getDefaultInstance(), 0);
        assertThatThrownBy(() -> planner.plan(0)).hasRootCauseInstanceOf(IndexOutOfBoundsException.class);
    }
}
