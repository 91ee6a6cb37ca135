package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ReplayTest {
    @Test
    void theBenchmarksPlannersEndWhereTheCapturedOnesDid() throws Exception {
        for (Capture capture : Capture.ofReplicas("units: 200, hardware: real, duration_s: 20")) {
            var replay = new ReplayBenchmark().new Replay(capture);

            replay.playUntil(Long.MAX_VALUE);

            long millis = capture.calls.stream()
                    .mapToLong(call -> call instanceof Capture.Heard heard ? heard.heardMillis() : 0)
                    .max()
                    .orElseThrow();
            assertThat(replay.planner.proof(millis).toFloats())
                    .isNotEmpty()
                    .isEqualTo(capture.planner.proof(millis).toFloats());
            assertThat(replay.planner.plan(millis)).isEqualTo(capture.planner.plan(millis));
            assertThat(capture.calls.getLast().atMillis()).isGreaterThan(15_000);
        }
    }
}
