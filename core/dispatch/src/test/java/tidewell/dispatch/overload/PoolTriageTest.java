package tidewell.dispatch.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.Bench;
import tidewell.dispatch.TestLink;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.protocol.Loop;
import tidewell.protocol.unit.Report;
import tidewell.testkit.VirtualTime;

/** Overload may cost targets, but not all of them. */
class PoolTriageTest {
    private static final int PERIOD_MILLIS = 2_000;
    private static final int STEP_MILLIS = 100;
    private static final List<String> POOLS =
            IntStream.range(100, 200).mapToObj(number -> "a" + number).toList();

    private final TickLength tickLength = new TickLength();
    private final PoolTriage triage = tickLength.triage();
    private long nowMillis;
    private Runnable step = () -> nowMillis += STEP_MILLIS;

    PoolTriageTest() {
        POOLS.forEach(pool -> triage.rank(rankOf(pool), 1));
    }

    private static PoolRank rankOf(String pool) {
        return PoolRank.of(Bench.POOL.toBuilder().setName(pool).build());
    }

    /** A period in which the served pools share a processor that is enough for so many. Gives those that got their target. */
    private List<String> period(int room) {
        List<String> served = POOLS.stream().filter(triage::hasRoomFor).toList();
        long dueMillis = nowMillis;
        long tookMillis = (long) PERIOD_MILLIS * served.size() / room;
        served.forEach(_ -> {
            if (tookMillis > PERIOD_MILLIS) {
                triage.lost(dueMillis);
            } else {
                triage.taken(tookMillis, dueMillis + tookMillis);
            }
        });
        while (nowMillis < dueMillis + PERIOD_MILLIS) {
            step.run();
            tickLength.strain().ticked(nowMillis - tookMillis / 2, nowMillis, 1);
            POOLS.forEach(pool -> triage.ticked(pool, !triage.hasRoomFor(pool), tookMillis / 2, nowMillis));
        }
        return tookMillis > PERIOD_MILLIS ? List.of() : served;
    }

    private List<List<String>> periods(int count, int room) {
        var served = new ArrayList<List<String>>();
        IntStream.range(0, count).forEach(_ -> served.add(period(room)));
        return served;
    }

    @Test
    void theSamePoolsAreServedThroughoutAnOverloadAndAllAfterIt() {
        periods(20, 25);
        List<List<String>> served = periods(100, 25);

        assertThat(served.getFirst()).hasSizeGreaterThan(15);
        assertThat(served).containsOnly(served.getFirst());
        assertThat(periods(5, 10_000).getLast()).isEqualTo(POOLS);
    }

    @Test
    void poolsAreServedByPriorityAndThenBySoldPower() {
        periods(20, 25);
        triage.rank(
                PoolRank.of(Bench.POOL.toBuilder()
                        .setName("a199")
                        .setSoldW(1)
                        .setPriority(1)
                        .build()),
                1);
        triage.rank(
                PoolRank.of(
                        Bench.POOL.toBuilder().setName("a198").setSoldW(200_000).build()),
                1);
        triage.rank(
                PoolRank.of(
                        Bench.POOL.toBuilder().setName("a100").setSoldW(99_000).build()),
                1);

        assertThat(periods(20, 25).getLast()).contains("a199", "a198", "a101").doesNotContain("a100", "a197");
    }

    @Test
    void aPoolThatIsTooMuchByItselfIsPassedOver() {
        triage.rank(rankOf(POOLS.getFirst()), 201);
        loseAllUntilTheCut(3_000);

        assertThat(POOLS.stream().filter(triage::hasRoomFor)).isEqualTo(POOLS.subList(1, 100));
    }

    @Test
    void aPoolIsNeverPassedOverForOneOfLowerPriority() {
        triage.rank(new PoolRank(2, 0, "first"), 201);
        triage.rank(new PoolRank(1, 0, "second"), 201);
        loseAllUntilTheCut(3_000);

        assertThat(triage.hasRoomFor("first")).isTrue();
        assertThat(triage.hasRoomFor("second")).isFalse();

        triage.rank(new PoolRank(2, 0, "first"), 100);
        assertThat(POOLS).noneMatch(triage::hasRoomFor);
    }

    @Test
    void aPoolWithAPriorityMovesToANodeThatWouldServeIt() {
        var bench = new Bench(Bench.POOL.toBuilder().setPriority(1).build());
        POOLS.forEach(pool -> triage.rank(new PoolRank(2, 0, pool), 1_000));
        bench.node(0).replica.tickBy(tickLength);
        nowMillis = bench.node(0).nowMillis();
        step = () -> {
            bench.run(STEP_MILLIS);
            nowMillis = bench.node(0).nowMillis();
        };

        periods(10, 25);

        assertThat(bench.node(2).status().coordinator()).isIn(1, 2);
        assertThat(bench.answer(2, 1, 50_000)).isInstanceOf(Answer.Accepted.class);
    }

    @Test
    void aStarvedNodeShedsRevisionsOnceMostTargetsAreLateAndForTenSecondsAtMostAfterThat() {
        periods(5, 400);
        assertThat(tickLength.strain().isStarved(nowMillis)).isTrue();
        assertThat(tickLength.strain().shed(nowMillis)).doesNotContain(CpuStrain.Work.REVISIONS);

        periods(2, 180);
        assertThat(tickLength.strain().shed(nowMillis)).contains(CpuStrain.Work.REVISIONS);

        periods(6, 400);
        assertThat(tickLength.strain().shed(nowMillis)).doesNotContain(CpuStrain.Work.REVISIONS);
    }

    /** Each cut adds refusals, which make those ticks later still. */
    @Test
    void lateTicksOfPoolsThatAreSetAsideCostNoPromptPoolItsPlace() {
        loseAllUntilTheCut(3_000);

        for (long endMillis = nowMillis + 30_000; nowMillis < endMillis; nowMillis += STEP_MILLIS) {
            tickLength.strain().ticked(nowMillis - 8_000, nowMillis, 1);
            POOLS.forEach(pool ->
                    triage.ticked(pool, !triage.hasRoomFor(pool), triage.hasRoomFor(pool) ? 1_500 : 8_000, nowMillis));
        }

        assertThat(POOLS.stream().filter(triage::hasRoomFor)).hasSize(33);
    }

    /** Each is led here, or else followed. Those that fail are offered every target, and commit none. */
    private void lead(boolean leads, int periods, Set<String> failing) {
        var turns = POOLS.stream().map(_ -> new TriageTurn(() -> triage)).toList();
        for (int seq = 1; seq <= periods && triage.servesAll(); seq++) {
            for (int i = 0; i < POOLS.size(); i++) {
                turns.get(i).tick(rankOf(POOLS.get(i)), 100, leads, true, nowMillis - 1_500, nowMillis);
                turns.get(i).offered(seq, nowMillis);
                if (seq == 1 || !failing.contains(POOLS.get(i))) {
                    turns.get(i).taken(seq, 500, nowMillis);
                }
            }
            for (long endMillis = nowMillis + PERIOD_MILLIS; nowMillis < endMillis; nowMillis += STEP_MILLIS) {
                tickLength.strain().ticked(nowMillis - 1_500, nowMillis, 1);
            }
        }
    }

    @Test
    void poolsThatGetTheirTargetsAreNotSetAsideForThoseThatDoNot() {
        lead(true, 10, Set.copyOf(POOLS.subList(0, 50)));

        assertThat(POOLS.stream().filter(triage::hasRoomFor)).isEqualTo(POOLS.subList(50, 100));
    }

    @Test
    void whatOtherNodesLoseSetsNothingAsideHere() {
        lead(false, 10, Set.copyOf(POOLS));

        assertThat(triage.servesAll()).isTrue();
    }

    /** All at once would starve it again, if the ease only comes of the cut. */
    @Test
    void aNodeAtEaseTakesPoolsBackInSteps() {
        loseAllUntilTheCut(3_000);

        assertThat(periods(8, 10_000).stream().map(List::size).distinct()).containsExactly(33, 67, 100);
    }

    @Test
    void aLargePoolThatComesBackDisplacesNone() {
        triage.rank(rankOf(POOLS.getFirst()), 201);
        loseAllUntilTheCut(3_000);

        assertThat(periods(8, 10_000)).allSatisfy(served -> assertThat(served).containsAll(POOLS.subList(1, 100)));
    }

    @Test
    void oneLostPeriodSetsNoPoolAside() {
        periods(10, 110);
        period(50);

        assertThat(periods(10, 110)).containsOnly(POOLS);
    }

    /** The replicas' ticks wait behind the very targets that the cut is to keep out. */
    @Test
    void theDoorClosesWithTheCutAndNotWithEachReplicasNextTick() {
        POOLS.stream().limit(99).forEach(pool -> triage.mayBeSetAside(pool, true));
        loseAllUntilTheCut(3_000);

        assertThat(POOLS.stream().filter(triage::refuses)).isEqualTo(POOLS.subList(33, 99));
    }

    @Test
    void theWorkFromBeforeACutCausesNoSecondOne() {
        loseAllUntilTheCut(5_000);
        long cutMillis = nowMillis;

        for (; nowMillis < cutMillis + 10_000; nowMillis += STEP_MILLIS) {
            tickAll(nowMillis < cutMillis + 6_000 ? 2_500 : 1_500);
        }

        assertThat(POOLS.stream().filter(triage::hasRoomFor)).hasSize(33);
    }

    private void loseAllUntilTheCut(long lateMillis) {
        while (triage.servesAll()) {
            nowMillis += STEP_MILLIS;
            triage.lost(nowMillis);
            tickAll(lateMillis);
        }
    }

    private void tickAll(long lateMillis) {
        tickLength.strain().ticked(nowMillis - lateMillis, nowMillis, 1);
        POOLS.forEach(pool -> triage.ticked(pool, false, lateMillis, nowMillis));
    }

    @Test
    void aStarvedFollowerKeepsAPoolAsideWhileItsCoordinatorsNextWordIsLate() {
        loseAllUntilTheCut(5_000);
        var turn = new TriageTurn(() -> triage);
        turn.coordinatorSays(true, nowMillis);

        turn.tick(rankOf(POOLS.getLast()), 0, false, true, nowMillis, nowMillis + 5_000);
        assertThat(turn.isSetAside()).isTrue();

        turn.coordinatorSays(false, nowMillis + 5_000);
        turn.tick(rankOf(POOLS.getLast()), 0, false, true, nowMillis, nowMillis + 5_000);
        assertThat(turn.isSetAside()).isFalse();
    }

    @Test
    void theTicksOfServedPoolsGoBeforeAllWorkOfThoseSetAside() {
        loseAllUntilTheCut(3_000);
        triage.ticked(POOLS.getLast(), true, 3_000, nowMillis);

        assertThat(askedOfTheLoop(false)).containsExactly("gives way: false", "pressing");
        assertThat(askedOfTheLoop(true)).startsWith("gives way: true", "routine");
    }

    private List<String> askedOfTheLoop(boolean setAside) {
        var asked = new ArrayList<String>();
        var loop = new Loop() {
            @Override
            public void execute(Runnable task) {
                schedule(task, 0);
            }

            @Override
            public void schedule(Runnable task, long delayMillis) {
                asked.add("pressing");
            }

            @Override
            public void scheduleRoutine(Runnable task, long delayMillis) {
                asked.add("routine");
            }

            @Override
            public void giveWay(boolean givesWay) {
                asked.add("gives way: " + givesWay);
            }
        };
        var ticks = new ReplicaTicks(
                new ReplicaEnvironment(0, 1, new VirtualTime(0), loop, (_, _) -> {}, _ -> {}), _ -> {}, () -> {});
        ticks.follow(tickLength);
        ticks.setAside(setAside);
        ticks.next(400);
        return asked;
    }

    /** As a stopped pool's are, or those of one whose record is full. */
    @Test
    void targetsThatAreRefusedPromptlySetNoPoolAside() {
        for (int i = 0; i < 20; i++) {
            IntStream.range(0, 200).forEach(_ -> triage.lost(nowMillis));
            assertThat(period(500)).isEqualTo(POOLS);
        }
    }

    @Test
    void aPoolThatIsSetAsideRefusesOnEveryNodeAndNeverGoesBackToItsOldTarget() {
        var bench = new Bench(Bench.POOL.toBuilder().setKeepTargetMs(300_000).build());
        Bench.Node leader = bench.node(0);
        var followers = new TickLength();
        leader.replica.tickBy(tickLength);
        bench.node(1).replica.tickBy(followers);
        nowMillis = leader.nowMillis();
        step = () -> {
            bench.run(STEP_MILLIS);
            nowMillis = leader.nowMillis();
        };
        assertThat(bench.answer(0, 1, 50_000)).isInstanceOf(Answer.Accepted.class);
        leader.planner.revisionsDue = 10_000;
        periods(4, 25);
        int revisions = bench.allocations().size();

        long seq = 2;
        for (; seq < 8; seq++) {
            assertThat(bench.answer(0, seq, -50_000)).isInstanceOf(Answer.Refused.class);
            new TestLink(bench, 0, TestLink.ANY_MAKER).send(Report.newBuilder());
            period(25);
        }
        assertThat(followers.triage().refuses("north")).isTrue();
        assertThat(leader.planner.heard).isEmpty();
        assertThat(bench.node(2).status().alarm().orElseThrow().getDetail()).contains(PoolTriage.REFUSAL);

        while (bench.answer(0, seq++, -50_000) instanceof Answer.Refused && seq < 20) {
            period(10_000);
        }
        assertThat(seq).isLessThan(20);
        assertThat(bench.allocations().stream().skip(revisions))
                .isNotEmpty()
                .allMatch(revision -> revision.getTargetW() < 0);
    }
}
