package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.replication.ReplicaStatus.Need;

/** All lose power, and the node with the best log starts on a full disk. */
class FullDiskAtAStartTest {
    private static final long HANG_MILLIS = 3_600_000;

    private final Stage stage = new Stage(3);

    @Test
    void theOthersGoOnByThemselves() {
        stage.commit(3);
        writeAlone(0);

        restartAllAndFill(0, () -> {});

        stage.await(() -> stage.cluster.leader().isPresent(), 5_000);
        stage.commit(1);
        mend(0);
    }

    @Test
    void whatOnlyTheFullDiskStillHasIsKept() {
        stage.commit(3);
        stage.time.run(100);
        var old = stage.cluster.volume(1).image();
        stage.cluster.filter(packet -> packet.to() != 2);
        stage.commit(3);

        restartAllAndFill(0, () -> stage.cluster.volume(1).replaceWith(old));

        stage.await(() -> stage.cluster.leader().isPresent(), 5_000);
        stage.commit(1);
        mend(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whereALoanDoesNotFitOrArriveItIsNamedAndATrueWordEndsTheWait(boolean hangsWithNoError) {
        stage.commit(3);
        writeAlone(0);
        stage.cluster.filter(packet ->
                packet.from() != 0 && packet.to() != 0 && !Stage.open(packet).hasAppendWithCommitIndex());
        stage.await(() -> stage.log(1).leader() == 1 || stage.log(2).leader() == 2, 5_000);
        int full = stage.log(1).leader() == 1 ? 1 : 2;
        stage.time.run(100);
        restartAllAndFill(full, () -> stage.cluster.volume(full).slow(hangsWithNoError ? HANG_MILLIS : 0));
        stage.cluster.filter(packet -> packet.to() == 0 || !Stage.open(packet).hasLoanWithCommitIndex());
        stage.time.run(hangsWithNoError ? 7_000 : 5_000);

        for (int node : List.of(0, 3 - full)) {
            assertThat(stage.log(node).status().waitingFor()).containsExactly(full);
            assertThat(stage.log(node).status().need()).isEqualTo(Need.WORD_FOR_DISK);
            assertThat(stage.log(node).vouch()).isTrue();
        }

        stage.await(() -> stage.cluster.leader().isPresent(), 5_000);
        stage.commit(1);
        if (hangsWithNoError) {
            stage.restart(full, () -> stage.cluster.volume(full).slow(0));
        }
        mend(full);
    }

    private void writeAlone(int leader) {
        stage.time.run(100);
        stage.cluster.filter(packet -> packet.from() != leader);
        assertThat(stage.cluster.replica(leader).tenant.write()).isTrue();
        stage.time.run(100);
    }

    private void restartAllAndFill(int full, Runnable whileDown) {
        stage.cluster.wanted().forEach(stage.cluster::cutPower);
        whileDown.run();
        stage.cluster.filter(_ -> true);
        stage.cluster.volume(full).full(true);
        stage.cluster.wanted().forEach(stage.cluster::start);
    }

    private void mend(int full) {
        stage.cluster.volume(full).full(false);
        stage.assertWell();
    }
}
