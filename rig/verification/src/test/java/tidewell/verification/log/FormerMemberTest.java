package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.replication.format.Envelope;
import tidewell.replication.model.Lineup;
import tidewell.verification.world.Cluster.Packet;

/** A node that has left a group deletes its log, and answers for it no more. */
class FormerMemberTest {
    private final Stage stage = new Stage(1);

    /** What it has of the log shows it as the only voter, and its person knows of nothing wrong with the disk. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aFounderThatIsBeingCopiedToAgainTakesNoWordForItsDisk(int entriesCopied) {
        stage.commit(3);
        want(List.of(1));
        stage.commit(3);
        stage.cluster.want(List.of(1, 0));
        stage.cluster.filter(packet -> passesUpTo(entriesCopied, packet));
        stage.wipe(0);
        stage.time.run(3_000);
        stage.cluster.filter(_ -> false);
        stage.restart(0, () -> stage.time.run(100));
        stage.time.run(3_000);
        assertThat(stage.log(0).status().lastIndex()).isEqualTo(entriesCopied);

        assertThat(stage.log(0).vouch()).isFalse();

        stage.writeFor(3_000);
        stage.cluster.filter(_ -> true);
        stage.assertWell();
        stage.cluster.cutPower(1);
        stage.restart(0, () -> stage.time.run(100));
        stage.time.run(1_000);
        assertThat(stage.log(0).vouch()).as("once the copy is whole").isTrue();
    }

    @ParameterizedTest
    @CsvSource({"4, false", "5, true", "6, true"})
    void aSoleVoterWaitsForACallerOnlyIfThatKnowsOfALaterLineup(long ownVersion, boolean leads) {
        want(List.of(0, 1));
        stage.log(1).reconcileMembers(new Lineup(List.of(0, 1), List.of(), List.of(), 5));
        var sent = new ArrayList<Packet>();
        stage.cluster.filter(packet -> packet.from() != 1 || sent.add(packet));
        stage.commit(1);
        stage.log(0).reconcileMembers(new Lineup(List.of(0), List.of(), List.of(), 5));
        stage.writeFor(1_000);
        assertThat(stage.log(0).members()).containsExactly(0);
        stage.cluster.cutPower(1);
        stage.restart(0, () -> stage.time.run(100));
        stage.log(0).reconcileMembers(new Lineup(List.of(0), List.of(), List.of(), ownVersion));

        stage.cluster.deliver(sent.getLast());
        stage.time.run(5_000);

        assertThat(stage.log(0).leads()).isEqualTo(leads);
    }

    private void want(List<Integer> voters) {
        stage.cluster.want(voters);
        voters.forEach(stage.cluster::start);
        stage.await(stage.cluster::settled, 3_000);
        stage.time.run(500);
    }

    private boolean passesUpTo(int lastIndex, Packet packet) {
        Envelope envelope = Stage.open(packet);
        var entries = envelope.getEntriesList().stream()
                .filter(entry -> entry.getIndex() <= lastIndex)
                .toList();
        var bytes = envelope.toBuilder()
                .clearEntries()
                .addAllEntries(entries)
                .build()
                .toByteString();
        stage.time.after(1, () -> stage.cluster.deliver(new Packet(packet.from(), packet.to(), bytes, bytes.size())));
        return false;
    }
}
