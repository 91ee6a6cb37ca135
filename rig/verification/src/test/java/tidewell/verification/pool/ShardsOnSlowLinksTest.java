package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.host.Answer;
import tidewell.verification.world.Weather;

/** The round trip between nodes may be up to 1 s. */
@Tag("slow")
class ShardsOnSlowLinksTest {
    @Test
    void everyTargetIsAcceptedAtARoundTripOf300Millis() {
        assertThat(answersAt(300)).hasSize(15).allMatch(Answer.Accepted.class::isInstance);
    }

    @Test
    void andAtOneOf900() {
        assertThat(answersAt(900)).hasSize(15).allMatch(Answer.Accepted.class::isInstance);
    }

    @Test
    void andAtOneOf650IfOtherNodesLeadTheShards() {
        assertThat(answersAt(650, withALeaderOnEachNode())).hasSize(15).allMatch(Answer.Accepted.class::isInstance);
    }

    /** Four round trips can outlast the 3 s in which every attempt is answered. */
    @Test
    void atOneOf900SomeAreThenUnknownButNoneIsRefusedOrLost() {
        Scene scene = withALeaderOnEachNode();

        List<Answer> answers = answersAt(900, scene);

        assertThat(answers)
                .hasSize(15)
                .anyMatch(Answer.Unknown.class::isInstance)
                .noneMatch(Answer.Refused.class::isInstance);
        scene.weather(Weather.LAN);
        scene.timeline.run(5_000);
        for (int seq = 1; seq <= 15; seq++) {
            List<Answer> retry = scene.offer((scene.coordinator() + 1) % 3, seq, 30_000 + 1_000 * seq);
            scene.timeline.run(3_000);
            long epoch = seq;
            assertThat(retry)
                    .singleElement()
                    .isInstanceOfSatisfying(
                            Answer.Accepted.class,
                            accepted -> assertThat(accepted.epoch()).isEqualTo(epoch));
        }
    }

    private static Scene withALeaderOnEachNode() {
        var scene = new Scene(1, Scene.POOL, 3);
        for (int shard = 0; shard < 3; shard++) {
            int successor = shard;
            var log = scene.log(shard);
            log.onLoop(log.leader().orElseThrow().node, leader -> leader.log.handOver(successor));
        }
        scene.timeline.run(5_000);
        assertThat(scene.logs().stream().map(log -> log.leader().orElseThrow().node))
                .contains(0, 1, 2);
        return scene;
    }

    private static List<Answer> answersAt(int roundTripMillis) {
        return answersAt(roundTripMillis, new Scene(1, Scene.POOL, 3));
    }

    /** Through a follower. */
    private static List<Answer> answersAt(int roundTripMillis, Scene scene) {
        scene.weather(Weather.slow(roundTripMillis));
        scene.timeline.run(10_000);
        var answers = new ArrayList<List<Answer>>();
        for (int seq = 1; seq <= 15; seq++) {
            answers.add(scene.offer((scene.coordinator() + 1) % 3, seq, 30_000 + 1_000 * seq));
            scene.timeline.run(2_000);
        }
        scene.timeline.run(3_000);
        return answers.stream().flatMap(List::stream).toList();
    }
}
