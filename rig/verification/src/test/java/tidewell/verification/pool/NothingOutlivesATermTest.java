package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.dispatch.host.Answer;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.testkit.ManySeeds;

/** A node that coordinates for a second time goes by the log, and not by what it planned the first time. */
@Tag("slow")
class NothingOutlivesATermTest {
    private static final PoolSettings KEPT =
            Scene.POOL.toBuilder().setKeepTargetMs(3_600_000).build();
    private static final long HELD_WATTS = 20_000;
    private static final long BEYOND_ALL_WATTS = 300_000;

    private static void handOver(Scene scene, int node) {
        scene.pool().leader().orElseThrow().log.handOver(node);
        assertThat(scene.timeline.runUntil(scene.pool().replica(node).log::leads, 2_000))
                .isTrue();
    }

    /** The second target is lost with its coordinator, which then leads again and gives the third that epoch. */
    private static List<Notice.Kind> toldOfTheThird(
            long seed, int shards, int awayMillis, long lostWatts, long thirdWatts) {
        var scene = new Scene(seed, KEPT, shards);
        int first = scene.coordinator();
        scene.offer(first, 1, HELD_WATTS);
        scene.timeline.run(20_000);
        var cut = scene.pool().cut(Set.of(first), false);
        scene.offer(first, 200, lostWatts);
        scene.timeline.run(4_000);
        scene.pool().mend(cut);
        scene.timeline.run(awayMillis);
        handOver(scene, first);

        List<Answer> answers = scene.offer(first, 300, thirdWatts);
        scene.timeline.run(8_000);

        assertThat(answers).containsExactly(new Answer.Accepted(2));
        return scene.audit.truth.told(Notice.Kind.values()).stream()
                .map(Truth.Told::notice)
                .filter(notice -> notice.getSeq() == 300 && !notice.getAwaitingMeters())
                .map(Notice::getKind)
                .toList();
    }

    /** After 2 s the node still has its planner, and after 14 s it makes one anew. */
    @ParameterizedTest
    @CsvSource({"1, 2000", "1, 14000", "3, 2000"})
    void aTargetBeyondAllUnitsIsNotMetBecauseALostOneWouldHaveBeen(int shards, int awayMillis) {
        ManySeeds.upTo(8)
                .allPass(seed -> assertThat(toldOfTheThird(seed, shards, awayMillis, HELD_WATTS, BEYOND_ALL_WATTS))
                        .containsAnyOf(Notice.Kind.SHORT, Notice.Kind.UNCONFIRMED)
                        .doesNotContain(Notice.Kind.MET, Notice.Kind.RESTORED));
    }

    @ParameterizedTest
    @CsvSource({"1, 2000", "1, 14000", "3, 2000"})
    void aTargetThatIsHeldIsMetThoughALostOneWasBeyondAllUnits(int shards, int awayMillis) {
        ManySeeds.upTo(8)
                .allPass(seed -> assertThat(toldOfTheThird(seed, shards, awayMillis, BEYOND_ALL_WATTS, HELD_WATTS))
                        .contains(Notice.Kind.MET)
                        .doesNotContain(Notice.Kind.SHORT, Notice.Kind.UNCONFIRMED));
    }

    @Test
    void theSharesOfAnEarlierTermAreNotGrantedAgain() {
        ManySeeds.upTo(8).allPass(seed -> {
            var scene = new Scene(seed, KEPT, 2);
            int first = scene.coordinator();
            int second = (first + 1) % 3;
            scene.offer(first, 1, -50_000);
            scene.timeline.run(10_000);
            handOver(scene, second);
            scene.offer(second, 200, 50_000);
            scene.timeline.run(15_000);

            long fromMicros = scene.timeline.nowMicros();
            handOver(scene, first);
            List<Answer> answers = scene.offer(first, 300, 40_000);
            scene.timeline.run(6_000);

            assertThat(answers).containsExactly(new Answer.Accepted(3));
            assertThat(scene.audit
                            .truth
                            .power(fromMicros, scene.timeline.nowMicros())
                            .getMin())
                    .isGreaterThan(38_800);
        });
    }
}
