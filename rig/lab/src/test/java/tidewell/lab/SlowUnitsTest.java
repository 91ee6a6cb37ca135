package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.checker.PoolScore;
import tidewell.common.SlowLimits;
import tidewell.planner.Planner;
import tidewell.planner.model.Figures;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Steps;

/** Units that are read a minute or more apart, take up to a minute to follow, and allow few writes. */
@Tag("slow")
class SlowUnitsTest {
    private static final String LATE = "command_delay_ms: 60000, sim_command_delay_ms: 60000, sim_report_ms: 2000";
    private static final String SLOW = LATE + ", reading_every_ms: 60000, writes_per_day: 288, sim_revert_ms: 300000";
    private static final String ALONE = "units: 60, period_s: 4, deadline_s: 300, ";
    private static final long START_SECOND = 1_800_000_000L;

    private static Hearing alone(String keys, DoubleUnaryOperator shareAt) {
        return Hearing.of(ALONE + keys, at -> at < 12 ? 0 : shareAt.applyAsDouble(at));
    }

    /** Every other unit is slow, and all are homes. */
    private static PoolCase half(String keys, DoubleUnaryOperator shareAt) {
        String fleet = "units: 80, maker_shares: [50, 17, 17, 16], maker_columns: {m1: {%s}}, ".formatted(SLOW);
        return Hearing.withTargets(Hearing.pool(fleet + keys), shareAt);
    }

    private static PoolCase quickHalfOf(PoolCase pool) {
        return new PoolCase(
                pool.seed(),
                pool.pool(),
                pool.deadlineMillis(),
                pool.units().stream()
                        .filter(unit -> unit.nameplate().slow().equals(SlowLimits.NONE))
                        .toList(),
                pool.targets(),
                pool.events(),
                0,
                pool.sharding());
    }

    private static Hearing run(PoolCase pool) {
        return new Hearing(pool, pool.settings(), Planner::create).run();
    }

    /** It goes on until the last target's deadline has passed, and its load has ended. */
    private static Hearing finish(Hearing run) {
        run.trial.runPastTheLastTarget(Math.max(run.pool.deadlineMillis(), 80_000) + 1_000);
        assertTrue(run);
        return run;
    }

    private static void assertTrue(Hearing run) {
        assertThat(run.falseMet()).as("false met").isEmpty();
        assertThat(run.silentMisses()).as("silent misses").isEmpty();
        assertThat(run.untoldLapses()).as("untold lapses").isEmpty();
        assertThat(run.recording.claims.falseOnes(run.recording.samples))
                .as("false bounds")
                .isZero();
    }

    private static double trueWatts(Hearing run, boolean slow) {
        return IntStream.range(0, run.pool.units().size())
                .filter(slot -> run.pool.units().get(slot).nameplate().slow().equals(SlowLimits.NONE) != slow)
                .mapToDouble(run.trial::trueWatts)
                .sum();
    }

    private static long delivered(Hearing run) {
        return run.score().verdicts().stream()
                .filter(verdict -> verdict.delivered(true))
                .count();
    }

    private static List<Hearing.Told> met(Hearing run, int fromSecond, int toSecond) {
        return run.told.stream()
                .filter(told -> told.is(Notice.Kind.MET))
                .filter(told -> run.pool.dueMillis(told.target()) >= fromSecond * 1_000L)
                .filter(told -> run.pool.dueMillis(told.target()) <= toSecond * 1_000L)
                .toList();
    }

    private static List<Hearing.Told> alarms(Hearing run) {
        return run.told.stream()
                .filter(told -> told.isWarning() && !told.notice().getAwaitingMeters())
                .toList();
    }

    private static List<Figures.Suspect> suspectsAt(Hearing run, int second) {
        List<Figures.Suspect> suspects = new ArrayList<>();
        run.at(
                second * 1_000L,
                () -> suspects.addAll(run.trial
                        .coordinator()
                        .replica
                        .status()
                        .orElseThrow()
                        .figures()
                        .suspects()));
        return suspects;
    }

    @ParameterizedTest
    @ValueSource(ints = {30_000, 900_000})
    void aloneTheyDeliverWithinFiveMinutesThroughAFailoverWithNoAlarmAndNoSuspect(int readingEveryMillis) {
        Hearing run = alone(
                "duration_s: 700, drops_per_h: 0, events: [{at_s: 150, do: kill, node: 0, for_s: 10}], columns: {%s, discharge_kw: 5, charge_kw: 5, capacity_kwh: 20, sim_house_kw: 0.3}"
                        .formatted(SLOW.replace("every_ms: 60000", "every_ms: " + readingEveryMillis)),
                at -> at < 400 ? 0.6 : at < 550 ? -0.4 : 0);
        List<Figures.Suspect> suspects = suspectsAt(run, 390);
        finish(run);

        assertThat(run.score().verdicts())
                .filteredOn(verdict -> !verdict.delivered(true))
                .isEmpty();
        assertThat(alarms(run)).isEmpty();
        assertThat(suspects).isEmpty();
        assertThat(met(run, 12, 550)).isEmpty();
    }

    @Test
    void noUnitIsWrittenMoreOftenThanItsBudgetAllows() {
        Hearing run = finish(alone(
                "duration_s: 900, drops_per_h: 0, columns: {%s}".formatted(SLOW.replace("288", "24")),
                at -> (int) (at / 100) % 2 == 0 ? 1 : -1));

        int[] watts = new int[run.pool.units().size()];
        int[] writes = new int[watts.length];
        for (Recording.Revision revision : run.recording.revisions) {
            Setpoints commands = revision.allocation().getSetpoints();
            for (int i = 0; i < commands.getSlotsCount(); i++) {
                writes[commands.getSlots(i)] += commands.getWatts(i) == watts[commands.getSlots(i)] ? 0 : 1;
                watts[commands.getSlots(i)] = commands.getWatts(i);
            }
        }
        assertThat(IntStream.of(writes).max().orElseThrow()).isEqualTo(24 / 6);
    }

    @Test
    void oneThatDoesNotFollowIsNamedAndReplaced() {
        assertNamedAndReplaced(0);
    }

    @Test
    void soIsOneWhoseAgentStatesADoubt() {
        assertNamedAndReplaced(100);
    }

    private static void assertNamedAndReplaced(int doubtWatts) {
        Hearing run = alone(
                "duration_s: 600, drops_per_h: 0, events: [{at_s: 1, do: ignore, units: {share: 0.2}}], columns: {%s}"
                        .formatted(SLOW),
                _ -> 0.5);
        run.trial.sockets.firmware = reports -> {
            var doubted = reports.toBuilder();
            doubted.getReportsBuilderList().forEach(report -> report.setDoubtW(doubtWatts));
            return doubted.build();
        };
        List<Figures.Suspect> suspects = suspectsAt(run, 590);
        finish(run);

        assertThat(suspects).isNotEmpty().allMatch(suspect -> suspect.trouble() == Figures.Trouble.NOT_FOLLOWING);
        assertThat(run.kw(580_000, 596_000)).allMatch(kw -> Math.abs(kw - run.targetKw(100)) < run.bandKw(100));
    }

    @Test
    void theyCarryAnEnergyScheduleAndSpareTheQuickUnits() {
        PoolCase pool = half("duration_s: 4, drops_per_h: 0", _ -> 0);
        long boughtWatts = -pool.pool().soldWatts() * 3 / 10;
        var energy = Steps.newBuilder().addFromS(START_SECOND + 90).addWatts(boughtWatts);
        var run = new Hearing(
                pool,
                pool.settings().toBuilder()
                        .setScheduleRampMs(60_000)
                        .setSchedule(Schedule.newBuilder().setEnergy(energy))
                        .build(),
                Planner::create);
        run.trial.runPastTheLastTarget(300_000);

        assertThat(trueWatts(run, true) / (double) boughtWatts).isBetween(0.95, 1.03);
        assertThat(run.kw(250_000, 300_000)).allMatch(kw -> Math.abs(kw * 1e3 / (double) boughtWatts - 1) < 0.03);
    }

    @Test
    void besideQuickUnitsTheyCostAQuickSignalNoTargetAndNoProof() {
        PoolCase pool = half("duration_s: 200", at -> 0.6 * Math.sin(at / 20));
        Hearing mixed = run(pool);
        Hearing quick = run(quickHalfOf(pool));

        assertTrue(mixed);
        assertThat(delivered(mixed)).isGreaterThanOrEqualTo(delivered(quick));
        assertThat(met(mixed, 0, 200).size()).isGreaterThan(met(quick, 0, 200).size() * 9 / 10);
        assertThat(met(mixed, 0, 200))
                .allMatch(told -> told.notice().getUnheardW() > pool.pool().soldWatts() / 2);
    }

    @Test
    void besideQuickUnitsTheyHoldALongTargetForHalfAsLongAgain() {
        PoolCase pool = half(
                "duration_s: 5400, period_s: 4, drops_per_h: 0, columns: {discharge_kw: 5, charge_kw: 5, capacity_kwh: 5, sim_house_kw: 0.3}",
                _ -> 0.7);
        Hearing mixed = run(pool);

        assertTrue(mixed);
        assertThat(heldSeconds(mixed)).isGreaterThan(1.5 * heldSeconds(run(quickHalfOf(pool))));
    }

    /** Until power is first outside the corridor for a deadline. */
    private static double heldSeconds(Hearing run) {
        return run.score().lapses().stream()
                        .filter(lapse ->
                                lapse.startMicros() > 10_000_000 && lapse.endMicros() - lapse.startMicros() > 4_000_000)
                        .mapToDouble(PoolScore.Lapse::startMicros)
                        .findFirst()
                        .orElse(run.pool.targets().getLast().atSeconds() * 1e6)
                / 1e6;
    }

    /** The quick units alone could give the second target exactly, and would then be told that it is met. */
    @ParameterizedTest
    @ValueSource(strings = {"node: 0", "node: [0, 1, 2]"})
    void aSuccessorKnowsOfALoadThatADeadAgentHasLeft(String nodes) {
        String events =
                "{at_s: 220, do: agent_dies, units: {maker: m1, share: 0.8}}, {at_s: 250, do: kill, %s, for_s: 3}"
                        .formatted(nodes);
        PoolCase pool =
                half("duration_s: 700, drops_per_h: 0, events: [%s]".formatted(events), at -> at < 240 ? 1.8 : 0.3);
        var run = new Hearing(pool, pool.settings(), Planner::create);
        run.at(400_000, () -> {
            assertThat(trueWatts(run, true)).isGreaterThan(1e3 * run.targetKw(200));
            assertThat(Math.abs(trueWatts(run, false)))
                    .as("given twice, or cancelled")
                    .isLessThan(1e3 * run.bandKw(200));
        });
        run.run();

        assertTrue(run);
        assertThat(met(run, 240, 520)).isEmpty();
        assertThat(met(run, 680, 700)).isNotEmpty();
    }

    @Test
    void soDoTheShardsOfASplit() {
        String events = "{at_s: 220, do: agent_dies, units: {maker: m1, share: 0.8}}";
        Hearing run =
                run(half("duration_s: 760, drops_per_h: 0, events: [%s]".formatted(events), at -> at < 240 ? 1.8 : 0.3)
                        .with(Sharding.of(2, 3, 250)));

        assertTrue(run);
        assertThat(met(run, 240, 520)).isEmpty();
        assertThat(met(run, 740, 760)).isNotEmpty();
    }

    @Test
    void powerThatOneGivesUnaskedEndsAllProofsOnceItIsRead() {
        Hearing run = Hearing.of(
                        "units: 80, maker_shares: [50, 17, 17, 16], duration_s: 300, drops_per_h: 0, maker_columns: {m1: {%s}}, "
                                        .formatted(SLOW)
                                + "events: [{at_s: 100, do: own_power, to_pct: 50, units: {maker: m1, share: 0.3}}]",
                        _ -> 0.3)
                .run();

        assertThat(met(run, 20, 90)).isNotEmpty();
        assertThat(met(run, 165, 300)).isEmpty();
        assertThat(alarms(run)).anyMatch(told -> told.atMillis() < 165_000);
    }

    @Test
    void thoseWithNoTimerGetNoMoreThanTheUnfencedPower() {
        PoolCase pool = Hearing.withTargets(
                Hearing.pool(ALONE + "duration_s: 200, columns: {%s}".formatted(SLOW.replace("300000", "never"))),
                _ -> 0.8);
        var run = new Hearing(
                pool, pool.settings().toBuilder().setUnfencedW(50_000).build(), Planner::create);
        finish(run);

        assertThat(run.kw(0, 200_000).max().orElseThrow()).isBetween(35.0, 50.0);
    }

    @Test
    void theyKeepAGridLimitThatIsLoadedAhead() {
        PoolCase pool =
                Hearing.withTargets(Hearing.pool(ALONE + "duration_s: 700, columns: {%s}".formatted(SLOW)), _ -> 0.8);
        var run = new LimitedRun(pool, new LimitedRun.Limits(4, 2, 0.1, 100, 560, 700));
        Run done = run.run();

        assertThat(run.longestExcessMillis()).isZero();
        assertThat(done.recording().samples)
                .filteredOn(sample -> sample.micros() > 600_000_000 && sample.micros() < 690_000_000)
                .allMatch(sample ->
                        sample.deliveredKw() > 0.5 * (double) pool.pool().soldWatts() / 1e3);
    }
}
