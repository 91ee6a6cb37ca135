package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.verification.log.Stage.open;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.replication.VouchWord;
import tidewell.verification.world.Cluster.Packet;

@Tag("slow")
class DiskFaultsTest {
    private final Stage stage = new Stage(3);

    @Test
    void aLastWriteTornAtAnyByteIsDroppedWithoutAlarm() {
        var stage = Stage.withOwnSyncs(3);
        stage.commit(2);
        stage.time.run(100);
        var image = stage.cluster.volume(2).image();
        var log = newest(image, ".log");
        for (int size = 0; size < log.getValue().size(); size++) {
            image.put(log.getKey(), log.getValue().substring(0, size));
            stage.restart(2, () -> stage.cluster.volume(2).replaceWith(image));

            assertThat(stage.log(2).status().diskProblem()).isEmpty();
            stage.await(stage.cluster::settled, 1_000);
        }
        stage.assertWell();
    }

    @ParameterizedTest
    @ValueSource(strings = {".log", ".snapshot"})
    void anyFlippedByteIsReportedKeptAsideAndRepaired(String kind) {
        var stage = Stage.withOwnSyncs(3);
        stage.commit(Stage.SNAPSHOT_ENTRIES + 2);
        stage.time.run(100);
        var volume = stage.cluster.volume(2);
        var image = volume.image();
        var file = newest(image, kind);
        for (int offset = 0; offset < file.getValue().size(); offset++) {
            stage.cluster.cutPower(2);
            volume.replaceWith(image);
            volume.flipByte(file.getKey(), offset);
            stage.cluster.start(2);

            assertThat(stage.log(2).status().diskProblem().orElseThrow()).contains(file.getKey(), "is damaged");
            stage.await(stage.cluster::settled, 1_000);
            assertThat(stage.log(2).status().diskProblem()).isEmpty();
            assertThat(volume.image()).containsKey(file.getKey() + ".damaged");
        }
        stage.restart(2, () -> {});
        assertThat(stage.log(2).status().diskProblem()).isEmpty();
        stage.assertWell();
    }

    @Test
    void aMissingLogIsReportedEvenIfTheNextHoldsOnlyTheMarkOfARoster() {
        stage.cluster.want(List.of(0, 1, 3));
        stage.cluster.start(3);
        stage.await(stage.cluster::settled, 3_000);
        var volume = stage.cluster.volume(1);
        String first = newest(volume.image(), ".log").getKey();
        stage.restart(1, () -> {});
        stage.time.run(1_000);
        var image = volume.image();
        image.remove(first);

        stage.restart(1, () -> volume.replaceWith(image));

        assertThat(stage.log(1).status().diskProblem().orElseThrow()).contains("does not follow on");
        stage.assertWell();
    }

    @Test
    void aDamagedReplicaNeitherVotesNorAnswersUntilItHasCaughtUp() {
        stage.commit(5);
        stage.time.run(100);
        var votes = new ArrayList<Packet>();
        stage.cluster.filter(packet -> {
            if (packet.from() == 2
                    && (open(packet).getPreVoteGranted() || open(packet).getVoteGranted())) {
                votes.add(packet);
            }
            return packet.from() != 0 || open(packet).hasStanding();
        });
        var volume = stage.cluster.volume(2);
        stage.restart(2, () -> volume.flipByte(newest(volume.image(), ".log").getKey(), 40));
        var answers = new ArrayList<Boolean>();
        stage.log(2).whenCurrent(answers::add);
        stage.time.run(5_000);

        assertThat(votes).isEmpty();
        assertThat(answers).containsExactly(false);
        stage.cluster.filter(_ -> true);
        stage.assertWell();
    }

    @Test
    void withAMajorityDamagedNobodyLeadsUntilAPersonAcceptsTheLoss() {
        var stage = Stage.withOwnSyncs(3);
        stage.commit(5);
        stage.time.run(100);
        stage.cluster.wanted().forEach(stage.cluster::cutPower);
        for (int node : List.of(1, 2)) {
            var volume = stage.cluster.volume(node);
            var log = newest(volume.image(), ".log");
            volume.flipByte(log.getKey(), log.getValue().size() - 1);
        }
        stage.cluster.wanted().forEach(stage.cluster::start);
        stage.time.run(10_000);
        assertThat(stage.cluster.leader()).isEmpty();

        stage.restart(1, () -> {});
        stage.time.run(10_000);
        assertThat(stage.cluster.leader()).isEmpty();
        assertThat(stage.log(1).status().beyondRepair()).isTrue();
        assertThat(stage.log(1).vouch()).isFalse();

        assertThat(stage.log(1).vouch(new VouchWord(List.of(), true))).isTrue();
        stage.assertWell();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneSlowDiskDoesNotSlowACommit(int node) {
        stage.cluster.volume(node).slow(2_000);
        long startMillis = stage.time.nowMillis();

        stage.commit(20);

        assertThat(stage.time.nowMillis() - startMillis).isLessThan(20 * 5);
        assertThat(stage.cluster.chronicle.elections()).isOne();
    }

    @Test
    void theOnlyVotersSlowDiskCostsNoSecondElection() {
        for (long seed = 0; seed < 20; seed++) {
            var slow = new Stage(3, seed);
            long term = slow.log(0).term();
            slow.cluster.volume(1 + (int) seed % 2).slow(400);
            slow.cluster.crash(0);

            slow.await(() -> slow.cluster.leader().isPresent(), 10_000);

            assertThat(slow.cluster.leader().orElseThrow().log.term())
                    .as("seed %d", seed)
                    .isEqualTo(term + 1);
        }
    }

    /** A sync takes 200 to 600 ms here. An entry that waited for the one before it would take up to twice that. Those that follow a snapshot wait for its new file too, which takes the last sync's end and one job. */
    @Test
    void withOneDeadAndAnothersDiskSlowAnEntryTakesOneSync() {
        stage.cluster.crash(2);
        stage.time.run(2_000);
        stage.cluster.volume(1).slow(400);

        var proposedByFile = new TreeMap<String, Integer>();
        for (int proposed = 1; proposed <= 200; proposed++) {
            stage.cluster.replica(0).tenant.write();
            stage.time.run(130);
            proposedByFile.putIfAbsent(
                    newest(stage.cluster.volume(1).image(), ".log").getKey(), proposed);
            long applied = stage.log(0).status().appliedIndex();
            long snapshots = applied / Stage.SNAPSHOT_ENTRIES;
            assertThat(proposedByFile.size() > snapshots || applied % Stage.SNAPSHOT_ENTRIES <= 6)
                    .as("a new file follows the snapshot, at entry %d", applied)
                    .isTrue();
            boolean waitsForNewFile = snapshots > 0
                    && proposed < snapshots * Stage.SNAPSHOT_ENTRIES + 15
                    && (proposedByFile.size() <= snapshots
                            || proposed < proposedByFile.lastEntry().getValue() + 5);
            assertThat(stage.committed()).isGreaterThan(proposed - (waitsForNewFile ? 15 : 5));
        }
    }

    @Test
    void withEveryDiskSlowerThanTheTimeoutTheLeaderStaysAndCanStillBeReplaced() {
        stage.cluster.wanted().forEach(node -> stage.cluster.volume(node).slow(1_200));
        stage.commit(5);
        assertThat(stage.cluster.chronicle.elections()).isOne();

        stage.cluster.kill(0);

        stage.await(() -> stage.cluster.leader().isPresent(), 60_000);
        stage.commit(1);
    }

    @Test
    void aLeaderWithAFullDiskSaysSoHandsOverAndRecoversWhenThereIsSpace() {
        stage.cluster.volume(0).full(true);
        stage.writeFor(10_000);

        assertThat(stage.committed()).isGreaterThan(190);
        assertThat(stage.log(0).status().diskProblem().orElseThrow()).contains("No space left");
        assertThat(stage.log(0).leads()).isFalse();

        stage.cluster.volume(0).full(false);
        stage.assertWell();
        assertThat(stage.log(0).status().diskProblem()).isEmpty();
    }

    @Test
    void withAMajorityOfDisksFullNothingCommitsUntilThereIsSpace() {
        stage.cluster.volume(1).full(true);
        stage.cluster.volume(2).full(true);
        stage.writeFor(3_000);
        assertThat(stage.committed()).isZero();

        stage.cluster.volume(1).full(false);
        stage.cluster.volume(2).full(false);

        stage.assertWell();
    }

    @Test
    void snapshotsBoundTheFolder() {
        var stage = Stage.withOwnSyncs(3);
        stage.commit(10 * Stage.SNAPSHOT_ENTRIES + 5);
        stage.time.run(100);

        var image = stage.cluster.volume(1).image();
        assertThat(image).hasSize(2);
        assertThat(newest(image, ".log").getValue().size()).isLessThan(1_000);
    }

    @Test
    void largeEntriesAreBoundedByTheirBytesAndAFollowerStillCatchesUp() {
        var stage = Stage.withOwnSyncs(3);
        stage.cluster.kill(2);
        for (int i = 0; i < 3 * Stage.SNAPSHOT_ENTRIES; i++) {
            assertThat(stage.cluster.replica(0).tenant.write(Stage.SNAPSHOT_BYTES / 7))
                    .isTrue();
            stage.time.run(50);
            assertThat(stage.cluster.volume(1).image().values().stream()
                            .mapToInt(ByteString::size)
                            .sum())
                    .isLessThan(Stage.SNAPSHOT_BYTES);
        }
        stage.cluster.start(2);
        stage.assertWell();
    }

    @Test
    void uncommittedEntriesAreBoundedByTheirBytes() {
        stage.cluster.kill(1);
        stage.cluster.kill(2);
        Scribe leader = stage.cluster.replica(0).tenant;

        assertThat(leader.write(Stage.SNAPSHOT_BYTES)).isTrue();
        assertThat(leader.write()).isFalse();
    }

    @Test
    void aSoleVoterDoesNotLeadBeforeItsDiskHasItsTerm() {
        var alone = new Stage(1);
        alone.restart(0, () -> alone.cluster.volume(0).full(true));
        alone.time.run(3_000);
        assertThat(alone.log(0).leads()).isFalse();

        alone.cluster.volume(0).full(false);
        alone.assertWell();
    }

    static Map.Entry<String, ByteString> newest(Map<String, ByteString> image, String kind) {
        var files = new TreeMap<>(image);
        files.keySet().removeIf(file -> !file.endsWith(kind));
        return files.lastEntry();
    }
}
