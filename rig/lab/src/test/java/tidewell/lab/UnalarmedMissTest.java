package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.checker.AlarmScore;
import tidewell.planner.Planner;
import tidewell.testkit.ManySeeds;

/** A target from which power stays over one and a half bands away has an alarm: nearly always by its deadline, and else with its readings. */
@Tag("slow")
class UnalarmedMissTest {
    private static Hearing runOfASignalThatJumps(int units, int seed) {
        return Hearing.of("seed: " + seed + ", units: " + units + ", duration_s: 120, hardware: real, shape: sharp")
                .run();
    }

    private static AlarmScore ofASignalThatJumps(int units, int seed) {
        Hearing run = runOfASignalThatJumps(units, seed);
        return run.recording.alarms(run.score());
    }

    private static AlarmScore ofSmallPools() {
        return IntStream.rangeClosed(1, 50)
                .parallel()
                .mapToObj(seed -> ofASignalThatJumps(40, seed))
                .reduce(AlarmScore.NONE, AlarmScore::plus);
    }

    @Test
    void nearlyAlwaysInASmallRealPoolAndNotByWarningOfEverything() {
        AlarmScore score = ofSmallPools();

        assertThat(score.unalarmedMisses()).as("%s", score).isLessThanOrEqualTo(score.plainMisses() * 3 / 100);
        assertThat(score.falseAlarms()).as("%s", score).isLessThanOrEqualTo(score.soundTargets() * 8 / 100);
    }

    @Test
    void itsFalseAlarmsStayUnderSixPercent() {
        AlarmScore score = ofSmallPools();

        assertThat(score.falseAlarms()).as("%s", score).isLessThanOrEqualTo(score.soundTargets() * 6 / 100);
    }

    /** In each the estimate touches a target for a moment, and the next reports show that power was far from it. */
    @ParameterizedTest
    @ValueSource(ints = {169, 264, 316})
    void alsoWhereCountersRefuteAnEstimateThatWasSure(int seed) {
        assertThat(ofASignalThatJumps(40, seed).unalarmedMisses()).isZero();
    }

    /** The bound that holds of every miss, with an alarm or not. */
    @Test
    void noneIsMetAndEachHasANoticeByItsDeadline() {
        ManySeeds.upTo(50).allPass(seed -> {
            Hearing run = runOfASignalThatJumps(40, seed);

            assertThat(run.falseMet()).isEmpty();
            assertThat(run.silentMisses()).isEmpty();
            assertThat(run.untoldLapses()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 120})
    void eachHasAnAlarmWithinASecondOfItsReadings(int units) {
        ManySeeds.upTo(500)
                .allPass(seed -> assertAlarms(seed, "duration_s: 120, shape: sharp, units: " + units, false));
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 3", "true, 3"})
    void alsoBehindLateCountersInFailoversAndOnCrowdedNodes(boolean crowded, int shards) {
        ManySeeds.upTo(20).allPass(seed -> assertAlarms(seed, lateCountersInFailovers(shards), crowded));
    }

    /** In each the readings stay off the target, which the widest of their bounds still reaches. */
    @ParameterizedTest
    @ValueSource(ints = {10, 95, 119})
    void evenIfASilentUnitCouldHaveMadeUpForIt(int seed) {
        assertAlarms(seed, lateCountersInFailovers(1), true);
    }

    @Test
    void andBehindPromptMetersItDoesNotWaitForCounters() {
        PoolCase pool = new Families(800, 1, null).cases("each-reversal-20s", 2).getFirst();

        assertThat(new PlainMisses(new Hearing(pool, pool.settings(), Planner::create), false).all())
                .allMatch(miss -> miss.hasAlarmWithin(1_000));
    }

    private static String lateCountersInFailovers(int shards) {
        return """
                units: 60, duration_s: 110, shape: sharp, shards: %s,
                columns: {sim_counter_ms: 2000, sim_counter_lag_ms: 2000, sim_counter_step_wh: 1},
                events: [{at_s: 19.95, do: kill, node: 0, for_s: 6}, {at_s: 42.01, do: pause, node: 0, for_s: 6},
                {at_s: 63.6, do: partition, node: 0, for_s: 6}, {at_s: 85.8, do: kill, node: 0, for_s: 6}]""".formatted(shards);
    }

    /** Nothing shows the loss but meters that are 9 s late, and the target that it spoils must be named. */
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 3", "true, 3"})
    void aLossThatOnlyVeryLateMetersShowHasAnAlarmOfItsOwn(boolean crowded, int shards) {
        String keys = """
                seed: 1, units: 150, duration_s: 50, drops_per_h: 0, shards: %s, columns: {sim_meter_ms: 1000, meter_lag_ms: 9000},
                events: [{at_s: 31.3, do: ignore, units: {share: 0.2}}]""".formatted(shards);

        assertThat(new PlainMisses(Agents.WITH_NOTHING_BUT_READINGS.of(keys, _ -> 0.9), crowded).all())
                .isNotEmpty()
                .allMatch(miss -> miss.hasOwnAlarmWithin(1_000));
    }

    /** The first readings show most of these long before the slowest unit is read. The others have an alarm by then. */
    @ParameterizedTest
    @CsvSource({"0.1, 1", "0.3, 1", "0.2, 3"})
    void soHasOneOfUnitsThatStopBehindLateCounters(double share, int shards) {
        String keys = """
                hardware: real, units: 120, duration_s: 50, drops_per_h: 0, shards: %s,
                columns: {sim_counter_ms: 2000, sim_counter_lag_ms: 2000, sim_counter_step_wh: 1},
                events: [{at_s: 31.3, do: ignore, units: {share: %s}}]""".formatted(shards, share);

        assertThat(IntStream.rangeClosed(1, 12)
                        .parallel()
                        .boxed()
                        .flatMap(seed -> new PlainMisses(Hearing.of(keys + ", seed: " + seed), false).all().stream()))
                .allMatch(miss -> miss.hasAlarmWithin(1_000))
                .filteredOn(miss -> miss.shownMillis().isPresent())
                .anyMatch(miss -> miss.shownMillis().orElseThrow() < miss.readMillis())
                .allMatch(miss -> miss.hasOwnAlarmWithin(1_000));
    }

    private static void assertAlarms(int seed, String keys, boolean crowded) {
        var misses = new PlainMisses(Hearing.of("hardware: real, seed: " + seed + ", " + keys), crowded);

        assertThat(misses.run.falseMet()).isEmpty();
        assertThat(misses.run.silentMisses()).isEmpty();
        assertThat(misses.all()).allMatch(miss -> miss.hasAlarmWithin(1_000));
    }
}
