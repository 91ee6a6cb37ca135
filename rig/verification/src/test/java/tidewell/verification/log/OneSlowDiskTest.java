package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class OneSlowDiskTest {
    private static final int SYNC_MILLIS = 1_500;

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    /** Through snapshots, and the hand-over of a leader whose own disk it is. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noCommitWaitsForIt(int seed) {
        var stage = new Stage(3, seed);
        stage.cluster.volume(seed % 2).slow(SYNC_MILLIS);

        for (int entry = 0; entry < 3 * Stage.SNAPSHOT_ENTRIES; entry++) {
            long startMicros = stage.time.nowMicros();
            stage.commit(1);
            assertThat((stage.time.nowMicros() - startMicros) / 1_000)
                    .as("entry %d", entry)
                    .isLessThan(SYNC_MILLIS / 3);
            stage.time.run(50 + 10L * seed);
        }
    }
}
