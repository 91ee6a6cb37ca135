package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.replication.ReplicaStatus.Need;
import tidewell.replication.VouchWord;

/** All lose power, a byte flips in node 1's log, and node 0 stays down. */
class KnownDamageTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void noPlainWordLosesWhatOnlyTheAbsentNodeStillHas(int furtherStarts) {
        var stage = Stage.withOwnSyncs(3);
        stage.cluster.filter(packet -> packet.to() != 2);
        stage.commit(5);
        damage(stage);
        stage.cluster.filter(_ -> true);
        stage.time.run(3_000);
        for (int start = 0; start < furtherStarts; start++) {
            stage.restart(1, () -> {});
            stage.time.run(3_000);
        }

        assertThat(stage.log(1).status().diskProblem().orElse("")).contains("damaged");
        assertThat(stage.log(1).status().need()).isEqualTo(Need.WORD_FOR_DAMAGE);
        assertThat(stage.log(1).vouch()).isFalse();
        assertThat(stage.log(2).vouch()).isTrue();
        stage.time.run(10_000);
        assertThat(stage.cluster.leader()).isEmpty();

        stage.cluster.start(0);
        stage.assertWell();
        stage.restart(1, () -> {});
        assertThat(stage.log(1).status().diskProblem()).isEmpty();
    }

    @Test
    void noPowerCutDuringTheRepairMakesItForget() {
        for (int millis = 0; millis < 400; millis += 4) {
            var stage = Stage.withOwnSyncs(3);
            stage.commit(5);
            damage(stage);
            stage.cluster.volume(1).slow(20);
            stage.time.run(millis);
            stage.cluster.cutPower(1);
            stage.cluster.start(1);

            assertThat(stage.log(1).status().diskProblem())
                    .as("after %d ms", millis)
                    .isPresent();
        }
    }

    @Test
    void aWordThatAcceptsTheDamageGoesOnWithWhatTheOtherHas() {
        var stage = Stage.withOwnSyncs(3);
        stage.commit(5);
        damage(stage);
        stage.time.run(3_000);

        assertThat(stage.log(1).vouch(new VouchWord(List.of(), true))).isTrue();
        assertThat(stage.log(2).vouch()).isTrue();

        stage.await(() -> stage.log(1).caughtUp(), 10_000);
        stage.cluster.start(0);
        stage.assertWell();
    }

    @Test
    void aNodeThatComesBackWithWhatThatWordGaveUpIsKeptOutAndKeepsIt() {
        var stage = Stage.withOwnSyncs(3);
        stage.cluster.filter(packet -> packet.to() != 2);
        stage.commit(5);
        long lastIndex = stage.log(0).status().lastIndex();
        damage(stage);
        stage.cluster.filter(_ -> true);
        stage.time.run(3_000);
        assertThat(stage.log(1).vouch(new VouchWord(List.of(), true))).isTrue();
        assertThat(stage.log(2).vouch()).isTrue();
        stage.await(() -> stage.log(1).caughtUp(), 10_000);

        stage.cluster.start(0);
        stage.time.run(10_000);

        assertThat(stage.log(0).status().conflict().orElse("")).contains("went on without node 0");
        assertThat(stage.log(0).status().lastIndex()).isEqualTo(lastIndex);
        assertThat(stage.cluster.leader()).isPresent();
        stage.wipe(0);
        stage.await(() -> stage.log(0).caughtUp(), 10_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5, 20, 100, 1_000})
    void twoSuchWordsMakeNoForkHoweverNearTheyCome(int gapMillis) {
        var stage = Stage.withOwnSyncs(3);
        stage.commit(5);
        damage(stage);
        stage.time.run(500);
        stage.restart(2, () -> flipLastByte(stage, 2));
        stage.time.run(3_000);

        for (int node : List.of(1, 2)) {
            assertThat(stage.log(node).vouch(new VouchWord(List.of(), true))).isTrue();
            stage.time.run(gapMillis);
        }

        stage.await(() -> stage.log(1).caughtUp() && stage.log(2).caughtUp(), 10_000);
        assertThat(stage.log(1).status().conflict()).isEmpty();
    }

    @Test
    void aDamagedMajorityWaitsAlsoIfItHasTheLongestLog() {
        var stage = Stage.withOwnSyncs(3);
        stage.cluster.filter(packet -> packet.to() != 2);
        stage.commit(5);
        damage(stage);
        flipLastByte(stage, 0);
        stage.cluster.start(0);
        stage.cluster.filter(_ -> true);
        stage.time.run(10_000);

        assertThat(stage.cluster.leader()).isEmpty();
        for (int node : List.of(0, 1)) {
            assertThat(stage.log(node).status().beyondRepair()).isTrue();
        }
        assertThat(stage.log(1).vouch(new VouchWord(List.of(), true))).isTrue();
        stage.await(
                () -> stage.cluster.wanted().stream()
                        .allMatch(node -> stage.log(node).caughtUp()),
                10_000);
    }

    private static void flipLastByte(Stage stage, int node) {
        var volume = stage.cluster.volume(node);
        var file = DiskFaultsTest.newest(volume.image(), ".log");
        volume.flipByte(file.getKey(), file.getValue().size() - 1);
    }

    private static void damage(Stage stage) {
        stage.time.run(100);
        stage.cluster.wanted().forEach(stage.cluster::cutPower);
        flipLastByte(stage, 1);
        stage.cluster.start(1);
        stage.cluster.start(2);
    }
}
