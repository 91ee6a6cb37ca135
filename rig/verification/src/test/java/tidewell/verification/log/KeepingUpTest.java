package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.replication.format.Envelope;

/** What a replica's readiness rests on, besides hearing a leader. */
class KeepingUpTest {
    private final Stage stage = new Stage(3);

    private List<Integer> keepingUp() {
        return IntStream.range(0, 3)
                .filter(node -> stage.log(node).keepsUp())
                .boxed()
                .toList();
    }

    @Test
    void aSoundGroupAlwaysKeepsUpWhetherBusyOrAtRest() {
        for (int look = 0; look < 1_200; look++) {
            if (look < 100) {
                stage.writeFor(50);
            }
            stage.time.run(50);
            assertThat(keepingUp()).containsExactly(0, 1, 2);
        }
    }

    @Test
    void noneDoesWhileAMajorityCannotWrite() {
        List.of(1, 2).forEach(node -> stage.cluster.volume(node).full(true));
        stage.writeFor(2_500);
        assertThat(keepingUp()).isEmpty();
        List.of(1, 2).forEach(node -> stage.cluster.volume(node).full(false));
        stage.await(() -> keepingUp().size() == 3, 10_000);
    }

    @Test
    void aDiskThatHangsIsNamedAndOnlyItsReplicaFallsBehind() {
        stage.cluster.volume(2).slow(600_000);
        stage.writeFor(2_500);
        assertThat(keepingUp()).containsExactly(0, 1);
        stage.writeFor(3_000);
        assertThat(stage.log(2).status().diskProblem().orElseThrow()).contains("has waited");
    }

    @Test
    void oneThatHearsItsLeaderButLacksItsEntriesDoesNot() {
        var cut = stage.cluster.cut(Set.of(2), false);
        stage.writeFor(5_000);
        stage.cluster.filter(packet -> {
            Envelope envelope = Stage.open(packet);
            return packet.to() != 2 || (envelope.getEntriesCount() == 0 && !envelope.hasSnapshot());
        });
        stage.cluster.mend(cut);
        stage.await(() -> stage.log(2).leader() == 0, 5_000);
        for (int look = 0; look < 100; look++) {
            assertThat(keepingUp()).containsExactly(0, 1);
            stage.time.run(50);
        }
        stage.cluster.filter(_ -> true);
        stage.await(() -> keepingUp().size() == 3, 10_000);
    }
}
