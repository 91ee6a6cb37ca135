package tidewell.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.node.runtime.WritePace.Gait;
import tidewell.testkit.VirtualTime;

class WritePaceTest {
    private final VirtualTime time = new VirtualTime(0);

    @Test
    void noWriteWaitsOnANodeWithFewReplicas() {
        assertThat(new WritePace(time, () -> WritePace.MANY_REPLICAS).gait()).isEqualTo(Gait.UNCROWDED);
    }

    @Test
    void aCrowdedNodeHurriesForAMoment() {
        var pace = new WritePace(time, () -> WritePace.MANY_REPLICAS + 1);
        assertThat(pace.gait()).isEqualTo(Gait.ROUTINE);
        pace.hurry();
        time.pass(WritePace.HURRY_MILLIS - 1);
        assertThat(pace.gait()).isEqualTo(Gait.HURRIED);
        time.pass(1);
        assertThat(pace.gait()).isEqualTo(Gait.ROUTINE);
    }
}
