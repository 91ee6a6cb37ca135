package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.checker.PoolScore;
import tidewell.dispatch.overload.TickLength;
import tidewell.planner.Planner;
import tidewell.protocol.Shards;
import tidewell.testkit.ManySeeds;

/** Small real pools, whose nodes shed all they can from 10 s on. */
@Tag("slow")
class StarvedNodesTest {
    private static final int SEEDS = 20;
    private static final int SECONDS = 44;

    /** The lab has no processor time, so a backlog alone makes no target late. */
    static TickLength sheddingAll(TickLength node) {
        node.strain().expectLateTargets(Long.MAX_VALUE);
        return node;
    }

    private static List<PoolScore> scores(boolean crowded, int unreadFromSeconds) {
        return IntStream.rangeClosed(1, SEEDS)
                .parallel()
                .mapToObj(seed -> score(seed, crowded, unreadFromSeconds))
                .toList();
    }

    private static PoolScore score(int seed, boolean crowded, int unreadFromSeconds) {
        PoolCase sent = Hearing.pool("units: 200, hardware: real, duration_s: " + SECONDS + ", seed: " + seed);
        PoolCase read = Hearing.withTargets(
                sent,
                sent.targets().stream()
                        .filter(target -> target.atSeconds() < unreadFromSeconds)
                        .toList());
        var trial = new Trial(read, sent.settings(), Planner::create);
        if (crowded) {
            trial.cluster.gatherBuckets();
        }
        for (Node node : trial.cluster.group(Shards.NONE).nodeByMachine.values()) {
            node.replica.tickBy(sheddingAll(crowded ? new TickLength(1) : new TickLength()));
            trial.at(10_000, () -> node.backlogMillis = 100);
        }
        return sent.judge(trial.runPastTheLastTarget(30_000));
    }

    /** If the last target that was read is kept, half of them overshoot, and some by over 100%. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void powerLeavesATargetWhoseSuccessorsLieUnread(boolean crowded) {
        assertThat(scores(crowded, 26))
                .extracting(PoolScore::overshoot)
                .allMatch(share -> share < 0.15)
                .filteredOn(share -> share > 0.03)
                .hasSizeLessThanOrEqualTo(SEEDS / 10);
    }

    /** With revisions shed, pools miss about a tenth of such targets. */
    @Test
    void ticksThatAreLateForSomeSecondsCostNoTargetOnASteepRamp() {
        ManySeeds.upTo(6).allPass(seed -> {
            PoolCase pool = Hearing.withTargets(
                    Hearing.pool("units: 200, hardware: real, duration_s: 44, seed: " + seed),
                    seconds -> 0.85 - 0.035 * Math.max(0, seconds - 18));
            var trial = new Trial(pool, pool.settings(), Planner::create);
            trial.cluster.gatherBuckets();
            for (Node node : trial.cluster.group(Shards.NONE).nodeByMachine.values()) {
                node.replica.tickBy(new TickLength(1));
                trial.at(28_000, () -> node.backlogMillis = 300);
                trial.at(36_000, () -> node.backlogMillis = 0);
            }

            assertThat(pool.judge(trial.runPastTheLastTarget(10_000)).verdicts())
                    .filteredOn(verdict -> verdict.target().atSeconds() >= 28)
                    .isNotEmpty()
                    .allMatch(verdict -> verdict.delivered(true));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneRevisionForEachTargetFollowsASmoothSignal(boolean crowded) {
        List<PoolScore> scores = scores(crowded, SECONDS);
        var verdicts = scores.stream()
                .flatMap(score -> score.verdicts().stream())
                .filter(PoolScore.Verdict::scored)
                .toList();

        assertThat(verdicts)
                .filteredOn(verdict -> verdict.delivered(true))
                .hasSizeGreaterThan(verdicts.size() * 95 / 100);
        assertThat(scores).allSatisfy(score -> assertThat(score.strayShare()).isLessThan(0.03));
    }
}
