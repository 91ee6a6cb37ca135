package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.planner.Planner;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Prequalification;
import tidewell.protocol.log.Steps;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/** Under a declared baseline, a house that is unknown, or was read before the judged instant, is in doubt. */
@Tag("slow")
class BaselineHasATimeTest {
    private static final int LEAD_SECONDS = 30;
    private static final long START_SECOND = 1_800_000_000L;

    /** Their houses stop, and nothing else shows it, since the units are suspended. */
    private static final String HOUSES_STOP = "{at_s: 30.3, do: derate, units: {maker: m1}, to_pct: 0, for_s: 200}";

    private static Hearing led(String keys) {
        return led(keys, Sharding.ONE_LOG);
    }

    private static Hearing led(String keys, Sharding sharding) {
        return led(600, keys, sharding);
    }

    private static Hearing led(int units, String keys, Sharding sharding) {
        String recipe = "units: %d, duration_s: 100, columns: {sim_house_kw: 2}, %s".formatted(units, keys);
        PoolCase pool = Hearing.withTargets(Hearing.pool(recipe), _ -> 0.5).with(sharding);
        return new Hearing(
                pool, pool.settings().toBuilder().setBaselineLeadS(LEAD_SECONDS).build(), Planner::create);
    }

    private static void stand(Hearing run, Unit.Standing standing) {
        run.trial.cluster.amend(unit -> unit.getMaker().equals("m1")
                ? unit.toBuilder().setStanding(standing).build()
                : unit);
    }

    private static void reportAs(Hearing run, UnaryOperator<Report> firmware) {
        run.trial.sockets.firmware = reports -> {
            Reports.Builder sent = reports.toBuilder().clearReports();
            for (Report report : reports.getReportsList()) {
                boolean its = run.pool
                        .units()
                        .get(report.getSlot())
                        .nameplate()
                        .maker()
                        .equals("m1");
                sent.addReports(its ? firmware.apply(report) : report);
            }
            return sent.build();
        };
    }

    private static void showHousesLate(Hearing run, long lateMillis) {
        Map<Integer, NavigableMap<Long, Integer>> shown = new HashMap<>();
        reportAs(run, report -> {
            NavigableMap<Long, Integer> past = shown.computeIfAbsent(report.getSlot(), _ -> new TreeMap<>());
            long nowMillis = run.trial.nowMillis();
            past.put(past.isEmpty() ? Long.MIN_VALUE : nowMillis, report.getBaselineW());
            return report.toBuilder()
                    .setBaselineW(past.floorEntry(nowMillis - lateMillis).getValue())
                    .build();
        });
    }

    private static void assertNoFalseMet(Hearing run) {
        run.trial.runPastTheLastTarget(15_000);
        assertThat(run.falseMet()).isEmpty();
    }

    private static long missed(Hearing run) {
        return run.score().verdicts().stream()
                .filter(verdict -> verdict.scored() && !verdict.reached())
                .count();
    }

    private static double declaredKw(Hearing run, long second) {
        return run.recording.declared.wattsAt(second * 1_000, Double.NaN) / 1e3;
    }

    private static boolean isMetFrom(Hearing run, int second) {
        return run.told.stream()
                .anyMatch(told -> told.is(Notice.Kind.MET) && run.pool.dueMillis(told.target()) >= second * 1_000L);
    }

    @Test
    void housesAreFollowedThroughASplit() {
        Hearing run = led("events: [" + HOUSES_STOP + "]", Sharding.of(2, 3, 28));
        stand(run, Unit.Standing.SUSPENDED);

        assertNoFalseMet(run);
        assertThat(missed(run)).isLessThanOrEqualTo(12);
    }

    @Test
    void aSplitChangesNoDeclaredBaseline() {
        Hearing run =
                led("events: [{at_s: 0, do: lag, node: [0, 1, 2], delay_ms: 150, for_s: 100}]", Sharding.of(2, 3, 4));

        assertNoFalseMet(run);
        double beforeKw = declaredKw(run, 0);
        assertThat(LongStream.range(0, 100 + LEAD_SECONDS).mapToObj(second -> declaredKw(run, second)))
                .allSatisfy(kw -> assertThat(kw).isCloseTo(beforeKw, within(0.1 * beforeKw)));
    }

    /** Half of the units are between two logs from about second 6 to second 22. Their houses take 600 kW. */
    @Test
    void housesBetweenTwoLogsAreStillRead() {
        Hearing run = led("seed: 1", Sharding.of(2, 3, 4));

        run.trial.runPastTheLastTarget(0);

        assertThat(run.recording.revisions.stream()
                        .filter(revision -> revision.atMillis() > 10_000 && revision.atMillis() < 18_000)
                        .map(revision -> revision.allocation().getBaselineDoubtW()))
                .isNotEmpty()
                .allSatisfy(watts -> assertThat(watts).isLessThan(60_000));
    }

    @Test
    void silentHousesOutlastARestartOfAllNodes() {
        Hearing run = led("""
                events: [{at_s: 5, do: silence, units: {maker: m1}, for_s: 200},
                {at_s: 50, do: kill, node: [0, 1, 2], for_s: 2}]""");

        assertNoFalseMet(run);
        assertThat(missed(run)).isLessThanOrEqualTo(8);
    }

    @Test
    void andRestartsOfOneNodeAtATime() {
        Hearing run = led("""
                events: [{at_s: 5, do: silence, units: {maker: m1}, for_s: 200},
                {at_s: 45, do: kill, node: 0, for_s: 1}, {at_s: 55, do: kill, node: 0, for_s: 1},
                {at_s: 65, do: kill, node: 0, for_s: 1}, {at_s: 75, do: kill, node: 0, for_s: 1}]""");

        assertNoFalseMet(run);
        assertThat(missed(run)).isLessThanOrEqualTo(8);
    }

    @Test
    void aVerdictWaitsForTheHousesBehindLateMeters() {
        Hearing run = led(
                2_000, "maker_columns: {m1: {meter_lag_ms: 8000}}, events: [" + HOUSES_STOP + "]", Sharding.ONE_LOG);
        stand(run, Unit.Standing.SUSPENDED);
        showHousesLate(run, 8_000);

        assertNoFalseMet(run);
        assertThat(missed(run)).isPositive();
        assertThat(isMetFrom(run, 60)).isTrue();
    }

    @Test
    void housesThatAreReadMinutesApartAreInDoubt() {
        Hearing run = led("maker_columns: {m1: {reading_every_ms: 120000}}, events: [" + HOUSES_STOP + "]");
        stand(run, Unit.Standing.SUSPENDED);
        showHousesLate(run, 120_000);

        assertNoFalseMet(run);
        assertThat(missed(run)).isPositive();
    }

    @Test
    void aSlowUnitThatLeavesItsBaselineOutKeepsItsHouse() {
        Hearing run = led("maker_columns: {m1: {reading_every_ms: 60000}}");
        stand(run, Unit.Standing.SUSPENDED);
        run.at(
                30_000,
                () -> reportAs(
                        run, report -> report.toBuilder().clearBaselineW().build()));

        assertNoFalseMet(run);
        assertThat(missed(run)).isLessThanOrEqualTo(3);
    }

    @Test
    void theBaselineThatAQuickUnitLeavesOutIsNotUnchanged() {
        Hearing run = led("events: [" + HOUSES_STOP + "]");
        stand(run, Unit.Standing.SUSPENDED);
        run.at(
                20_000,
                () -> reportAs(
                        run, report -> report.toBuilder().clearBaselineW().build()));

        assertNoFalseMet(run);
        assertThat(missed(run)).isPositive();
    }

    @Test
    void theHouseOfAUnitThatNoLeaderHasHeardIsNotZero() {
        Hearing run = led("seed: 1");
        run.trial.sockets.firmware = reports -> reports.toBuilder()
                .clearReports()
                .addAllReports(reports.getReportsList().stream()
                        .filter(report -> report.getSlot() % 5 > 0)
                        .toList())
                .build();

        assertNoFalseMet(run);
    }

    @Test
    void silentHousesCountWhileDeclaredValuesOutlastTheLead() {
        Hearing run = led("events: [{at_s: 64, do: silence, units: {maker: m1}, for_s: 200}]");
        run.at(
                60_000,
                () -> run.trial.cluster.settings(
                        pool -> pool.toBuilder().clearBaselineLeadS().build()));

        assertNoFalseMet(run);
        assertThat(missed(run)).isLessThanOrEqualTo(3);
    }

    @Test
    void housesThatMoveInAFailoverAreFollowed() {
        Hearing run = led("events: [" + HOUSES_STOP + ", {at_s: 30, do: pause, node: 0, for_s: 10}]");
        stand(run, Unit.Standing.SUSPENDED);

        assertNoFalseMet(run);
        assertThat(missed(run)).isLessThanOrEqualTo(4);
    }

    @Test
    void theRecordDoubtsTheHousesUntilTheyAreReadAfterAnOutage() {
        Hearing run = led("events: [" + HOUSES_STOP + ", {at_s: 25, do: pause, node: [0, 1, 2], for_s: 15}]");
        stand(run, Unit.Standing.SUSPENDED);

        run.trial.runPastTheLastTarget(0);

        long stoppedWatts = 2_000
                * run.pool.roster().stream()
                        .filter(unit -> unit.getMaker().equals("m1"))
                        .count();
        assertThat(run.recording.revisions.stream()
                        .filter(revision -> revision.atMillis() > 40_000)
                        .limit(3)
                        .map(revision -> revision.allocation().getBaselineDoubtW()))
                .hasSize(3)
                .allSatisfy(watts -> assertThat(watts).isGreaterThan(stoppedWatts));
    }

    @Test
    void theRestDoNotMakeUpTheHousesOfUnitsThatLeaveOrJoin() {
        Hearing run = led("seed: 1");
        stand(run, Unit.Standing.SUSPENDED);
        run.at(10_000, () -> stand(run, Unit.Standing.RETIRED));
        run.at(60_000, () -> stand(run, Unit.Standing.SUSPENDED));

        run.trial.runPastTheLastTarget(0);

        assertUnitsGiveOnlyTheTarget(run);
        assertThat(declaredKw(run, 70)).isLessThan(0.9 * declaredKw(run, 30));
        assertThat(declaredKw(run, 115)).isCloseTo(declaredKw(run, 30), within(0.05 * declaredKw(run, 30)));
    }

    @Test
    void norAfterARestartWithinTheLead() {
        Hearing run = led("events: [{at_s: 16, do: kill, node: [0, 1, 2], for_s: 1}]");
        stand(run, Unit.Standing.SUSPENDED);
        run.at(10_000, () -> stand(run, Unit.Standing.RETIRED));

        run.trial.runPastTheLastTarget(0);

        assertUnitsGiveOnlyTheTarget(run);
    }

    @Test
    void norThoseOfAGroupUnderTest() {
        Hearing run = led("seed: 1");
        // The group leaves at second 20, and is back at second 70.
        long zeroSecond = START_SECOND - Math.floorDiv(run.trial.nowMillis(), 1_000);
        var test = Prequalification.newBuilder()
                .setGroup("g")
                .addAllSlots(IntStream.range(0, 200).boxed().toList())
                .setUnits(200)
                .setFromS(zeroSecond + 48)
                .setUntilS(zeroSecond + 49)
                .setSteps(Steps.newBuilder().addFromS(0).addWatts(0));
        test.addPartsBuilder().setShard(Shards.NONE).setUp(1).setDown(1);
        run.trial.cluster.settings(
                pool -> pool.toBuilder().setPrequalification(test).build());

        run.trial.runPastTheLastTarget(0);

        assertUnitsGiveOnlyTheTarget(run);
        assertThat(declaredKw(run, 80)).isLessThan(0.9 * declaredKw(run, 30));
    }

    /** The houses' own movement asks for about a band, and those that leave are over three. */
    private static void assertUnitsGiveOnlyTheTarget(Hearing run) {
        assertThat(run.recording.revisions.stream()
                        .map(revision -> Math.abs(revision.allocation().getBaselineCorrectionW()) / 1e3))
                .allSatisfy(kw -> assertThat(kw).isLessThan(2 * run.bandKw(0)));
    }
}
