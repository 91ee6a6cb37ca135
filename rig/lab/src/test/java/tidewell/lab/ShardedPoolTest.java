package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.PoolSettings;
import tidewell.scenario.Recipe;

@Tag("slow")
class ShardedPoolTest {
    private static Recipe recipe(int units, String more) {
        return Recipe.parse("{units: " + units + ", pools: 1, shards: 3, " + more + "}");
    }

    /** It waits for the shards' last windows. A grant of just before the fault would last longer. */
    @ParameterizedTest
    @ValueSource(strings = {"kill", "pause", "partition"})
    void aSuccessorClosesTheGrantsAndDoesNotWaitThemOut(String fault) {
        Run run = Run.of(
                recipe(
                        300,
                        "duration_s: 20, shape: sharp, events: [{at_s: 13.9, for_s: 3, node: {coordinator_of: p01}, do: "
                                + fault + "}]"),
                Contender.TIDEWELL);

        assertThat(run.recording().revisions)
                .filteredOn(revision -> revision.allocation().getSeq() == 8)
                .first()
                .satisfies(first -> assertThat(first.atMillis()).isBetween(14_100L, 15_150L));
        assertThat(run.tally().misses()).isZero();
    }

    @Test
    void everyTargetIsAcceptedAtARoundTripOf800Millis() {
        Run run = Run.of(
                recipe(90, "duration_s: 30, events: [{at_s: 5, do: lag, node: [0, 1, 2], delay_ms: 400}]"),
                Contender.TIDEWELL);

        assertThat(run.recording().accepted).hasSameSizeAs(run.pool().targets());
    }

    @Test
    void aSplitNearFullActivationMissesHardlyAnyTarget() {
        int[] misses = IntStream.rangeClosed(1, 10)
                .map(ShardedPoolTest::missesOfASplit)
                .toArray();

        assertThat(IntStream.of(misses).sum()).as("of 470 targets").isLessThan(20);
        assertThat(IntStream.of(misses))
                .allMatch(count -> count <= 4)
                .filteredOn(count -> count == 0)
                .hasSizeGreaterThanOrEqualTo(3);
    }

    private static int missesOfASplit(int seed) {
        String keys = "seed: " + seed + ", duration_s: 104, activations: [{from_s: 0, to_s: 104, level: 0.8}]";
        PoolCase pool = PoolCase.of(recipe(600, keys).generate(), 0).getFirst().with(Sharding.of(3, 3, 10));

        Run run = Run.of(pool, pool.settings(), Contender.TIDEWELL);

        assertThat(run.recording()
                        .revisions
                        .getLast()
                        .allocation()
                        .getSetpoints()
                        .getSharesCount())
                .isEqualTo(3);
        assertThat(run.tally().silentMisses()).isZero();
        return run.tally().misses();
    }

    /** At five renewals a second, an epoch's revisions last for 27 minutes. */
    @Test
    void aTargetThatOutlastsItsRevisionsIsHeldAndThenWoundDown() {
        PoolCase pool = PoolCase.of(
                        recipe(
                                        12,
                                        "duration_s: 4, drops_per_h: 0, columns: {sim_house_kw: 0}, activations: [{from_s: 0, to_s: 4, level: 0.2}]")
                                .generate(),
                        0)
                .getFirst()
                .with(Sharding.of(2, 3, -1));
        PoolSettings settings =
                pool.settings().toBuilder().setKeepTargetMs(1_700_000).build();
        double targetKw = pool.targets().getLast().kw();

        Recording recording = new Trial(pool, settings, Contender.TIDEWELL::create)
                .runPastTheLastTarget(Pools.releasedAfterMillis(settings) + 10_000);

        Allocation last = recording.revisions.getLast().allocation();
        assertThat(last.getKeptMs()).isPositive();
        assertThat(recording.samples)
                .filteredOn(sample -> sample.micros() > 10e6 && sample.micros() < 1_700e6)
                .allMatch(sample -> Math.abs(sample.deliveredKw() - targetKw) < 0.03 * targetKw);
        assertThat(recording.samples.stream()
                        .dropWhile(sample -> sample.micros() < 1_700e6)
                        .mapToDouble(Recording.Sample::deliveredKw)
                        .min()
                        .orElseThrow())
                .isGreaterThan(-0.01 * pool.pool().soldWatts() / 1e3);
        assertThat(recording.samples.getLast().deliveredKw()).isBetween(-0.01, 0.01);
    }
}
