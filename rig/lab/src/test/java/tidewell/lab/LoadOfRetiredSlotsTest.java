package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Steps;
import tidewell.protocol.log.Unit;

/** One maker's agents die under load at 100 s, and their units leave the pool's steering at 110 s. */
@Tag("slow")
class LoadOfRetiredSlotsTest {
    private static final String QUICK = "revert_ms: 90000, sim_revert_ms: 90000";
    private static final String SLOW = QUICK + ", writes_per_day: 288";
    private static final String NEVER = "revert_ms: never, sim_revert_ms: never";
    private static final String DEATH = "{at_s: 100, do: agent_dies, units: {maker: m1}}";
    private static final String RESTART = ", {at_s: 125, do: kill, node: [0, 1, 2], for_s: 3}";

    private static PoolCase pool(String columns, String events) {
        String keys = "units: 100, duration_s: 330, drops_per_h: 0, deadline_s: 30, maker_shares: [15, 85], "
                + "maker_columns: {m1: {%s}}, events: [%s]".formatted(columns, events);
        return Hearing.withTargets(Hearing.pool(keys), _ -> 0.5);
    }

    /** Slow units are loaded only while the quick ones fall short, so the others are suspended until the agents die. */
    private static Hearing loaded(PoolCase pool, PoolSettings.Builder settings) {
        var run = new Hearing(pool, settings.setUnfencedW(10_000_000).build(), Planner::create);
        run.at(0, () -> run.trial.cluster.amend(unit -> others(unit, Unit.Standing.SUSPENDED)));
        run.at(100_000, () -> run.trial.cluster.amend(unit -> others(unit, Unit.Standing.ACTIVE)));
        return run;
    }

    private static Unit others(Unit unit, Unit.Standing standing) {
        return unit.getMaker().equals("m1")
                ? unit
                : unit.toBuilder().setStanding(standing).build();
    }

    private static Hearing retired(PoolCase pool, boolean moving) {
        Hearing run = loaded(pool, pool.settings().toBuilder());
        run.at(
                110_000,
                () -> run.trial.cluster.amend(unit -> unit.getMaker().equals("m1")
                        ? unit.toBuilder()
                                .setStanding(Unit.Standing.RETIRED)
                                .setTransfer(moving ? ByteString.copyFromUtf8("elsewhere") : ByteString.EMPTY)
                                .build()
                        : unit));
        return run;
    }

    private static void assertNeverDouble(Hearing run) {
        double[] leftKw = {0};
        run.at(
                150_000,
                () -> leftKw[0] = IntStream.range(0, run.pool.units().size())
                                .filter(slot -> run.pool
                                        .units()
                                        .get(slot)
                                        .nameplate()
                                        .maker()
                                        .equals("m1"))
                                .mapToDouble(run.trial::trueWatts)
                                .sum()
                        / 1e3);
        run.run();

        assertThat(leftKw[0]).as("the load that was left").isGreaterThan(5 * run.bandKw(0));
        assertThat(run.falseMet()).as("false met").isEmpty();
        assertThat(run.kw(108_000, 328_000).max().orElseThrow()).isLessThan(run.targetKw(0) + 2 * run.bandKw(0));
    }

    private static double meanKw(Hearing run, long fromMillis, long toMillis) {
        return run.kw(fromMillis, toMillis).average().orElseThrow();
    }

    private static void assertCoveredInTheEnd(Hearing run) {
        assertThat(run.kw(315_000, 328_000)).allMatch(kw -> Math.abs(kw - run.targetKw(0)) < run.bandKw(0));
    }

    @ParameterizedTest
    @ValueSource(strings = {QUICK, SLOW})
    void itCountsUntilItsTimerHasRunOut(String columns) {
        for (String events : new String[] {DEATH, DEATH + RESTART}) {
            Hearing run = retired(pool(columns, events), false);

            assertNeverDouble(run);
            assertCoveredInTheEnd(run);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {NEVER, NEVER + ", writes_per_day: 288"})
    void aMoveDoesNotEndALoadThatHasNoTimer(String columns) {
        assertNeverDouble(retired(pool(columns, DEATH), true));
        assertNeverDouble(retired(pool(columns, DEATH + RESTART), true));
    }

    /** Here that word is false, so the others' cover shows as too much. */
    @ParameterizedTest
    @ValueSource(strings = {NEVER, NEVER + ", writes_per_day: 288"})
    void aRetirementIsTheDesksWordThatSuchALoadHasEnded(String columns) {
        Hearing run = retired(pool(columns, DEATH), false).run();

        assertThat(run.kw(200_000, 328_000)).allMatch(kw -> kw > run.targetKw(0) + 5 * run.bandKw(0));
    }

    @Test
    void itGoesToOneHeirOfASplit() {
        Hearing run = retired(pool(QUICK, DEATH).with(Sharding.of(2, 3, 112)), true);

        assertNeverDouble(run);
        assertCoveredInTheEnd(run);
        assertThat(meanKw(run, 170_000, 182_000))
                .as("counted in two logs")
                .isGreaterThan(meanKw(run, 108_000, 112_000) - run.bandKw(0));
    }

    @ParameterizedTest
    @ValueSource(strings = {QUICK, SLOW, NEVER})
    void unitsThatAnswerAreCoveredOnceTheirHoldsHaveEnded(String columns) {
        Hearing run = retired(pool(columns, ""), true).run();

        assertThat(meanKw(run, 130_000, 140_000)).isCloseTo(run.targetKw(0), within(run.bandKw(0)));
    }

    @ParameterizedTest
    @ValueSource(strings = {QUICK, SLOW, NEVER})
    void norDoesATestOfTheirGroupEndIt(String columns) {
        assertNeverDouble(tested(pool(columns, DEATH)));
    }

    @ParameterizedTest
    @ValueSource(strings = {QUICK, SLOW})
    void norARestartDuringThatTest(String columns) {
        assertNeverDouble(tested(pool(columns, DEATH + RESTART.replace("125", "145"))));
    }

    private static Hearing tested(PoolCase pool) {
        PoolSettings.Builder settings = pool.settings().toBuilder();
        var slots = IntStream.range(0, pool.units().size())
                .filter(slot -> pool.units().get(slot).nameplate().maker().equals("m1"))
                .boxed()
                .toList();
        settings.getPrequalificationBuilder()
                .setGroup("m1")
                .addAllSlots(slots)
                .setUnits(slots.size())
                .setFromS(1_800_000_140)
                .setUntilS(1_800_000_200)
                .setSteps(Steps.newBuilder().addFromS(0).addWatts(50_000))
                .addPartsBuilder()
                .setShard(Shards.NONE)
                .setUp(1)
                .setDown(1);

        return loaded(pool, settings);
    }
}
