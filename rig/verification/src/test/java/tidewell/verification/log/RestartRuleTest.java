package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.ReplicatedLog;
import tidewell.replication.ReplicaStatus.Phase;
import tidewell.verification.world.Run;

class RestartRuleTest {
    static List<Run> stories() {
        return List.of(
                RestartStories.onlyHolderIsSilent(),
                RestartStories.oldAnswerTurnsUp(),
                RestartStories.laggardStands(),
                RestartStories.forgetfulStands(),
                RestartStories.deposedLeaderReturns(),
                RestartStories.secondCandidateAsks(),
                RestartStories.learnerIsPromoted());
    }

    @ParameterizedTest(name = "story {index}")
    @MethodSource("stories")
    void anOldDiskLosesNothing(Run story) {
        assertThat(story.findings()).isEmpty();
    }

    @Test
    void aReplicaSaysWhomItWaitsForAndAPersonCanVouchForIt() {
        var stage = new Stage(3);
        stage.commit(3);
        stage.cluster.kill(1);
        stage.restart(2, () -> {});
        stage.writeFor(5_000);

        assertThat(stage.committed()).isEqualTo(3);
        assertThat(stage.log(2).status().phase()).isEqualTo(Phase.ASKING);
        assertThat(stage.log(2).status().waitingFor()).containsExactly(1);

        stage.log(2).vouch();
        stage.commit(1);
        stage.cluster.start(1);
        stage.assertWell();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 3 * Stage.SNAPSHOT_ENTRIES})
    void anEmptyOrOldFollowerCatchesUpInTheSameTermWithNoNewWrites(int entries) {
        var stage = new Stage(3);
        stage.commit(2);
        var backup = stage.cluster.volume(1).image();
        stage.commit(entries);

        stage.wipe(2);
        stage.await(stage.cluster::settled, 1_000);
        stage.restart(1, () -> stage.cluster.volume(1).replaceWith(backup));
        stage.await(stage.cluster::settled, 1_000);

        assertThat(stage.cluster.chronicle.elections()).isOne();
        stage.assertWell();
    }

    @Test
    void everyDiskIsReplacedInTurnAndThenAllLosePower() {
        var stage = new Stage(3);
        for (int node : stage.cluster.wanted()) {
            stage.commit(40);
            stage.wipe(node);
            stage.await(() -> stage.log(node).caughtUp(), 3_000);
        }
        stage.cluster.wanted().forEach(stage.cluster::cutPower);
        stage.cluster.wanted().forEach(stage.cluster::start);

        stage.assertWell();
        assertThat(stage.cluster.replica(0).position()).isEqualTo(121);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aDiskFromBeforeAllWereLostIsKeptOutUntilItIsEmptied(int losses) {
        var stage = new Stage(3);
        for (int loss = 1; loss < losses; loss++) {
            loseAll(stage);
        }
        stage.commit(5);
        var before = stage.cluster.volume(2).image();
        loseAll(stage);
        stage.restart(2, () -> stage.cluster.volume(2).replaceWith(before));
        stage.time.run(5_000);

        assertThat(stage.log(2).leader()).isEqualTo(ReplicatedLog.NOBODY);
        assertThat(stage.log(0).leader()).isIn(0, 1);
        assertThat(stage.cluster.running())
                .allSatisfy(
                        replica -> assertThat(replica.log.status().conflict().orElseThrow())
                                .contains("founded twice", "to empty is node 2"));

        stage.wipe(2);
        stage.await(() -> stage.log(2).caughtUp(), 3_000);
        assertThat(stage.cluster.running())
                .allMatch(replica -> replica.log.status().conflict().isEmpty());
    }

    @Test
    void mostDisksThatWereOnlyMislaidGoOnWithTheirLog() {
        var stage = new Stage(3);
        stage.commit(5);
        stage.await(stage.cluster::settled, 3_000);
        var before =
                List.of(stage.cluster.volume(0).image(), stage.cluster.volume(1).image());
        loseAll(stage);
        // A replica whose new log is still empty would follow the old one.
        stage.writeFor(500);
        assertThat(stage.log(2).status().lastIndex()).isPositive();
        List.of(0, 1).forEach(stage.cluster::cutPower);
        List.of(0, 1).forEach(node -> stage.cluster.volume(node).replaceWith(before.get(node)));
        List.of(0, 1).forEach(stage.cluster::start);

        stage.await(() -> stage.log(0).caughtUp() && stage.log(1).caughtUp(), 5_000);
        assertThat(stage.cluster.replica(0).position()).isEqualTo(5);
        assertThat(stage.log(0).status().conflict().orElseThrow())
                .contains("Empty no node", "if most replicas are on old disks");
    }

    private static void loseAll(Stage stage) {
        stage.cluster.wanted().forEach(stage.cluster::cutPower);
        stage.cluster.wanted().forEach(node -> stage.cluster.volume(node).replaceWith(Map.of()));
        stage.cluster.era++;
        stage.cluster.wanted().forEach(stage.cluster::start);
        stage.await(() -> stage.cluster.running().stream().allMatch(replica -> replica.log.caughtUp()), 5_000);
    }

    private static Stage grownFromOne() {
        var stage = new Stage(1);
        stage.commit(3);
        stage.cluster.want(List.of(0, 1, 2));
        List.of(1, 2).forEach(stage.cluster::start);
        stage.await(stage.cluster::settled, 3_000);
        return stage;
    }

    /** As the catalog's founder does, it knows of nobody but itself. */
    private static void wipeFounder(Stage stage) {
        stage.wipe(0);
        stage.log(0).reconcileMembers(List.of());
    }

    @Test
    void aWipedSoleFounderOfAGroupThatHasGrownDoesNotFoundItAgain() {
        var stage = grownFromOne();
        wipeFounder(stage);
        stage.writeFor(3_000);
        stage.assertWell();
    }

    @Test
    void aWipedSoleFounderThatHeardNobodyIsKeptOutUntilItIsEmptiedAgain() {
        var stage = grownFromOne();
        var cut = stage.cluster.cut(Set.of(0), false);
        stage.time.run(1);
        wipeFounder(stage);
        stage.await(stage.log(0)::leads, 3_000);
        stage.restart(0, () -> {});
        stage.log(0).reconcileMembers(List.of());
        stage.time.run(500);
        stage.cluster.mend(cut);
        stage.time.run(3_000);

        assertThat(stage.log(0).status().conflict().orElseThrow()).contains("founded twice", "Node 0 lost its disk");
        assertThat(stage.log(0).members()).containsExactly(0);
        assertThat(stage.log(1).leader()).isPositive();

        wipeFounder(stage);
        stage.await(stage.cluster::settled, 3_000);
        assertThat(stage.cluster.replica(0).position()).isEqualTo(3);
        assertThat(stage.cluster.running())
                .allMatch(replica -> replica.log.status().conflict().isEmpty());
    }

    @Test
    void foundersWhoLeftAndComeBackEmptyDoNotFoundTheGroupAgain() {
        var stage = new Stage(3);
        List<Integer> founders = stage.cluster.wanted();
        stage.commit(3);
        stage.cluster.want(List.of(3, 4, 5));
        stage.cluster.wanted().forEach(stage.cluster::start);
        stage.await(stage.cluster::settled, 5_000);
        founders.forEach(stage.cluster::cutPower);
        founders.forEach(node -> stage.cluster.volume(node).replaceWith(Map.of()));

        stage.cluster.want(founders);
        founders.forEach(stage.cluster::start);
        stage.writeFor(5_000);

        stage.assertWell();
    }
}
