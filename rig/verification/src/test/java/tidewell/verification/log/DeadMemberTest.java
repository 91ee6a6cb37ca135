package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dead member leaves the roster until it is back, so that the others can restart without it. */
class DeadMemberTest {
    enum Disk {
        KEPT,
        OLD,
        EMPTY,
        DAMAGED
    }

    @ParameterizedTest
    @CsvSource({
        "0, 1, KEPT",
        "0, 2, OLD",
        "0, 1, EMPTY",
        "2, 0, KEPT",
        "2, 0, OLD",
        "2, 0, EMPTY",
        "2, 1, EMPTY",
        "2, 0, DAMAGED"
    })
    void withOneDeadASecondRestartsAndNeedsNobody(int dead, int second, Disk disk) {
        var stage = disk == Disk.DAMAGED ? Stage.withOwnSyncs(3) : new Stage(3);
        var backup = stage.cluster.volume(second).image();
        stage.commit(3);
        stage.cluster.crash(dead);
        stage.writeFor(1_500);
        assertThat(stage.log(second).members()).hasSize(2).doesNotContain(dead);

        stage.restart(second, () -> {
            var volume = stage.cluster.volume(second);
            switch (disk) {
                case KEPT -> {}
                case OLD -> volume.replaceWith(backup);
                case EMPTY -> volume.replaceWith(Map.of());
                case DAMAGED -> volume.flipByte("0000000001.log", 150);
            }
        });
        stage.await(stage.log(second)::caughtUp, 3_000);
        stage.commit(3);

        stage.cluster.start(dead);
        stage.await(stage.cluster::settled, 1_000);
        stage.assertWell();
    }

    @Test
    void bothSurvivorsCanLosePowerTogether() {
        var stage = new Stage(3);
        stage.cluster.crash(2);
        stage.writeFor(1_000);

        stage.cluster.cutPower(0);
        stage.restart(1, () -> stage.cluster.start(0));

        stage.commit(1);
    }

    @Test
    void aReplicaThatWaitsForASilentMemberGoesOnOnceThatHasLeft() {
        var stage = new Stage(5);
        stage.cluster.kill(4);
        stage.restart(3, () -> {});
        stage.time.run(29_000);
        assertThat(stage.log(3).status().waitingFor()).containsExactly(4);

        stage.await(stage.log(3)::caughtUp, 2_000);
    }

    @Test
    void aMemberThatIsOnlySilentStaysForHalfAMinute() {
        var stage = new Stage(3);
        var cut = stage.cluster.cut(Set.of(2), false);

        stage.time.run(29_000);
        assertThat(stage.log(0).voters()).contains(2);
        stage.time.run(2_000);
        assertThat(stage.log(0).members()).containsExactly(0, 1);

        stage.cluster.mend(cut);
        stage.await(stage.cluster::settled, 1_000);
        assertThat(stage.cluster.chronicle.elections()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void aCommitNeverTakesFewerDisksThanWithAllThere(int replicas) {
        var stage = new Stage(replicas);
        for (int node = replicas - 1; node > 0; node--) {
            stage.cluster.crash(node);
            stage.writeFor(2_000);

            assertThat(stage.log(0).voters().size() / 2).isEqualTo(replicas / 2);
        }
        assertThat(stage.time.findings()).isEmpty();
    }

    @Test
    void aReplicaThatReturnsHasNotCaughtUpUntilItVotes() {
        var stage = new Stage(3);
        stage.cluster.crash(2);
        stage.writeFor(1_000);
        stage.cluster.start(2);

        stage.await(stage.log(2)::caughtUp, 1_000);
        stage.cluster.crash(0);

        stage.commit(1);
    }

    @ParameterizedTest
    @CsvSource({"3, 0, false", "3, 1, false", "3, 0, true", "5, 0, false", "5, 1, true"})
    void ifAVoterIsLostForGoodBeforeTheRemovedOneIsBackAPersonsWordIsEnough(int replicas, int lost, boolean restarted) {
        var stage = new Stage(replicas);
        int survivor = 1 - lost;
        stage.cluster.crash(2);
        stage.writeFor(1_000);
        stage.commit(2 * Stage.SNAPSHOT_ENTRIES);
        stage.cluster.kill(lost);
        stage.cluster.kill(4);
        stage.wipe(2);
        if (restarted) {
            stage.restart(survivor, () -> {});
        }
        stage.time.run(5_000);
        assertThat(stage.cluster.leader()).isEmpty();
        assertThat(stage.log(survivor).status().waitingFor()).contains(lost);

        List<Integer> gone = replicas == 3 ? List.of(lost) : List.of(lost, 4);
        stage.log(survivor).vouch(gone);

        stage.commit(3);
        assertThat(stage.log(survivor).voters()).contains(2);
        gone.forEach(stage::wipe);
        stage.assertWell();
    }

    /** No rule can end that wait sooner: see journal/bugs/L13f-two-full-disks.md. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void aSecondsSilenceStopsTheGroupOnlyWithinASecondOfTheFirstsReturnAndOnlyWhileItLasts(int backMillis) {
        var stage = new Stage(3);
        stage.commit(3);
        stage.restart(2, () -> stage.await(() -> stage.log(0).status().voters().size() == 2, 40_000));
        stage.time.run(backMillis);
        int before = stage.committed();

        stage.cluster.filter(packet -> packet.from() != 1 && packet.to() != 1);
        stage.writeFor(10_000);

        assertThat(stage.committed() > before).isEqualTo(backMillis > 0);
        stage.cluster.filter(_ -> true);
        stage.await(() -> stage.cluster.leader().isPresent(), 3_000);
        stage.assertWell();
    }

    @Test
    void aWordGivenInGoodTimesOrToALoneReplicaChangesNothing() {
        var stage = new Stage(3);
        stage.log(1).vouch(List.of(0));
        stage.cluster.crash(2);
        stage.writeFor(11_000);
        stage.cluster.kill(0);
        stage.time.run(100);
        int committed = stage.committed();
        stage.log(1).vouch(List.of(0));
        stage.writeFor(11_000);
        stage.cluster.start(2);
        stage.writeFor(5_000);

        assertThat(stage.committed()).isEqualTo(committed);
    }

    @Test
    void aLearnerThatDiesLeavesAgain() {
        var stage = new Stage(3);
        stage.cluster.crash(2);
        stage.writeFor(1_000);
        stage.cluster.volume(2).full(true);
        stage.cluster.start(2);
        stage.await(() -> stage.log(1).members().contains(2), 1_000);

        stage.cluster.crash(2);
        stage.writeFor(1_000);
        stage.restart(1, () -> {});

        stage.commit(1);
    }

    /** In a quiet log the full disk, the leader's or a follower's, still has every entry, and could never commit the removal. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aDeadMemberKeepsItsVoteBesideAFullDisk(int full) {
        var stage = new Stage(3);
        stage.cluster.volume(full).full(true);
        stage.time.run(10_000);
        stage.cluster.crash(1);
        stage.time.run(4_000);
        stage.cluster.start(1);

        stage.time.run(12_000);
        stage.commit(3);
        stage.cluster.volume(full).full(false);
        stage.assertWell();
    }
}
