package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.planner.model.Figures;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Steps;

/** A unit may give more than it was told. */
@Tag("slow")
class UnaskedPowerTest {
    /** Of UTC, as the lab's nodes start. */
    private static final long START_SECOND = 1_800_000_000;

    private static final String LOST = "{at_s: 25, do: inverter_lost, units: {share: 0.1}}";

    private static Hearing run(String keys) {
        return run(keys, seconds -> seconds < 30 ? 0.9 : 0.2);
    }

    private static Hearing run(String keys, DoubleUnaryOperator shareAt) {
        return Hearing.of("units: 200, duration_s: 110, " + keys, shareAt).run();
    }

    private static String standby(double drawPct) {
        return "events: [{at_s: 15, do: standby, draw_pct: %s, units: {share: 1}}]".formatted(drawPct);
    }

    private static IntStream targetsFrom(Hearing run, int seconds) {
        return IntStream.range(seconds / 2, run.pool.targets().size() - 2);
    }

    private static void assertEachMissHasAnAlarm(Hearing run, int fromSeconds) {
        assertThat(run.falseMet()).as("false met").isEmpty();
        assertThat(targetsFrom(run, fromSeconds)
                        .filter(target -> run.kw(target * 2_000L, target * 2_000L + 4_000)
                                .allMatch(kw -> Math.abs(kw - run.targetKw(target)) > 2 * run.bandKw(target)))
                        .filter(target -> run.told.stream()
                                .noneMatch(each -> each.target() == target
                                        && each.isWarning()
                                        && !each.notice().getAwaitingMeters()
                                        && each.atMillis() <= target * 2_000L + 4_000)))
                .as("misses with no alarm")
                .isEmpty();
    }

    private static void assertNearlyAllAreMet(Hearing run, int fromSeconds) {
        assertThat(run.falseMet()).as("false met").isEmpty();
        assertThat(targetsFrom(run, fromSeconds)
                        .filter(target -> run.told.stream()
                                .noneMatch(each -> each.target() == target && each.is(Notice.Kind.MET))))
                .as("targets that are not met")
                .hasSizeLessThanOrEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "events: [" + LOST + "]",
                "hardware: real, events: [" + LOST + "]",
                "shards: 2, events: [" + LOST + "]",
                "events: [" + LOST + ", {at_s: 40, do: silence, units: {share: 0.1}}]",
                "events: [" + LOST + ", {at_s: 27, do: kill, node: 0, for_s: 5}]",
                "events: [" + LOST + ", {at_s: 80, do: kill, node: 0, for_s: 5}]",
                "events: [" + LOST + ", {at_s: 24, do: silence, units: {share: 0.1}, for_s: 2}]"
            })
    void anInverterThatGoesOnUnreadIsNotTakenToHaveStopped(String keys) {
        assertEachMissHasAnAlarm(run(keys), 32);
    }

    @ParameterizedTest
    @ValueSource(strings = {"do: inverter_lost", "do: own_power, to_pct: -80"})
    void targetsAreMetAgainOnceReadingsShowThatItHasEnded(String fault) {
        assertNearlyAllAreMet(run("events: [{at_s: 25, units: {share: 0.1}, for_s: 25, " + fault + "}]"), 66);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.05, -0.05})
    void othersMakeUpForWhatIdleUnitsDraw(double share) {
        Hearing run = run(standby(0.5), _ -> share);
        assertEachMissHasAnAlarm(run, 18);
        assertThat(targetsFrom(run, 40)
                        .filter(target -> !run.score().verdicts().get(target).reached()))
                .as("missed targets")
                .hasSizeLessThanOrEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"ideal, 0.15", "ideal, 0.9", "ideal, 3", "real, 0.15", "real, 0.5", "real, 3"})
    void noDrawHidesAMiss(String hardware, double drawPct) {
        assertEachMissHasAnAlarm(run("hardware: " + hardware + ", " + standby(drawPct), _ -> 0), 22);
    }

    @Test
    void nobodyMakesUpForTheLastDrawOfASilentUnit() {
        String keys =
                "events: [{at_s: 5, do: standby, draw_pct: 3, units: {maker: m1}}, {at_s: 30, do: trip, units: {maker: m1}}]";
        Hearing run = run(keys, _ -> 0);
        assertThat(run.kw(70_000, 100_000)).allMatch(kw -> Math.abs(kw) < run.bandKw(0));
    }

    @Test
    void aUnitThatFellSilentUnreadUnderALoadIsNamed() {
        Run run = Run.of(LOST + ", {at_s: 27, do: trip, units: {share: 0.1}}");
        assertThat(run.figuresAtTheEnd().suspects())
                .anyMatch(suspect -> suspect.trouble() == Figures.Trouble.METER_WRONG);
    }

    @Test
    void anUnreadLoadIsKnownAfterARestartOfAllNodes() {
        Hearing run = run("events: [{at_s: 25, do: inverter_lost, units: {maker: m1}}, "
                + "{at_s: 30, do: silence, units: {maker: m1}}, "
                + "{at_s: 45, do: kill, node: [0, 1, 2], for_s: 3}]");
        assertThat(run.falseMet()).as("false met").isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", {at_s: 30, do: silence, units: {maker: m1}}"})
    void soItIsThroughASplit(String silence) {
        String keys = "units: 200, duration_s: 150, events: [{at_s: 25, do: inverter_lost, units: {maker: m1}}"
                + silence + "]";
        PoolCase pool = Hearing.withTargets(Hearing.pool(keys), seconds -> seconds < 30 ? 0.9 : 0.2)
                .with(Sharding.of(2, 3, 40));

        assertEachMissHasAnAlarm(new Hearing(pool, pool.settings(), Planner::create).run(), 32);
    }

    @Test
    void andThroughAPrequalificationTest() {
        String keys = "units: 200, duration_s: 150, events: [{at_s: 55, do: inverter_lost, units: {share: 0.1}}]";
        PoolCase pool = Hearing.withTargets(Hearing.pool(keys), _ -> 0);
        long fromSecond = START_SECOND + 50;
        PoolSettings.Builder settings = pool.settings().toBuilder();
        settings.getPrequalificationBuilder()
                .setGroup("half")
                .addAllSlots(IntStream.range(0, 100).boxed().toList())
                .setUnits(100)
                .setFromS(fromSecond)
                .setUntilS(fromSecond + 30)
                .setSteps(Steps.newBuilder().addFromS(0).addWatts(300_000))
                .addPartsBuilder()
                .setShard(Shards.NONE)
                .setUp(1)
                .setDown(1);
        Hearing run = new Hearing(pool, settings.build(), Planner::create).run();

        assertThat(run.kw(120_000, 148_000)).allMatch(kw -> kw > 2 * run.bandKw(0));
        assertThat(run.told).noneMatch(told -> told.is(Notice.Kind.MET) && told.target() >= 60);
    }

    @Test
    void aLiveCounterShowsTheEndOfALoadBehindAFrozenMeter() {
        assertNearlyAllAreMet(run("events: [{at_s: 25, do: repeat, units: {share: 0.1}}]"), 40);
    }

    @Test
    void anInverterThatIsLostAtRestCostsNoProof() {
        assertNearlyAllAreMet(lostAtRest(""), 60);
    }

    @Test
    void norDoesItAfterARestartOfAllNodes() {
        assertNearlyAllAreMet(lostAtRest(", {at_s: 45, do: kill, node: [0, 1, 2], for_s: 3}"), 60);
    }

    private static Hearing lostAtRest(String laterEvents) {
        return run(
                "events: [{at_s: 35, do: inverter_lost, units: {share: 0.1}}" + laterEvents + "]",
                seconds -> seconds < 40 ? 0 : 0.5);
    }

    @Test
    void noTargetIsMetBeforeLateMetersCouldShowPowerOfAUnitsOwn() {
        String keys =
                "columns: {sim_meter_ms: 1000, meter_lag_ms: 4000}, events: [{at_s: 29.5, do: own_power, to_pct: -80, units: {share: 0.1}}]";
        assertThat(run(keys, _ -> 0).falseMet()).as("false met").isEmpty();
    }

    @Test
    void norWhileTheUnitsThatBeginToGiveItAreSilent() {
        String keys =
                "events: [{at_s: 20, do: silence, units: {maker: m1}}, {at_s: 40, do: own_power, to_pct: -80, units: {maker: m1}}]";

        assertThat(run(keys, _ -> 0).falseMet()).as("false met").isEmpty();
    }

    @Test
    void eachMetStatesTheNameplatesOfTheUnitsThatWereNotHeard() {
        Hearing run = run("drops_per_h: 0, events: [{at_s: 30, do: silence, units: {share: 0.05}}]");
        var met = run.told.stream()
                .filter(told -> told.notice().getKind() == Notice.Kind.MET)
                .toList();

        assertThat(met).allMatch(told -> told.notice().hasUnheardW());
        assertThat(met)
                .filteredOn(told -> told.atMillis() > 10_000 && told.atMillis() < 30_000)
                .isNotEmpty()
                .allMatch(told -> told.notice().getUnheardW() == 0);
        assertThat(met)
                .filteredOn(told -> told.atMillis() > 40_000)
                .isNotEmpty()
                .extracting(told -> told.notice().getUnheardW())
                .containsOnly(met.getLast().notice().getUnheardW())
                .doesNotContain(0L);
    }

    @ParameterizedTest
    @CsvSource({"ideal, -80", "ideal, 80", "ideal, -8", "ideal, 30", "real, -80", "real, 80"})
    void powerOfAUnitsOwnIsMadeUpForOrHasAnAlarm(String hardware, int pct) {
        String keys = "hardware: %s, events: [{at_s: 25, do: own_power, to_pct: %d, units: {share: 0.1}}]"
                .formatted(hardware, pct);
        assertEachMissHasAnAlarm(run(keys), 36);
    }
}
