package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import tidewell.replication.ReplicaStatus.Need;
import tidewell.replication.format.DiskRecord;
import tidewell.verification.world.Cluster;

/** A word for a disk speaks for no other node. Giving a voter up takes a word that names it. */
class GivingUpTest {
    private final Stage stage = new Stage(3);

    @Test
    void aTrueWordForADiskLosesNothing() {
        leaveNodeOneBehindAndLoseTheOthers();

        stage.log(1).vouch();
        stage.writeFor(3_000);
        stage.log(1).vouch();
        stage.writeFor(3_000);
        stage.cluster.start(0);
        stage.writeFor(10_000);

        stage.assertWell();
    }

    /** The word is wrong here, and entries are lost. But the two histories never mix. */
    @Test
    void aNodeThatWasGivenUpIsKeptOutUntilItIsEmptied() {
        leaveNodeOneBehindAndLoseTheOthers();
        assertThat(stage.log(1).vouch(List.of(0))).isTrue();
        stage.await(stage.log(1)::leads, 3_000);
        long lastIndex = stage.log(1).status().lastIndex();
        long term = stage.log(1).term();

        stage.cluster.start(0);
        stage.time.run(5_000);

        assertThat(stage.log(0).status().conflict().orElseThrow()).contains("without node 0", "gave up");
        assertThat(stage.log(1).status().conflict().orElseThrow()).contains("without node 0");
        assertThat(stage.log(0).caughtUp()).isFalse();
        assertThat(stage.log(0).vouch()).isFalse();
        assertThat(stage.log(0).status().lastIndex()).isGreaterThan(lastIndex);
        assertThat(stage.log(1).leads()).isTrue();
        assertThat(stage.log(1).term()).isEqualTo(term);

        stage.restart(2, () -> {});
        stage.await(stage.log(2)::caughtUp, 3_000);
        stage.wipe(0);
        stage.await(stage.log(0)::caughtUp, 3_000);
        assertThat(stage.cluster.running())
                .allMatch(replica -> replica.log.status().conflict().isEmpty());
    }

    @Test
    void theDeadlockIsNamedAndEndedLongAfterTheWordForTheDisk() {
        removeNodeTwo();
        stage.cluster.cutPower(0);
        stage.restart(1, () -> {});
        stage.time.run(2_000);
        assertThat(stage.log(1).vouch()).isTrue();
        stage.time.run(12_000);
        stage.cluster.start(2);
        stage.time.run(2_000);

        assertThat(stage.log(1).status().need()).isEqualTo(Need.WORD_FOR_LOST_VOTERS);
        assertThat(stage.log(1).status().waitingFor()).containsExactly(0);
        assertThat(stage.log(1).vouch()).isFalse();
        assertThat(stage.log(1).vouch(List.of(2))).isFalse();
        assertThat(stage.log(1).vouch(List.of(0))).isTrue();

        stage.commit(3);
        assertThat(stage.time.findings()).isEmpty();
    }

    @Test
    void aReturnedReplicaThatHasItsWordAsksForNoOther() {
        removeNodeTwo();
        stage.cluster.cutPower(0);
        stage.restart(1, () -> {});
        stage.cluster.start(2);
        stage.time.run(3_000);
        assertThat(stage.log(2).vouch()).isTrue();
        assertThat(stage.log(1).vouch()).isTrue();
        stage.time.run(3_000);

        assertThat(stage.log(2).status().need()).isEqualTo(Need.NOTHING);
        assertThat(stage.log(2).vouch()).isFalse();
        assertThat(stage.log(1).status().need()).isEqualTo(Need.WORD_FOR_LOST_VOTERS);
    }

    @Test
    void whatOnlyTheSurvivorHoldsIsNotCommittedBeforeTheReturnedReplicaHasIt() {
        removeNodeTwo();
        stage.cluster.kill(1);
        assertThat(stage.cluster.replica(0).tenant.write()).isTrue();
        int committed = stage.committed();
        stage.cluster.volume(2).slow(2_000);
        stage.cluster.start(2);
        stage.time.run(3_000);

        assertThat(stage.log(0).vouch(List.of(1))).isTrue();

        stage.await(() -> stage.committed() > committed, 30_000);
        assertThat(stage.time.findings()).isEmpty();
    }

    /** Node 1 cannot record that node 2 votes again, so it would trust its roster of two if node 0 lost its disk. */
    @Test
    void aVoterThatRunsAndCannotWriteIsNamedAndCanBeGivenUp() {
        fillTheDiskOfNodeOneWhileNodeTwoHasNoVote();

        assertThat(stage.cluster.leader()).isEmpty();
        assertThat(stage.log(0).status().waitingFor()).containsExactly(1);
        assertThat(stage.log(0).vouch(List.of(1))).isTrue();

        stage.commit(3);
        assertThat(stage.time.findings()).isEmpty();
    }

    @Test
    void aVoterThatWasOnlyCutOffTakesNoPartOnceItHearsThatItWasGivenUp() {
        removeNodeTwo();
        var cut = stage.cluster.cut(Set.of(0), false);
        stage.cluster.start(2);
        stage.writeFor(3_000);
        assertThat(stage.log(1).vouch(List.of(0))).isTrue();
        stage.commit(3);

        stage.cluster.mend(cut);
        stage.writeFor(5_000);

        assertThat(stage.log(0).status().conflict().orElseThrow()).contains("gave up");
        stage.wipe(0);
        stage.assertWell();
    }

    /** Node 2 is heard and hears nobody. Of those that are left, only it has the last entries. */
    @Test
    void nobodyIsGivenUpWhileAVoterThatRunsHasNotSaidWhatItHolds() {
        var five = new Stage(5);
        five.cluster.crash(4);
        five.writeFor(1_000);
        five.cluster.kill(1);
        five.commit(3);
        List.of(0, 2, 3).forEach(five.cluster::kill);
        five.time.run(100);
        five.cluster.filter(packet -> packet.to() != 2);
        List.of(1, 2, 4).forEach(five.cluster::start);
        five.time.run(1_000);
        five.log(1).vouch();
        five.time.run(2_000);

        assertThat(five.log(1).vouch(List.of(0, 3))).isFalse();

        five.cluster.filter(_ -> true);
        five.time.run(2_000);
        five.log(2).vouch();
        five.time.run(2_000);
        assertThat(five.log(2).vouch(List.of(0, 3))).isTrue();
        five.commit(3);
        assertThat(five.time.findings()).isEmpty();
    }

    /** Node 2 may since have regained its vote, and committed entries that node 1 lacks. */
    @Test
    void anAnswerThatWasLongOnItsWayDoesNotShowThatAReplicaIsBack() {
        removeNodeTwo();
        var delayed = new ArrayList<Cluster.Packet>();
        stage.cluster.cut(Set.of(0), false);
        stage.cluster.filter(packet -> {
            if (packet.from() == 2 && packet.to() == 1 && Stage.open(packet).hasStanding()) {
                delayed.add(packet);
            }
            return true;
        });
        stage.cluster.start(2);
        stage.time.run(2_000);
        Cluster.Packet answer = delayed.getLast();
        stage.cluster.kill(2);
        stage.time.run(3_000);

        stage.cluster.deliver(answer);
        stage.time.run(10);

        assertThat(stage.log(1).status().need()).isEqualTo(Need.NOTHING);
        assertThat(stage.log(1).vouch(List.of(0))).isFalse();
    }

    /** Node 1 runs and cannot write, so its disk would still make node 0 and itself a majority, whatever the others went on to do. */
    @Test
    void twoSoundDisksWaitForAFullOneIfOneOfThemHadLostItsVote() {
        fillTheDiskOfNodeOneWhileNodeTwoHasNoVote();
        stage.writeFor(60_000);
        assertThat(stage.cluster.leader()).isEmpty();

        stage.cluster.volume(1).full(false);

        stage.commit(3);
        assertThat(stage.time.findings()).isEmpty();
    }

    /** Releases before 0.5.0 read format 1 only. They would hand the new mark to the voter that was given up. */
    @Test
    void messagesAndFilesHaveAFormatThatEarlierReleasesRefuseBeforeAndAfterAVoterIsGivenUp() {
        var formats = new TreeSet<Integer>();
        stage.cluster.filter(packet -> {
            formats.add(Stage.open(packet).getVersion());
            return true;
        });
        removeNodeTwo();
        stage.cluster.kill(0);
        stage.cluster.start(2);
        stage.writeFor(3_000);
        assertThat(formats).containsExactly(5);
        assertThat(formatsOnDisk(1)).containsOnly(5);

        assertThat(stage.log(1).vouch(List.of(0))).isTrue();
        stage.commit(3);
        formats.clear();
        stage.commit(1);

        assertThat(formats).containsExactly(5);
        assertThat(formatsOnDisk(1)).containsOnly(5);
        assertThat(formatsOnDisk(2)).containsOnly(5);
        stage.commit(2 * Stage.SNAPSHOT_ENTRIES);
        stage.restart(1, () -> {});
        stage.wipe(0);
        stage.assertWell();
        assertThat(formatsOnDisk(1)).containsOnly(5);
    }

    private List<Integer> formatsOnDisk(int node) {
        return stage.cluster.volume(node).image().entrySet().stream()
                .filter(file -> !file.getKey().endsWith(".inventory"))
                .map(file -> file.getKey().endsWith(".shared")
                        ? file.getValue().asReadOnlyByteBuffer().getInt()
                        : format(file.getValue()))
                .toList();
    }

    /** The header is the first record, after its length and two checksums. */
    private static int format(ByteString file) {
        int length = file.asReadOnlyByteBuffer().getInt();
        try {
            return DiskRecord.parseFrom(file.substring(3 * Integer.BYTES, 3 * Integer.BYTES + length))
                    .getHeader()
                    .getVersion();
        } catch (InvalidProtocolBufferException unreadable) {
            throw new AssertionError(unreadable);
        }
    }

    private void fillTheDiskOfNodeOneWhileNodeTwoHasNoVote() {
        removeNodeTwo();
        stage.cluster.volume(1).full(true);
        stage.restart(1, () -> stage.time.run(3_000));
        stage.cluster.start(2);
        stage.time.run(12_000);
    }

    private void removeNodeTwo() {
        stage.cluster.crash(2);
        stage.writeFor(1_000);
        stage.commit(3);
    }

    /** Node 1 dies while node 2 is a learner. A power cut takes the other two, and node 2's disk. */
    private void leaveNodeOneBehindAndLoseTheOthers() {
        stage.cluster.crash(2);
        stage.writeFor(1_000);
        stage.cluster.start(2);
        stage.await(() -> stage.log(1).members().contains(2), 1_000);
        stage.time.run(20);
        stage.cluster.crash(1);
        stage.await(stage.log(2)::caughtUp, 2_000);
        stage.commit(20);

        stage.cluster.cutPower(0);
        stage.cluster.cutPower(2);
        stage.cluster.volume(2).replaceWith(Map.of());
        stage.cluster.start(2);
        stage.cluster.start(1);
        stage.time.run(3_000);
        assertThat(stage.log(1).status().waitingFor()).containsExactly(0);
    }
}
