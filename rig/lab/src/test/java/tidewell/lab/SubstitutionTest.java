package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.checker.PoolScore;
import tidewell.scenario.Scenario;
import tidewell.scenario.SimUnit;

@Tag("slow")
class SubstitutionTest {
    private static final String OUTAGE = "{at_s: 16.3, do: silence, units: {maker: m1}, for_s: 12}";
    private static final String TRIP = "{at_s: 16.3, do: trip, units: {maker: m1}, for_s: 12}";

    @ParameterizedTest
    @ValueSource(
            strings = {
                OUTAGE,
                "{at_s: 16.3, do: disconnect, units: {maker: m1}, for_s: 12}",
                "{at_s: 16.3, do: silence, units: {share: 0.15}, for_s: 12}",
                "{at_s: 16.3, do: silence, units: {share: 0.15}, direction: up, for_s: 12}",
                "{at_s: 16.3, do: silence, units: {share: 0.15}, direction: down, for_s: 12}",
                "{at_s: 16.3, do: delay, units: {maker: m1}, delay_s: 3, for_s: 12}",
                "{at_s: 16.3, do: delay, units: {share: 0.3}, delay_s: 2, direction: up, for_s: 12}",
                "{at_s: 16.3, do: delay, units: {maker: m1}, delay_s: 0.9, for_s: 12}",
                "{at_s: 16.3, do: silence, units: {share: 1}, direction: up, for_s: 1.5}",
                "{at_s: 16.3, do: silence, units: {share: 1}, direction: up, for_s: 8}",
                OUTAGE + ", {at_s: 22.3, do: silence, units: {share: 1}, direction: up, for_s: 5}",
                "{at_s: 17.9, do: kill, node: 0, disk: empty, for_s: 10}"
            })
    void aFailedLinkOrCoordinatorCostsNoTarget(String event) {
        assertThat(Run.of(event).tally().misses()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"3000, 1", "3000, 2", "3000, 4"})
    void setpointsOutlastAFailoverWithAnyFenceWindow(int fenceMillis, int periodSeconds) {
        assertThat(secondsOutsideInAFailover(fenceMillis, periodSeconds, 17.9)).isZero();
    }

    @Test
    void soTheyDoWithTheShortestAtEveryMoment() {
        assertThat(secondsOutsideWithTheShortestFence()).containsOnly(0.0);
    }

    private static DoubleStream secondsOutsideWithTheShortestFence() {
        return IntStream.range(170, 190).mapToDouble(tenths -> secondsOutsideInAFailover(500, 2, tenths / 10.0));
    }

    private static double secondsOutsideInAFailover(int fenceMillis, int periodSeconds, double atSeconds) {
        var recipe = Run.recipe("{at_s: " + atSeconds + ", do: pause, node: 0, for_s: 10}")
                .with("period_s", periodSeconds);
        PoolCase pool = PoolCase.of(recipe.generate(), 0).getFirst();
        var settings = pool.settings().toBuilder().setFenceMs(fenceMillis).setPeriodMs(periodSeconds * 1000);
        return Run.of(pool, settings.build(), Contender.TIDEWELL).score().outsideSeconds();
    }

    /** Identical quick units fall all the more steeply, and nothing blurs an error of timing. */
    @ParameterizedTest
    @ValueSource(doubles = {16.1, 16.6, 17.1, 17.6})
    void substitutesDoNotRunAheadOfTheHoldsInAUniformFleet(double atSeconds) {
        Scenario drawn = Run.recipe(OUTAGE.replace("16.3", String.valueOf(atSeconds)))
                .with("maker_shares", "[0.4, 0.3, 0.3]")
                .generate();
        var uniform = drawn.fleet().stream()
                .map(unit -> new SimUnit(unit.nameplate(), 50, 60, 300, 100, 200, 1, 0, 0, 30))
                .toList();
        var scenario = new Scenario(
                drawn.name(),
                drawn.seed(),
                drawn.durationSeconds(),
                drawn.nodes(),
                drawn.replicas(),
                drawn.pools(),
                uniform,
                drawn.targets(),
                drawn.events());
        PoolCase pool = PoolCase.of(scenario, 0).getFirst();

        assertThat(pool.judge(Trial.run(pool, Contender.TIDEWELL)).outsideSeconds())
                .isZero();
    }

    @Test
    void substitutingAtOnceOvershootsWhenOnlyTheLinkFailed() {
        assertThat(Run.of(Run.recipe(OUTAGE), Contender.AT_ONCE).score().overshoot())
                .isGreaterThan(0.03);
    }

    @Test
    void aTripIsCoveredAsTheHoldsEndWithNoOvershoot() {
        PoolScore score = Run.of(TRIP).score();

        assertThat(score.outsideSeconds()).isBetween(2.5, 4.5);
        assertThat(score.overshoot()).isLessThan(0.03);
    }

    @Test
    void unitsThatHearButAreNotHeardAreSteeredWhenTheRestAreTooFew() {
        Run run = Run.of("{at_s: 12.3, do: silence, units: {share: 0.75}, direction: up}");

        assertThat(run.score().verdicts())
                .filteredOn(verdict -> verdict.target().atSeconds() >= 22)
                .allMatch(verdict -> verdict.delivered(true));
    }

    @ParameterizedTest
    @ValueSource(doubles = {16.1, 16.6, 17.1, 17.6})
    void unitsThatAreNotHeardFillInWhileSlowSubstitutesAreOnTheirWay(double atSeconds) {
        var recipe = Run.recipe("{at_s: " + atSeconds + ", do: silence, units: {share: 0.78}, direction: up}")
                .with("activations", "[{from_s: 0, to_s: 40, level: 0.6}]");

        Run run = Run.of(recipe, Contender.TIDEWELL);

        assertThat(run.score().outsideSeconds()).isLessThan(2);
    }

    @Test
    void aPoolWhoseCommandsAllMissTheFenceWindowIsReachedThroughAWiderOne() {
        Run run = Run.of("{at_s: 12.3, do: delay, units: {share: 1}, delay_s: 2, direction: down}");

        assertThat(run.score().verdicts())
                .filteredOn(verdict -> verdict.target().atSeconds() >= 26)
                .allMatch(verdict -> verdict.delivered(true));
    }

    @Test
    void aPoolThatCannotDeliverSaysSoAndGivesAllItHas() {
        Run run = Run.of("{at_s: 16.3, do: derate, units: {share: 1}, to_pct: 30}");

        assertThat(run.score().verdicts()).anyMatch(verdict -> verdict.impossible());
        assertThat(run.tally().impossibleWithoutShort()).isZero();
        Recording.Sample last = run.recording().samples.getLast();
        assertThat(last.deliveredKw()).isGreaterThan(0.98 * last.upKw());
    }

    @Test
    void aCalmPoolGetsNoNotice() {
        Run run = Run.of(Run.recipe("").with("activations", "[]"), Contender.TIDEWELL);

        assertThat(run.tally().misses()).isZero();
        run.recording()
                .accepted
                .forEach((target, notices) ->
                        assertThat(target >= 5 && notices.any()).isFalse());
    }
}
