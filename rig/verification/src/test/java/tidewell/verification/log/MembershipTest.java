package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidewell.replication.model.Lineup;

class MembershipTest {
    private final Stage stage = new Stage(3);

    @Test
    void aDeadMemberIsReplacedAndLaterRestartsDoNotWaitForIt() {
        stage.commit(2 * Stage.SNAPSHOT_ENTRIES);
        stage.cluster.kill(2);

        move(List.of(0, 1, 3));
        stage.cluster.wanted().forEach(stage.cluster::cutPower);
        stage.cluster.wanted().forEach(stage.cluster::start);
        stage.assertWell();
        stage.wipe(3);

        stage.assertWell();
    }

    @Test
    void aLeaderThatMustLeaveHandsOverFirst() {
        move(List.of(1, 2, 3));

        assertThat(stage.log(0).leads()).isFalse();
        assertThat(stage.cluster.chronicle.elections()).isEqualTo(2);
    }

    @Test
    void aGroupGrowsMovesWhollyAndTakesBackNodesThatLeft() {
        move(List.of(0, 1, 2, 3, 4));
        move(List.of(5, 6, 7));
        stage.commit(2 * Stage.SNAPSHOT_ENTRIES);
        move(List.of(0, 1, 5));
    }

    @Test
    void aNewcomerThatDoesNotRunIsNotAddedAndNobodyLeavesForIt() {
        stage.cluster.want(List.of(0, 1, 3));
        stage.writeFor(3_000);

        assertThat(stage.log(0).members()).containsExactly(0, 1, 2);
    }

    @Test
    void aNewcomerGetsNoVoteUntilItHasTheLog() {
        stage.commit(20);
        stage.cluster.volume(3).full(true);
        stage.cluster.want(List.of(0, 1, 3));
        stage.cluster.start(3);
        stage.writeFor(3_000);

        assertThat(stage.log(0).members()).containsExactly(0, 1, 2, 3);
        assertThat(stage.log(0).voters()).containsExactly(0, 1, 2);
    }

    /** Node 0 leads, and only node 1 is on its side. */
    @Test
    void halfOfFourVotersCommitsNothingAndConfirmsNoRead() {
        move(List.of(0, 1, 2, 3));
        int before = stage.committed();
        var cut = stage.cluster.cut(Set.of(0, 1), false);
        var reads = new ArrayList<Boolean>();

        stage.log(0).whenCurrent(reads::add);
        stage.writeFor(3_000);

        assertThat(stage.committed()).isEqualTo(before);
        assertThat(reads).containsExactly(false);
        assertThat(stage.cluster.leader()).isEmpty();
        stage.cluster.mend(cut);
        stage.assertWell();
    }

    /** It would take the pool back to a commit on two disks, while the catalog lists five. */
    @Test
    void aLeaderThatHasMissedAGrowthDropsNobody() {
        List<Integer> five = List.of(0, 1, 2, 3, 4);
        move(five);
        five.forEach(node -> stage.log(node).reconcileMembers(new Lineup(five, List.of(), List.of(), 2)));
        stage.writeFor(500);

        stage.restart(1, () -> {});
        stage.log(1).reconcileMembers(new Lineup(List.of(0, 1, 2), List.of(), List.of(), 1));
        stage.await(stage.log(1)::caughtUp, 3_000);
        stage.log(0).handOver(1);
        stage.await(stage.log(1)::leads, 3_000);
        stage.writeFor(3_000);

        assertThat(stage.log(1).voters()).hasSameElementsAs(five);
    }

    private void move(List<Integer> voters) {
        stage.cluster.want(voters);
        voters.forEach(stage.cluster::start);
        stage.writeFor(3_000);
        stage.assertWell();
    }
}
