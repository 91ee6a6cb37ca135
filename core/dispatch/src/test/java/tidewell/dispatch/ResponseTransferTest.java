package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ResponseTransferTest {
    @Test
    void aReplicaIsTaughtByTheCoordinatorAfterItsStartAndThenInRounds() {
        var bench = new Bench();
        bench.node(0).planner.known = new float[] {3, 5};
        var pupil = bench.restart(1);
        pupil.cutOff = true;
        bench.run(1_000);
        assertThat(pupil.planner.known).containsExactly(0, 0);

        pupil.cutOff = false;
        bench.run(1_000);
        assertThat(pupil.planner.known).containsExactly(3, 5);

        bench.node(0).planner.known = new float[] {7, 9};
        bench.run(2_000);
        assertThat(pupil.planner.known).containsExactly(3, 5);
        bench.run(ResponseTransfer.REST_MILLIS);
        assertThat(pupil.planner.known).containsExactly(7, 9);
    }
}
