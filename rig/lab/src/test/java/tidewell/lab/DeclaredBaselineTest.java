package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.planner.model.Figures;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;
import tidewell.scenario.Recipe;

/** Every score here is of true total power, less the baseline that the log declared. */
@Tag("slow")
class DeclaredBaselineTest {
    private static final int LEAD_SECONDS = 20;
    private static final long START_SECOND = 1_800_000_000L;

    private record Led(PoolCase pool, Trial trial, ScoreTally tally) {
        static Led of(String keys) {
            return of(keys, Schedule.getDefaultInstance());
        }

        static Led of(String keys, Schedule schedule) {
            PoolCase pool = PoolCase.of(
                            Recipe.parse("{pools: 1, duration_s: 60, " + keys + "}")
                                    .generate(),
                            0)
                    .getFirst();
            PoolSettings settings = pool.settings().toBuilder()
                    .setBaselineLeadS(LEAD_SECONDS)
                    .setSchedule(schedule)
                    .build();
            var trial = new Trial(pool, settings, Planner::create);
            Recording recording = trial.runPastTheLastTarget(settings.getDeadlineMs() + 200);
            var tally = new ScoreTally();
            tally.add(pool, recording, pool.judge(recording));
            return new Led(pool, trial, tally);
        }

        void assertKeptItsWord() {
            DeclaredTruth declared = trial.recording.declared;
            assertThat(LongStream.range(0, 60 + LEAD_SECONDS)).allMatch(second -> declared.has(second * 1_000));
            assertThat(declared.changed()).isZero();
            assertThat(declared.leastLeadMillis()).isGreaterThanOrEqualTo(LEAD_SECONDS * 1_000L);
            assertThat(tally.falseMet()).isZero();
            assertThat(tally.silentMisses()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void thePoolKeepsToItsDeclaredBaselineThroughAFailover(int shards) {
        Led led = Led.of("units: 1500, shards: " + shards
                + ", events: [{at_s: 30, do: kill, node: {coordinator_of: p01}, for_s: 10}]");

        led.assertKeptItsWord();
        assertThat(led.tally.misses()).isLessThanOrEqualTo(2);
        assertThat(led.tally.metPercent()).isGreaterThan(50);
    }

    /** The sun rises by two bands in each lead, which a pool that only followed its targets would be off by. */
    @Test
    void itMakesUpWhatTheForecastMisses() {
        Led led = Led.of("units: 600, columns: {sim_sun_kw: 4, sim_start_h: 9}");

        led.assertKeptItsWord();
        assertThat(led.tally.misses()).isZero();
        Figures figures = led.trial.coordinator().replica.status().orElseThrow().figures();
        long errorWatts = figures.announced().orElseThrow().errorWatts();
        assertThat(errorWatts).isPositive();
        assertThat(figures.up().firmWatts() + figures.down().firmWatts())
                .isCloseTo(firmBothWays(led) - 2 * errorWatts, within(errorWatts));
    }

    private static long firmBothWays(Led led) {
        Node coordinator = led.trial.coordinator();
        Figures plain = coordinator.planner.figures(coordinator.nowMillis());
        return plain.up().firmWatts() + plain.down().firmWatts();
    }

    /** Their houses go on, so the other units must not make up for them. The successor has never heard them. */
    @Test
    void silentUnitsStayInTheBaselineAlsoForASuccessor() {
        Led led = Led.of("""
                units: 1500, events: [{at_s: 5, do: silence, units: {maker: m2}, for_s: 100},
                {at_s: 40, do: kill, node: {coordinator_of: p01}, for_s: 10}]""");

        led.assertKeptItsWord();
        assertThat(led.tally.misses()).isLessThanOrEqualTo(3);
    }

    /** Their baselines go with them, and nothing shows that. */
    @Test
    void noTargetIsCalledMetWhileTrippedUnitsMayHaveTakenTheirBaselinesAway() {
        Led led = Led.of("""
                units: 1500, events: [{at_s: 20, do: trip, units: {maker: m1}, for_s: 100},
                {at_s: 20, do: derate, units: {maker: m1}, to_pct: 0, for_s: 100}]""");
        assertThat(led.tally.misses()).isPositive();

        led.assertKeptItsWord();
    }

    @Test
    void housesThatDoNothingAreDeclaredToo() {
        Led led = Led.of("units: 200, columns: {sim_house_kw: 0}");

        led.assertKeptItsWord();
        assertThat(led.tally.misses()).isZero();
    }

    @Test
    void theEnergyScheduleIsPartOfWhatIsDeclared() {
        var energy = Steps.newBuilder().addFromS(START_SECOND + 90).addWatts(-300_000);
        Led led = Led.of(
                "units: 600, columns: {sim_house_kw: 0}",
                Schedule.newBuilder().setEnergy(energy).build());

        led.assertKeptItsWord();
        assertThat(List.of(0, 75_000))
                .map(millis -> led.trial.recording.declared.wattsAt(millis, Double.NaN))
                .containsExactly(0.0, -300_000.0);
        assertThat(led.tally.misses()).isLessThanOrEqualTo(1);
    }
}
