package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.planner.model.Figures;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Steps;
import tidewell.testkit.ExpectedToFail;

/** Some agents die at 30 s, and their inverters keep the last setpoints. */
@Tag("slow")
class KeptSetpointsTest {
    private static final String MINUTE = "sim_revert_ms: 60000";
    private static final String NEVER = "sim_revert_ms: never";
    private static final String DEATH = "{at_s: 30, do: agent_dies, units: {share: 0.15}}";

    private static PoolCase pool(String columns, String events, DoubleUnaryOperator shareAt) {
        String keys =
                "units: 200, duration_s: 180, drops_per_h: 0, columns: {%s}, events: [%s]".formatted(columns, events);
        return Hearing.withTargets(Hearing.pool(keys), shareAt);
    }

    private static Hearing hearing(PoolCase pool, double unfencedShare) {
        long unfencedWatts = Math.round(unfencedShare * (double) pool.pool().soldWatts());
        return new Hearing(
                pool, pool.settings().toBuilder().setUnfencedW(unfencedWatts).build(), Planner::create);
    }

    private static Hearing run(String columns, String events) {
        return hearing(pool(columns, events, _ -> 0.6), 10).run();
    }

    private static boolean isMet(Hearing run, int target) {
        return run.told.stream().anyMatch(told -> told.target() == target && told.is(Notice.Kind.MET));
    }

    private static boolean hasAlarm(Hearing run, int target) {
        return run.told.stream()
                .anyMatch(told -> told.target() == target
                        && told.isWarning()
                        && !told.notice().getAwaitingMeters());
    }

    private static void assertTrueAndNeverDouble(Hearing run) {
        assertThat(run.falseMet()).as("false met").isEmpty();
        assertThat(run.silentMisses()).as("silent misses").isEmpty();
        assertThat(run.kw(30_000, 178_000).max().orElseThrow()).isLessThan(run.targetKw(0) + 2 * run.bandKw(0));
    }

    @ParameterizedTest
    @ValueSource(strings = {MINUTE, MINUTE + ", sim_states_revert: 0, revert_ms: 60000", MINUTE + ", revert_ms: 5000"})
    void aLoadCountsUntilTheLongerOfTheStatedAndTheEnrolledTimerHasRunOut(String columns) {
        Hearing run = run(columns, DEATH);

        assertTrueAndNeverDouble(run);
        assertThat(run.recording.claims.falseOnes(run.recording.samples))
                .as("false bounds")
                .isZero();
        assertThat(IntStream.range(6, 12)).allMatch(target -> isMet(run, target));
        assertThat(IntStream.range(18, 42)).allMatch(target -> hasAlarm(run, target) && !isMet(run, target));
        assertThat(run.kw(40_000, 85_000)).allMatch(kw -> kw > run.targetKw(0) - 2 * run.bandKw(0));
        assertThat(IntStream.range(56, 85)).allMatch(target -> isMet(run, target));
    }

    @Test
    void soDoesTheLoadOfAnInverterThatItsAgentHasLost() {
        Hearing run = run(MINUTE, "{at_s: 30, do: inverter_lost, units: {share: 0.15}}");

        assertTrueAndNeverDouble(run);
        assertThat(IntStream.range(18, 42)).allMatch(target -> hasAlarm(run, target) && !isMet(run, target));
        assertThat(IntStream.range(60, 85)).allMatch(target -> isMet(run, target));
    }

    @Test
    void withNoTimerItCountsUntilTheUnitIsReadAgain() {
        Hearing run = run(NEVER, "{at_s: 30, do: agent_dies, units: {share: 0.15}, for_s: 110}");

        assertTrueAndNeverDouble(run);
        assertThat(IntStream.range(18, 66)).allMatch(target -> hasAlarm(run, target) && !isMet(run, target));
        assertThat(IntStream.range(76, 85)).allMatch(target -> isMet(run, target));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{at_s: 31, do: kill, node: 0, for_s: 10}",
                "{at_s: 70, do: kill, node: 0, for_s: 10}",
                "{at_s: 29, do: kill, node: [0, 1, 2], for_s: 3}",
                "{at_s: 31, do: kill, node: [0, 1, 2], for_s: 3}",
                "{at_s: 50, do: kill, node: [0, 1, 2], for_s: 3}"
            })
    void aSuccessorKnowsOfIt(String fault) {
        Hearing minute = run(MINUTE, DEATH + ", " + fault);

        assertTrueAndNeverDouble(minute);
        assertThat(IntStream.range(80, 85)).allMatch(target -> isMet(minute, target));
        assertTrueAndNeverDouble(run(NEVER, DEATH + ", " + fault));
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 20, 40})
    void soDoTheShardsOfASplit(int splitSeconds) {
        for (String columns : new String[] {MINUTE, NEVER}) {
            Hearing run = hearing(pool(columns, DEATH, _ -> 0.6).with(Sharding.of(2, 3, splitSeconds)), 10)
                    .run();

            assertTrueAndNeverDouble(run);
            assertThat(isMet(run, 84)).isEqualTo(columns.equals(MINUTE));
        }
    }

    /** Nobody sees them die, so the lost shards' load is given to no other until their timers have run out. */
    @Test
    void agentsThatDieWhileTheirShardIsLostAreNotReplaced() {
        String events = "{at_s: 29.5, do: pause, node: [3, 4], for_s: 100}, " + DEATH.replace("0.15", "0.5");
        String keys = "units: 200, duration_s: 130, drops_per_h: 0, shards: 5, nodes: 5, columns: {%s}, events: [%s]"
                .formatted(MINUTE, events);
        Hearing run = Hearing.of(keys, _ -> 0.3).run();

        assertTrueAndNeverDouble(run);
        assertThat(run.kw(115_000, 125_000)).allMatch(kw -> kw > run.targetKw(0) - run.bandKw(0));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 20})
    void aRestoredPoolAllowsForWhatItsLostLogMayHaveSent(long leap) {
        PoolCase pool = pool("revert_ms: 60000", "", _ -> 0.6);
        Hearing run =
                new Hearing(pool, pool.settings().toBuilder().setLeap(leap).build(), Planner::create);
        run.trial.sockets.firmware = reports -> reports.toBuilder()
                .clearReports()
                .addAllReports(reports.getReportsList().stream()
                        .filter(report -> report.getSlot() >= 10)
                        .toList())
                .build();
        run.run();

        assertThat(IntStream.range(10, 25)).allMatch(target -> isMet(run, target) == (leap == 0));
        assertThat(IntStream.range(50, 85)).allMatch(target -> isMet(run, target));
    }

    @Test
    void aLoadThatMayHaveEndedIsNeverCancelled() {
        Hearing run = hearing(pool(MINUTE, "{at_s: 30, do: silence, units: {share: 0.15}}", at -> at < 40 ? 0.6 : 0), 0)
                .run();

        assertThat(run.kw(50_000, 178_000)).allMatch(kw -> Math.abs(kw) < 2 * run.bandKw(30));
        assertThat(IntStream.range(24, 42)).allMatch(target -> hasAlarm(run, target) && !isMet(run, target));
    }

    private static Figures figuresAt(int seconds, String columns) {
        Hearing run = hearing(pool(columns, DEATH, _ -> 0.6), 0);
        List<Figures> figures = new ArrayList<>();
        run.at(
                seconds * 1_000L,
                () -> figures.add(
                        run.trial.coordinator().replica.status().orElseThrow().figures()));
        run.run();
        return figures.getFirst();
    }

    @Test
    void itCountsAgainstFirmPowerTheOtherWayAndItsUnitsAreNamed() {
        Figures kept = figuresAt(60, MINUTE);
        Figures ended = figuresAt(60, "");

        assertThat(kept.heldWatts()).isGreaterThan(50_000);
        assertThat(kept.unreadWatts()).isGreaterThanOrEqualTo(kept.heldWatts());
        assertThat(ended.down().firmWatts() - kept.down().firmWatts())
                .isCloseTo(kept.heldWatts(), withinPercentage(15));
        assertThat(kept.suspects().getFirst().trouble()).isEqualTo(Figures.Trouble.SETPOINT_KEPT);
    }

    @Test
    void theSilenceOfIdleUnitsCostsNothing() {
        Hearing run = hearing(
                        pool(
                                NEVER,
                                DEATH + ", {at_s: 60, do: kill, node: [0, 1, 2], for_s: 3}",
                                at -> at < 40 ? 0 : 0.3),
                        10)
                .run();

        assertThat(run.falseMet()).isEmpty();
        assertThat(IntStream.range(45, 85)).allMatch(target -> isMet(run, target));
    }

    @Test
    void unitsWithNoTimerGetNoLoadByDefaultAndAreNamed() {
        Hearing run = hearing(pool(NEVER, "", _ -> 0.6), 0);
        run.at(
                100_000,
                () -> assertThat(run.trial
                                .coordinator()
                                .replica
                                .status()
                                .orElseThrow()
                                .figures())
                        .matches(figures -> figures.up().usableWatts() == 0)
                        .matches(figures -> figures.suspects().getFirst().trouble() == Figures.Trouble.NEVER_REVERTS));
        run.run();

        assertThat(run.kw(0, 180_000)).allMatch(kw -> kw == 0);
        assertThat(IntStream.range(3, 85)).allMatch(target -> hasAlarm(run, target));
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 50})
    void theirLoadStaysWithinTheUnfencedPowerWhoeverDies(int splitSeconds) {
        PoolCase pool = pool(NEVER, DEATH, _ -> 0.9);
        Hearing run = hearing(splitSeconds < 0 ? pool : pool.with(Sharding.of(2, 3, splitSeconds)), 0.3)
                .run();
        double unfencedKw = (double) run.settings.getUnfencedW() / 1e3;

        assertThat(run.kw(0, 200_000).max().orElseThrow()).isLessThan(1.02 * unfencedKw);
        assertThat(run.kw(160_000, 178_000)).allMatch(kw -> kw > 0.8 * unfencedKw);
    }

    @Test
    void aPrequalificationTestSharesThatWithItsPool() {
        PoolCase pool = pool(NEVER, "", _ -> 0.5);
        long fromSecond = 1_800_000_050;
        PoolSettings.Builder settings = pool.settings().toBuilder().setUnfencedW(200_000);
        settings.getPrequalificationBuilder()
                .setGroup("half")
                .addAllSlots(IntStream.range(0, 100).boxed().toList())
                .setUnits(100)
                .setFromS(fromSecond)
                .setUntilS(fromSecond + 40)
                .setSteps(Steps.newBuilder().addFromS(0).addWatts(300_000))
                .addPartsBuilder()
                .setShard(Shards.NONE)
                .setUp(1)
                .setDown(1);
        Hearing run = new Hearing(pool, settings.build(), Planner::create).run();

        assertThat(run.kw(0, 180_000).max().orElseThrow()).isLessThan(204);
        assertThat(run.kw(65_000, 80_000)).allMatch(kw -> kw > 150);
    }

    /** Each unit is then between its last two setpoints, and not anywhere down to zero. */
    @Test
    void aTargetThatMovesSlowlyBehindADelayIsProved() {
        Hearing run = hearing(
                        pool(
                                "sim_revert_ms: 17000, sim_command_delay_ms: 700, sim_meter_ms: 500, sim_dead_ms: 100, sim_tau_ms: 50, sim_ramp_pct_s: 1000",
                                "",
                                at -> 0.6 + 0.1 * Math.sin(at / 20)),
                        0)
                .run();

        assertThat(run.falseMet()).isEmpty();
        assertThat(run.recording.claims.falseOnes(run.recording.samples)).isZero();
        assertThat(IntStream.range(10, 85).filter(target -> isMet(run, target)).count())
                .isGreaterThan(37);
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 3_000, 20_000})
    void delayedCommandsProveNothingFalse(int delayMillis) {
        String keys = "units: 200, duration_s: 120, hardware: real, columns: {sim_command_delay_ms: %d}, events: [%s]"
                .formatted(delayMillis, DEATH);
        Hearing run = Hearing.of(keys).run();

        assertThat(run.falseMet()).isEmpty();
        assertThat(run.recording.claims.falseOnes(run.recording.samples)).isZero();
    }

    /** Neither the agents nor the fleet's table say that the inverters keep a setpoint. */
    @Test
    @ExpectedToFail("X306")
    void aTimerThatNobodyStatesGivesNoFalseMet() {
        assertThat(run(MINUTE + ", sim_states_revert: 0", DEATH).falseMet()).isEmpty();
    }
}
