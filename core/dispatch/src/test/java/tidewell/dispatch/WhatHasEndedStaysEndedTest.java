package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;

/** A target or a manual order that is over only ever falls, and its ramp counts from its own end. */
class WhatHasEndedStaysEndedTest {
    private static final PoolSettings RAMPING =
            Bench.POOL.toBuilder().setRampDownMs(20_000).build();

    private Bench bench = new Bench(RAMPING);

    @ParameterizedTest
    @CsvSource({"1, 0", "-1, 0", "1, 5000", "-1, 5000"})
    void anAwardThatGrowsDuringTheRampChangesNothing(int sign, long scheduledWatts) {
        bench = new Bench(awarded(15, scheduledWatts));

        bench.answer(0, 1, sign * 100_000L);
        bench.run(19_500);
        assertThat(followedWatts().getLast()).isEqualTo(10_000);
        bench.run(15_000);

        assertThatItOnlyFell();
    }

    /** As when a grid limit is raised, or units come back. */
    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void norDoesPowerThatTheUnitsLackedAsItEnded(int sign) {
        bench = new Bench(awarded(900, 5_000).toBuilder().setLimitToAward(false).build());
        bench.node(0).planner.shortWatts = sign * 80_000L;
        bench.answer(0, 1, sign * 100_000L);
        bench.run(10_500);

        bench.node(0).planner.shortWatts = 0;
        bench.run(5_000);

        assertThat(bench.allocations())
                .allMatch(revision -> sign * (revision.getAllocatedW() - revision.getScheduledW()) <= 20_000);
    }

    @Test
    void norDoUnitsThatDropOutDuringTheRampAndReturn() {
        bench = new Bench(awarded(900, 5_000).toBuilder()
                .setLimitToAward(false)
                .setRampDownMs(60_000)
                .build());
        bench.answer(0, 1, 100_000);
        bench.run(14_000);
        bench.node(0).planner.shortWatts = 70_000;
        bench.run(1_000);

        bench.node(0).planner.shortWatts = 0;
        bench.run(5_000);

        assertThat(followedWatts().getLast()).isLessThan(30_000);
    }

    @Test
    void norDoesLiftingTheLimit() {
        PoolSettings pool = awarded(900, 0);
        bench = new Bench(pool);
        bench.answer(0, 1, 100_000);
        bench.run(15_000);

        bench.nodes.forEach(node ->
                node.replica.define(2, pool.toBuilder().setLimitToAward(false).build(), Bench.UNITS));
        bench.run(20_000);

        assertThatItOnlyFell();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRampIsNotTakenUpAgainOnceItsHoldsHaveRunOut(boolean bySuccessor) {
        bench.answer(0, 1, 100_000);
        bench.run(11_500);

        standStill(8_000);
        if (bySuccessor) {
            bench.elect(1);
        }
        bench.run(2_000);

        assertThat(followedWatts()).containsOnly(100_000L, 95_000L, 90_000L, 0L);
    }

    @Test
    void butItGoesOnThroughAFailover() {
        bench.answer(0, 1, 100_000);
        bench.run(11_500);

        bench.elect(1);
        bench.run(8_000);

        assertThat(followedWatts().getLast()).isEqualTo(50_000);
    }

    @ParameterizedTest
    @CsvSource({"2900, 85000", "8000, 0", "40000, 0"})
    void aManualTargetsRampCountsFromItsEndHoweverLateThatIsLogged(int stillMillis, long leftWatts) {
        bench = new Bench(RAMPING.toBuilder().setKeepTargetMs(300_000).build());
        var manual = Order.newBuilder()
                .setKind(Order.Kind.MANUAL)
                .setWatts(100_000)
                .setUntilUs(bench.time.wallMicros() + 5_000_000);
        bench.node(0).replica.order(manual.build(), _ -> {});
        bench.run(4_500);
        int before = followedWatts().size();

        standStill(stillMillis);
        bench.run(25_000);

        assertThat(followedWatts().get(before)).isEqualTo(leftWatts);
        assertThatItOnlyFell();
    }

    @Test
    void aLongerRampBringsNoTradeBack() {
        long nowSecond = bench.node(0).wallSeconds();
        var pool = Bench.POOL.toBuilder().setScheduleRampMs(10_000);
        pool.getScheduleBuilder()
                .getEnergyBuilder()
                .addAllFromS(List.of(nowSecond + 10, nowSecond + 70))
                .addAllWatts(List.of(100_000L, 0L));
        bench = new Bench(pool.build());
        bench.run(80_000);

        var longer =
                EnergySchedule.withRamp(pool.build(), 120_000, bench.node(0).wallSeconds());
        bench.nodes.forEach(node -> node.replica.define(2, longer, Bench.UNITS));
        bench.run(3_000);

        assertThat(bench.allocations().getLast().getScheduledW())
                .as("watts after the trade")
                .isZero();
    }

    @Test
    void norByANodeThatHasJustReadItFromItsDisk() {
        bench = new Bench(awarded(900, 5_000).toBuilder().setLimitToAward(false).build());
        bench.answer(0, 1, 100_000);
        bench.run(12_000);
        standStill(8_000);
        int before = bench.allocations().size();

        bench.restart(0);
        bench.elect(0);
        bench.run(4_000);

        assertThat(followedWatts().stream().skip(before)).isNotEmpty().containsOnly(0L);
    }

    private void standStill(int millis) {
        bench.nodes.forEach(node -> node.paused = true);
        bench.run(millis);
        bench.nodes.forEach(node -> node.paused = false);
    }

    private void assertThatItOnlyFell() {
        assertThat(followedWatts())
                .isSortedAccordingTo(Comparator.reverseOrder())
                .endsWith(0L);
    }

    private List<Long> followedWatts() {
        return bench.allocations().stream()
                .map(revision -> Math.abs(revision.getPhase().getFollowedW()))
                .toList();
    }

    /** 20 kW each way, and then 120. */
    private PoolSettings awarded(int growsAfterSeconds, long scheduledWatts) {
        long nowSecond = bench.node(0).wallSeconds();
        var award = Steps.newBuilder()
                .addAllFromS(List.of(nowSecond - 1, nowSecond + growsAfterSeconds))
                .addAllWatts(List.of(20_000L, 120_000L));
        var energy = Steps.newBuilder().addFromS(nowSecond + 3).addWatts(scheduledWatts);
        return RAMPING.toBuilder()
                .setLimitToAward(true)
                .setScheduleRampMs(0)
                .setSchedule(Schedule.newBuilder().setUp(award).setDown(award).setEnergy(energy))
                .build();
    }
}
