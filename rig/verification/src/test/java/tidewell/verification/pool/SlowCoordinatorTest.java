package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.dispatch.host.Answer;

@Tag("slow")
class SlowCoordinatorTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 400, 800, 1_200, 1_600})
    void itsHandOverDelaysNoTarget(int phaseMillis) {
        var scene = new Scene(1, Scene.POOL, 1);
        int slow = scene.coordinator();

        for (int seq = 1; seq <= 10; seq++) {
            var answer = scene.offer(scene.coordinator(), seq, 10_000L * (1 + seq % 4));
            scene.timeline.run(200);
            assertThat(answer).as("seq %d", seq).singleElement().isInstanceOf(Answer.Accepted.class);
            scene.timeline.run(phaseMillis);
            if (seq == 3) {
                scene.pool().volume(slow).slow(60_000);
            }
            scene.timeline.run(1_800 - phaseMillis);
        }

        assertThat(scene.coordinator()).isNotEqualTo(slow);
    }
}
