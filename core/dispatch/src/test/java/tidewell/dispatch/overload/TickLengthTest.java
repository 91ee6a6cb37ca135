package tidewell.dispatch.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.dispatch.Bench;
import tidewell.dispatch.ScriptedPlanner;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.protocol.Loop;
import tidewell.testkit.VirtualTime;

class TickLengthTest {
    private static final int LARGE = TickLength.LARGE_POOL_UNITS;

    private static TickLength of(int replicas) {
        var tickLength = new TickLength();
        IntStream.range(0, replicas).forEach(_ -> tickLength.join());
        return tickLength;
    }

    @ParameterizedTest
    @CsvSource({"1, 100", "50, 100", "51, 200", "100, 200", "101, 400", "5000, 400"})
    void onlySmallPoolsTickLessOftenOnACrowdedNode(int replicas, int millis) {
        assertThat(of(replicas).ticked(0, 0, LARGE - 1, false)).isEqualTo(millis);
        assertThat(of(replicas).ticked(0, 0, LARGE, false)).isEqualTo(200);
        assertThat(of(replicas).ticked(0, 0, LARGE, true)).isEqualTo(100);
        assertThat(of(replicas).ticked(0, 0, 0, true)).isEqualTo(100);
    }

    @Test
    void ticksThatKeepRunningLateAreStretchedForAWhileButNotAfterOneStall() {
        TickLength tickLength = of(12);
        assertThat(IntStream.range(0, 12).map(_ -> tickLength.ticked(0, 10_000, LARGE, false)))
                .containsOnly(200);

        IntStream.range(0, 60).forEach(_ -> tickLength.ticked(10_000, 10_120, LARGE, false));
        assertThat(IntStream.range(0, 120).map(_ -> tickLength.ticked(11_000, 11_000, LARGE, false)))
                .containsOnly(400);

        long laterMillis = 11_000 + CpuStrain.FIRST_RELIEF_MILLIS;
        assertThat(tickLength.ticked(laterMillis, laterMillis, LARGE, false)).isEqualTo(200);
    }

    @Test
    void onAFullMachineAReplicaGivesSignsOfLifeWhileItsTickWaits() {
        var time = new VirtualTime(0);
        var full = new Loop() {
            @Override
            public void execute(Runnable task) {
                time.execute(task);
            }

            @Override
            public void schedule(Runnable task, long delayMillis) {
                time.schedule(task, delayMillis);
            }

            @Override
            public void scheduleRoutine(Runnable task, long delayMillis) {
                time.schedule(task, delayMillis + 1_000);
            }
        };
        var events = new ArrayList<String>();
        var ticks = new ReplicaTicks(
                new ReplicaEnvironment(0, 1, time, full, (_, _) -> {}, _ -> {}),
                _ -> events.add("tick"),
                () -> events.add("sign at " + time.nowMillis()));
        var tickLength = new TickLength();
        ticks.follow(tickLength);
        IntStream.range(0, 10).forEach(_ -> tickLength.ticked(-1_000, 0, LARGE, false));

        ticks.next(400);
        time.pass(5_000);

        assertThat(events).containsExactly("sign at 450", "sign at 850", "sign at 1250", "tick");
    }

    @ParameterizedTest
    @CsvSource({"false, 2500, true", "true, 1500, true", "true, 2500, false"})
    void aFullMachineTakesOnlyTargetsThatLeaveItTwoSecondsToWarn(boolean full, long ageMillis, boolean accepted) {
        var bench = new Bench();
        for (int tick = 0; tick < 20; tick++) {
            bench.node(0).paused = full;
            bench.run(200);
            bench.node(0).paused = false;
            bench.run(2);
        }

        var answers = bench.node(0).offer(1, 10_000, ageMillis);
        bench.run(20);

        assertThat(answers).singleElement().isInstanceOf(accepted ? Answer.Accepted.class : Answer.Refused.class);
    }

    @ParameterizedTest
    @CsvSource({"1710", "1830", "1950"})
    void anElectedReplicaTakesOverWithoutWaitingForItsTick(int afterMillis) {
        var bench = new Bench();
        bench.nodes.forEach(node -> node.replica.tickBy(new TickLength(1)));
        bench.run(1_000);
        bench.answer(0, 1, 10_000);
        bench.run(afterMillis);
        int revisions = bench.allocations().size();
        bench.elect(1);
        bench.node(1).replica.logHeard();
        bench.run(3);
        assertThat(bench.allocations()).hasSize(revisions + 1);
    }

    /** Each name has another turn within a tick. */
    @ParameterizedTest
    @CsvSource({"p0", "p1", "p2", "p3", "p4"})
    void withStretchedTicksTheCoordinatorStillSpeaksOfEachTargetBeforeAnyTimer(String pool) {
        var bench = new Bench(Bench.POOL.toBuilder().setName(pool).build());
        bench.nodes.forEach(node -> node.replica.tickBy(new TickLength(1)));
        bench.nodes.forEach(node -> node.planner.outlook = ScriptedPlanner.ON_TRACK);
        bench.run(1_000);
        for (int seq = 1; seq <= 6; seq++) {
            bench.node(0).offer(seq, 10_000, 0);
            for (int look = 0; look < 40; look++) {
                bench.run(50);
                bench.nodes.forEach(node -> node.replica.watchdog().tickBeside(0));
            }
        }

        assertThat(bench.heard).extracting(notice -> notice.getEpoch()).contains(1L, 2L, 3L, 4L, 5L);
        assertThat(bench.heard).noneMatch(notice -> notice.getCause().contains("coordinator"));
    }
}
