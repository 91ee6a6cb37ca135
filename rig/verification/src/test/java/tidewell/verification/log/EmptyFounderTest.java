package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.replication.VouchWord;

/** Five entries are on nodes 0 and 1 alone. All lose power, node 1 comes back empty, and node 0 stays down. */
@Tag("slow")
class EmptyFounderTest {
    private final Stage stage = new Stage(3);

    EmptyFounderTest() {
        stage.cluster.filter(packet -> packet.to() != 2);
        stage.commit(5);
        List.of(0, 1, 2).forEach(stage.cluster::cutPower);
        stage.cluster.filter(_ -> true);
        stage.cluster.start(1);
        stage.wipe(1);
        stage.cluster.start(2);
        stage.time.run(3_000);
    }

    @Test
    void noPlainWordLosesWhatOnlyTheAbsentNodeStillHas() {
        assertThat(stage.log(1).vouch()).isFalse();
        assertThat(stage.log(2).vouch()).isTrue();
        stage.time.run(10_000);
        assertThat(stage.cluster.leader()).isEmpty();

        stage.cluster.start(0);
        stage.assertWell();
    }

    @Test
    void aWordThatAcceptsTheLossGoesOnAndKeepsTheLongerLogOut() {
        assertThat(stage.log(1).vouch(new VouchWord(List.of(), true))).isTrue();
        assertThat(stage.log(2).vouch()).isTrue();
        stage.await(() -> stage.log(1).caughtUp(), 10_000);

        stage.cluster.start(0);
        stage.time.run(5_000);
        assertThat(stage.log(0).status().conflict()).isPresent();
    }

    @Test
    void onceItHasCaughtUpItTakesAPlainWordAgain() {
        stage.cluster.start(0);
        stage.assertWell();
        List.of(0, 1, 2).forEach(stage.cluster::cutPower);
        stage.cluster.start(1);
        stage.cluster.start(2);
        stage.time.run(3_000);

        assertThat(stage.log(1).vouch()).isTrue();
    }
}
