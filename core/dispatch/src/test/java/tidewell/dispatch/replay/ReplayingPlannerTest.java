package tidewell.dispatch.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.planner.model.Figures;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.Proof;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;
import tidewell.testkit.VirtualTime;

/** A leader's planner and a replaying planner are told the same of two units, and then the replaying planner takes over. */
class ReplayingPlannerTest {
    private static final PoolSettings POOL = Pools.defaults("north", 100_000);
    private static final int WATTS = 50_000;
    private static final int PERIOD_MILLIS = 500;

    private final VirtualTime time = new VirtualTime(0);
    private final PlannerCheckpoint checkpoint = new PlannerCheckpoint();
    private final Planner leader = Planner.create();
    private final ReplayingPlanner replaying = new ReplayingPlanner(this::watchedPlanner, checkpoint, time);
    private final List<Planner> both = List.of(leader, replaying);
    private final List<String> calls = new ArrayList<>();
    private int enrollingMillis;
    private int revision;
    private int enrolled;

    ReplayingPlannerTest() {
        enrol(2);
    }

    private Planner watchedPlanner() {
        Planner planner = Planner.create();
        return (Planner) Proxy.newProxyInstance(
                Planner.class.getClassLoader(), new Class<?>[] {Planner.class}, (_, method, arguments) -> {
                    calls.add(method.getName());
                    time.skip(method.getName().equals("enrol") ? enrollingMillis : 0);
                    return method.invoke(planner, arguments);
                });
    }

    @Test
    void aSuccessorThatIsSlowToEnrolItsUnitsGoesOnWithOneReportOfEach() {
        load(60_000, WATTS, WATTS);
        enrollingMillis = 400;

        Figures figures = successor().figures(time.nowMillis());

        assertThat(calls).containsOnlyOnce("enrol").filteredOn("heard"::equals).hasSize(2);
        assertThat(figures.deliveredWatts()).isCloseTo(2L * WATTS, withinPercentage(1));
    }

    private void enrol(int count) {
        enrolled = count;
        List<Unit> units = IntStream.range(0, count)
                .mapToObj(slot -> Unit.newBuilder()
                        .setSlot(slot)
                        .setName("u" + slot)
                        .setMaker("acme")
                        .setDischargeW(2 * WATTS)
                        .setChargeW(2 * WATTS)
                        .setCapacityWh(200_000)
                        .build())
                .toList();
        both.forEach(planner -> planner.enrol(POOL, units));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3_000, 10_000, 27_000, 60_000})
    void aUnitThatIsCommandedUnheardIsNeverProvedToBeAtRest(int silentMillis) {
        load(60_000, WATTS, WATTS);
        load(silentMillis, WATTS);

        Proof.Extremes proved = successor().proof(time.nowMillis()).extremes(0, time.nowMillis());

        assertThat(proved.lowWatts()).isBetween(2.0 * WATTS, 3.1 * WATTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMeterThatWasWrongLongAgoIsKnownOnlyFromTheCheckpoint(boolean taught) {
        load(20_000, WATTS, -WATTS);
        for (int i = 0; i < 80; i++) {
            step(0, 0, 0);
        }
        if (taught) {
            checkpoint.put(
                    new PlannerCheckpoint.Piece(0, 2, leader.lessons(0, 2, 1, time.nowMillis()), time.nowMillis()));
        }

        List<Figures.Suspect> known = leader.troubles(time.nowMillis(), 0, 9).page();

        assertThat(known).extracting(Figures.Suspect::unit).containsExactly("u1");
        assertThat(successor().troubles(time.nowMillis(), 0, 9).page()).isEqualTo(taught ? known : List.of());
    }

    @Test
    void aTargetIsJudgedHoweverManyHaveComeWithinItsDeadline() {
        both.forEach(
                planner -> planner.enrol(POOL.toBuilder().setDeadlineMs(300_000).build(), List.of()));
        for (int epoch = 1; epoch < 100; epoch++) {
            replaying.aim(epoch, new Aim(2 * WATTS, 0), time.nowMillis());
            load(2_000, WATTS, WATTS);
        }

        assertThat(successor().outlook(2, time.nowMillis(), false)).isInstanceOf(Outlook.Met.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 21})
    void aimsThatWereGivenUpLongAgoAreForgottenInAnyNumber(int calls) {
        for (int call = 0; call < calls; call++) {
            if (call % 2 == 0) {
                replaying.aim(1, new Aim(2 * WATTS - call, 0), time.nowMillis());
            } else {
                replaying.giveUpEarlierAims();
            }
            load(20_000, WATTS, WATTS);
        }

        assertThat(successor().plan(time.nowMillis()).allocatedWatts()).isGreaterThan(WATTS);
    }

    @Test
    void unitsWhoseReportsWereThinnedAreNotTakenForSilent() {
        for (int turn = 0; turn < 8; turn++) {
            time.skip(4_000);
            for (int slot = 0; slot < 2; slot++) {
                var thinned = ReportRow.of(
                        report(slot, 0, 0).setPeriodMs(PERIOD_MILLIS).build());
                thinned.setPeriodMs(4_000);
                both.forEach(planner -> planner.heard(thinned, time.nowMillis()));
            }
        }
        time.skip(3_000);

        assertThat(leader.troubles(time.nowMillis(), 0, 9).page()).isEmpty();
        assertThat(successor().troubles(time.nowMillis(), 0, 9).page()).isEmpty();
    }

    @Test
    void aPracticeTakesOverTheFirstUnitsAndLeavesTheRealTakeoverAsItWas() {
        var untouched = new ReplayingPlannerTest();
        for (var pool : List.of(this, untouched)) {
            pool.enrol(2 * PracticeTakeover.UNITS);
            assertThat(pool.replaying.practice()).isEmpty();
            pool.load(
                    10_000, IntStream.generate(() -> WATTS).limit(pool.enrolled).toArray());
            pool.replaying.aim(1, new Aim(WATTS, 0), pool.time.nowMillis());
        }

        PracticeTakeover practice = replaying.practice().orElseThrow();

        assertThat(practice.play().allocatedWatts())
                .isCloseTo((long) PracticeTakeover.UNITS * WATTS, withinPercentage(3));
        assertThat(practice.play()).isEqualTo(practice.play());
        assertThat(successor().plan(time.nowMillis()))
                .isEqualTo(untouched.successor().plan(time.nowMillis()));
        assertThat(replaying.practice()).isEmpty();
    }

    private Planner successor() {
        assertThat(replaying.lead(Long.MAX_VALUE)).isTrue();
        return replaying;
    }

    private void load(int forMillis, int... deliveredWatts) {
        for (int passed = 0; passed < forMillis; passed += PERIOD_MILLIS) {
            step(WATTS, deliveredWatts);
        }
    }

    /** All units are commanded, and those with a delivery report it. */
    private void step(int setpointWatts, int... deliveredWatts) {
        var commands = Setpoints.newBuilder();
        IntStream.range(0, enrolled)
                .forEach(slot -> commands.addSlots(slot).addWatts(setpointWatts).addHoldMs(3_000));
        revision++;
        both.forEach(planner -> planner.commanded(Stamp.of(1, revision), commands.build(), time.nowMillis()));
        time.skip(PERIOD_MILLIS);
        for (int slot = 0; slot < deliveredWatts.length; slot++) {
            Report report = report(slot, setpointWatts, deliveredWatts[slot]).build();
            both.forEach(planner -> planner.heard(ReportRow.of(report), time.nowMillis()));
        }
        replaying.follow(time.nowMillis());
    }

    private Report.Builder report(int slot, int setpointWatts, int deliveredWatts) {
        return Report.newBuilder()
                .setSlot(slot)
                .setBootId(1)
                .setClockMs(time.nowMillis())
                .setEpoch(1)
                .setRevision(revision)
                .setAppliedAgeMs(450)
                .setHoldLeftMs(2_550)
                .setSetpointW(setpointWatts)
                .setDeliveredW(deliveredWatts + revision % 7)
                .setChargePct(50)
                .setDischargeLimitW(2 * WATTS)
                .setChargeLimitW(2 * WATTS);
    }
}
