package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.lab.LimitedRun.Limits;
import tidewell.planner.model.Figures;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;

/** No area's true power passes its limit by over 3%, unless that came late or its units give more than they are told. */
@Tag("slow")
class GridLimitsTest {
    private static final int DEADLINE_MILLIS = 4_000;
    private static final Limits A_FIFTH = Limits.lasting(10, 2, 0.15);

    private static PoolCase pool(int seconds, String more) {
        return pool(seconds, 0.8, more);
    }

    private static PoolCase pool(int seconds, double level, String more) {
        String keys = "{units: 300, pools: 1, duration_s: %d, activations: [{from_s: 0, to_s: %d, level: %s}], %s}"
                .formatted(seconds, seconds, level, more);
        return PoolCase.of(Recipe.parse(keys).generate(), 0).getFirst();
    }

    private static List<Double> usedShares(LimitedRun limited, int sign, int... seconds) {
        List<Double> shares = new ArrayList<>();
        for (int second : seconds) {
            limited.trial.at(second * 1000L, () -> shares.add(limited.usedShare(sign)));
        }
        return shares;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void theRestOfATargetGoesToOtherAreas(int sign) {
        var limited = new LimitedRun(pool(30, sign * 0.8, ""), A_FIFTH);

        Run run = limited.run();

        assertThat(limited.longestExcessMillis()).isZero();
        assertThat(run.tally().misses()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void aSetpointThatOutlivesItsAgentStillCounts(int limitSecond) {
        String keys = "columns: {sim_revert_ms: 60000}, events: [{at_s: 65, do: agent_dies, units: {share: 0.5}}]";
        var limits = new Limits(10, 2, 0.1, -2, limitSecond, Integer.MAX_VALUE);
        var limited = new LimitedRun(Hearing.withTargets(pool(140, keys), at -> at < 80 ? 0.8 : 1.6), limits);

        limited.run();

        assertThat(limited.longestExcessMillis()).isZero();
    }

    @Test
    void thePoolsOfAScenarioKeepAnAreasLimitTogether() {
        Scenario scenario = Recipe.parse("""
                {units: 300, pools: 3, duration_s: 20, areas: 1, limits: [{share: 1, level: 0.1}],
                 activations: [{from_s: 0, to_s: 20, level: 1}]}""").generate();

        double peaksKw = PoolCase.of(scenario, 0).stream()
                .map(pool -> Run.of(pool, pool.settings(), Contender.TIDEWELL).recording().samples)
                .mapToDouble(samples -> samples.stream()
                        .mapToDouble(Recording.Sample::deliveredKw)
                        .max()
                        .orElseThrow())
                .sum();

        assertThat(peaksKw / scenario.limits().getFirst().upKw()).isBetween(0.9, 1.0);
    }

    @Test
    void aLimitThatCannotBindChangesNothing() {
        PoolCase pool = pool(30, "hardware: real, events: [{at_s: 10, do: silence, units: {maker: m1}, for_s: 10}]");

        assertThat(powerWith(pool, settings -> settings))
                .isEqualTo(powerWith(
                        pool, settings -> settings.toBuilder().clearLimits().build()));
    }

    /** Each enrolment and each look at the truth shifts a run a little, so both runs have the same. */
    private static List<Recording.Sample> powerWith(PoolCase pool, UnaryOperator<PoolSettings> change) {
        var limited = new LimitedRun(pool, Limits.lasting(10, 10, 1.3));
        limited.trial.at(-2_000, () -> limited.trial.cluster.settings(change));
        return limited.run().recording().samples;
    }

    @ParameterizedTest
    @ValueSource(strings = {"ideal", "real"})
    void limitsHoldThroughAnOutageAFailoverAndASplit(String hardware) {
        PoolCase pool = pool(130, "shards: 3, hardware: " + hardware + """
                , events: [{at_s: 15.3, do: silence, units: {maker: m1}, for_s: 20},
                           {at_s: 22.7, do: kill, node: {coordinator_of: p01}, for_s: 8}]""");
        var limited = new LimitedRun(pool.with(Sharding.of(3, 3, 40)), A_FIFTH);

        Run run = limited.run();

        assertThat(limited.longestExcessMillis()).isZero();
        assertThat(run.tally().silentMisses()).isZero();
    }

    @Test
    void limitsHoldAfterEveryReplicaHasRestarted() {
        var limited = new LimitedRun(
                pool(40, "events: [{at_s: 15, do: kill, node: [0, 1, 2], for_s: 0.5}]"), Limits.lasting(10, 10, 0.2));
        List<Double> used = usedShares(limited, 1, 38);

        limited.run();

        assertThat(limited.longestExcessMillis()).isZero();
        assertThat(used.getFirst()).isGreaterThan(0.9);
    }

    /** The pool lacks power, so it also asks the silent units, and with {@code up} they hear. */
    @ParameterizedTest
    @ValueSource(strings = {"both", "up", "down"})
    void neighboursTakeOverALostUnitsRoomOnlyAsItsPowerEnds(String direction) {
        String events = "[{at_s: 15, do: silence, units: {share: 0.4}, for_s: 25, direction: " + direction + "}]";
        var limited = new LimitedRun(pool(50, "slow_share: 0.6, events: " + events), Limits.lasting(10, 10, 0.2));
        List<Double> used = usedShares(limited, 1, 38);

        limited.run();

        assertThat(limited.longestExcessMillis()).isZero();
        assertThat(used.getFirst()).isGreaterThan(0.9);
    }

    /** The units that answer give all they have, and leave some room. The silent ones hear, and are asked. */
    @Test
    void silentUnitsAreAskedOnlyForTheRoomThatIsLeft() {
        String events = "[{at_s: 15, do: silence, units: {share: 0.45}, for_s: 25, direction: up}]";
        var limited =
                new LimitedRun(pool(45, 1, "nameplate_ratio: 1, events: " + events), Limits.lasting(10, 10, 0.75));

        limited.run();

        assertThat(limited.longestExcessMillis()).isZero();
    }

    @Test
    void aChangeOfSettingsLiftsNoLimitForAMoment() {
        var limited = new LimitedRun(pool(40, ""), Limits.lasting(10, 10, 0.2));
        for (int second = 5; second < 35; second++) {
            limited.trial.at(second * 1_050L, () -> limited.trial.cluster.settings(settings -> settings));
        }

        limited.run();

        assertThat(limited.longestExcessMillis()).isZero();
    }

    @Test
    void aLimitIsKeptFromItsStartThoughUnitsFallSilentJustBeforeAndIsGoneAfterItsEnd() {
        var limited = new LimitedRun(
                pool(70, "nameplate_ratio: 1.5, events: [{at_s: 29, do: silence, units: {maker: m1}, for_s: 15}]"),
                new Limits(10, 2, 0.1, 0, 40, 50));
        List<Double> used = usedShares(limited, 1, 12, 69);

        limited.run();

        assertThat(limited.longestExcessMillis()).isZero();
        assertThat(used).allMatch(share -> share > 2);
    }

    @Test
    void aLimitThatIsLoadedLateIsKeptWithinADeadlineByQuickUnits() {
        var limited = new LimitedRun(pool(30, "slow_share: 0"), new Limits(10, 2, 0.1, 15, 15, 99));

        limited.run();

        assertThat(limited.longestExcessMillis()).isBetween(1L, (long) DEADLINE_MILLIS);
    }

    @Test
    void unitsThatGiveMoreThanTheyAreAskedCountWithIt() {
        var limited = new LimitedRun(pool(40, "columns: {sim_gain: 1.2}"), Limits.lasting(10, 10, 0.2));

        limited.run();

        assertThat(limited.longestExcessMillis()).isLessThanOrEqualTo(DEADLINE_MILLIS);
    }

    @Test
    void areasOfAFewRealUnitsAllowForTheirStepsAndMinimums() {
        var limited = new LimitedRun(pool(40, -0.8, "hardware: real"), Limits.lasting(150, 150, 0.2));

        limited.run();

        assertThat(limited.longestExcessMillis()).isZero();
    }

    @Test
    void aLimitOfZeroIsKeptFromItsStartByUnitsThatRestBeforeTheyTurn() {
        var limited = new LimitedRun(pool(105, "hardware: real"), new Limits(10, 4, 0, 0, 85, 200));

        limited.run();

        assertThat(limited.longestExcessMillis()).isZero();
    }

    @Test
    void soIsOneThatIsLoadedOnlySecondsAheadFromWhenItIsConfirmed() {
        var limited =
                new LimitedRun(pool(160, "hardware: real"), new Limits(10, 4, 0, 60, 65, 200)).judgedOnceConfirmed();

        limited.run();

        assertThat(limited.longestExcessMillis()).isZero();
    }

    /** What is left is the inverters' own tail. */
    @Test
    void itsUnitsAreAllStoppedAtOnceAndStayStopped() {
        var limited = new LimitedRun(pool(105, "hardware: real"), new Limits(10, 4, 0, 60, 65, 200));
        int[] setpointWatts = new int[300];

        for (Recording.Revision revision : limited.run().recording().revisions) {
            var sent = revision.allocation().getSetpoints();
            for (int row = 0; row < sent.getSlotsCount(); row++) {
                setpointWatts[sent.getSlots(row)] = limited.isLimited(sent.getSlots(row)) ? sent.getWatts(row) : 0;
            }
            if (revision.atMillis() > 61_000) {
                assertThat(setpointWatts).as("at %d ms", revision.atMillis()).containsOnly(0);
            }
        }
        assertThat(limited.longestExcessMillis()).isLessThan(20_000);
    }

    /** Idle units are examined after two minutes, and sleepers are woken. */
    @Test
    void anAreaWithALimitOfZeroGetsNoTestLoad() {
        var limited = new LimitedRun(pool(170, "hardware: real"), Limits.lasting(10, 2, 0));

        limited.run();

        assertThat(limited.longestExcessMillis()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aShortfallNamesTheAreaThatCausesIt(int shards) {
        var limited = new LimitedRun(pool(20, "nameplate_ratio: 1.2, shards: " + shards), Limits.lasting(2, 1, 0.05));
        List<String> alarms = new ArrayList<>();
        limited.trial.at(
                18_000, () -> alarms.add(limited.trial.alarm().orElseThrow().getDetail()));

        Run run = limited.run();

        assertThat(alarms).containsExactly("the grid limits area a000");
        assertThat(run.tally().silentMisses()).isZero();
        assertThat(run.coordinator()
                        .replica
                        .status()
                        .orElseThrow()
                        .figures()
                        .up()
                        .withheld()
                        .names())
                .containsExactly("a000");
    }

    @Test
    void aGroupUnderTestAndItsPoolKeepTheLimitTogether() {
        var limited = new LimitedRun(pool(90, ""), Limits.lasting(4, 4, 0.2));
        var test = tidewell.protocol.log.Prequalification.newBuilder()
                .setGroup("g")
                .addAllSlots(IntStream.range(0, 100).boxed().toList())
                .setUnits(100)
                .setFromS(limited.wallSecond(35))
                .setUntilS(limited.wallSecond(55))
                .setSteps(Steps.newBuilder().addFromS(0).addWatts(600_000));
        test.addPartsBuilder().setShard(Shards.NONE).setUp(1).setDown(1);
        limited.trial.cluster.settings(
                settings -> settings.toBuilder().setPrequalification(test).build());
        List<Double> used = usedShares(limited, 1, 33, 53, 88);

        limited.run();

        assertThat(limited.longestExcessMillis()).isZero();
        assertThat(used.getFirst()).isLessThan(0.85);
        assertThat(used.subList(1, 3)).allMatch(share -> share > 0.9);
    }

    @Test
    void anEnergyScheduleAndAManualOrderCountToo() {
        var limited = new LimitedRun(pool(50, 0, ""), Limits.lasting(4, 4, 0.1));
        Schedule schedule = Schedule.newBuilder()
                .setEnergy(
                        Steps.newBuilder().addFromS(limited.wallSecond(-3_600)).addWatts(400_000))
                .build();
        limited.trial.at(0, () -> limited.trial.cluster.schedule(schedule));
        Order order = Order.newBuilder()
                .setKind(Order.Kind.MANUAL)
                .setWatts(-1_000_000)
                .setUntilUs(limited.wallSecond(99) * 1_000_000)
                .build();
        limited.trial.at(25_000, () -> limited.trial.coordinator().replica.order(order, _ -> {}));
        List<Double> used = usedShares(limited, 1, 24);
        List<Double> usedDown = usedShares(limited, -1, 48);

        limited.run();

        assertThat(limited.longestExcessMillis()).isZero();
        assertThat(used.getFirst()).isGreaterThan(0.9);
        assertThat(usedDown.getFirst()).isGreaterThan(0.9);
    }

    @Test
    void sellablePowerAllowsForALimitThatBeginsWithinItsTime() {
        PoolCase pool = pool(20, "");
        Figures.Direction free = upAtTheEnd(pool, Limits.lasting(2, 0, 0));
        Figures.Direction now = upAtTheEnd(pool, Limits.lasting(2, 1, 0));
        Figures.Direction inAnHour = upAtTheEnd(pool, new Limits(2, 1, 0, -2, 3_600, 4_500));

        assertThat(now.firmWatts()).isBetween(free.firmWatts() / 3, free.firmWatts() * 2 / 3);
        assertThat(now.sellableQuarterHourWatts()).isLessThan(free.sellableQuarterHourWatts() * 2 / 3);
        assertThat(inAnHour.sellableQuarterHourWatts()).isEqualTo(free.sellableQuarterHourWatts());
        assertThat(inAnHour.sellableFourHoursWatts()).isLessThan(free.sellableFourHoursWatts() * 2 / 3);
    }

    private static Figures.Direction upAtTheEnd(PoolCase pool, Limits limits) {
        return new LimitedRun(pool, limits).run().figuresAtTheEnd().up();
    }
}
