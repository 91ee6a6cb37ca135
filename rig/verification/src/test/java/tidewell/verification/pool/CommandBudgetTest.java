package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Allocation;

/** A unit gets at most 5 commands at once and 1.4 a second. */
@Tag("slow")
class CommandBudgetTest {
    /** Commands are counted as they are proposed, and charged as they are committed. */
    private static final double MOST = 5.1;

    private final Scene scene = new Scene(1, Scene.POOL, 1);
    private long seq;

    @Test
    void whileTargetsComeFast() {
        sendEvery(200);

        assertThat(worstBurst()).isLessThanOrEqualTo(MOST);
    }

    @Test
    void fromASuccessorThatHasJustStarted() {
        int second = (scene.coordinator() + 1) % 3;
        scene.timeline.after(10_000, () -> scene.pool().crash(second));
        scene.timeline.after(12_000, () -> scene.pool().start(second));
        scene.timeline.after(
                13_000, () -> scene.pool().leader().orElseThrow().log.handOver(second));
        sendEvery(200);

        assertThat(worstBurst()).isLessThanOrEqualTo(MOST);
    }

    @Test
    void fromASuccessorThatWasPaused() {
        int second = (scene.coordinator() + 1) % 3;
        scene.timeline.after(7_000, () -> scene.pool().replica(second).life.pause(5_000));
        scene.timeline.after(
                12_100, () -> scene.pool().leader().orElseThrow().log.handOver(second));
        sendEvery(200);

        assertThat(worstBurst()).isLessThanOrEqualTo(MOST);
    }

    private void sendEvery(int millis) {
        scene.timeline.every(
                millis,
                () -> scene.pool()
                        .leader()
                        .ifPresent(leader -> scene.offer(leader.node, ++seq, seq % 2 == 0 ? 50_000 : -50_000)));
        scene.timeline.run(30_000);
    }

    private double worstBurst() {
        return IntStream.range(0, Scene.UNITS)
                .mapToDouble(this::worstBurst)
                .max()
                .orElseThrow();
    }

    private double worstBurst(int slot) {
        double level = 0;
        double worst = 0;
        long lastMicros = 0;
        for (Allocation revision : new PoolRecord(scene.pool().chronicle).allocations()) {
            if (revision.getSetpoints().getSlotsList().contains(slot)) {
                level = Math.max(0, level - 1.4 * (revision.getProposedUs() - lastMicros) / 1e6) + 1;
                lastMicros = revision.getProposedUs();
                worst = Math.max(worst, level);
            }
        }
        return worst;
    }
}
