package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.verification.log.Stage.open;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are virtual, so they do not depend on the machine. */
class ElectionsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void theFirstFounderLeadsFirst(int replicas) {
        LongStream.range(0, 20)
                .forEach(seed ->
                        assertThat(new Stage(replicas, seed).log(0).leads()).isTrue());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aDeadLeaderIsReplacedInAboutASecond(int replicas) {
        long[] millis = LongStream.range(0, 200)
                .map(seed -> {
                    var stage = new Stage(replicas, seed);
                    stage.commit(1);
                    long killedMillis = stage.time.nowMillis();
                    stage.cluster.kill(0);
                    stage.await(() -> stage.cluster.leader().isPresent(), 5_000);
                    return stage.time.nowMillis() - killedMillis;
                })
                .sorted()
                .toArray();

        System.out.printf(
                "failover of %d replicas: median %d, p99 %d, worst %d ms%n",
                replicas, millis[99], millis[197], millis[199]);
        assertThat(millis[99]).isLessThan(1_000);
        assertThat(millis[197]).as("p99, which the fence wait must hide").isLessThan(1_500);
    }

    @Test
    void shortPausesOfTheLeaderAndLongOnesOfAFollowerOrOfAllCauseNoElection() {
        var stage = new Stage(3);
        for (int round = 0; round < 30; round++) {
            stage.cluster.replica(0).life.pause(600);
            stage.writeFor(1_000);
            stage.cluster.replica(1).life.pause(3_000);
            stage.writeFor(4_000);
            stage.cluster.running().forEach(replica -> replica.life.pause(3_000));
            stage.time.run(4_000);
        }

        assertThat(stage.cluster.chronicle.elections()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatIsCutOffStepsDownAndDoesNotUnseatItsSuccessor(boolean oneWay) {
        var stage = new Stage(3);
        var cut = stage.cluster.cut(Set.of(0), oneWay);
        var reads = new ArrayList<Boolean>();
        stage.log(0).whenCurrent(reads::add);
        stage.await(() -> !stage.log(0).leads(), 1_100);
        stage.writeFor(5_000);

        stage.cluster.mend(cut);

        stage.assertWell();
        assertThat(reads).containsExactly(false);
        assertThat(stage.cluster.chronicle.elections()).isEqualTo(2);
    }

    @Test
    void aSurvivorWithTheLongerLogAndTheLowerTermIsElected() {
        var stage = new Stage(3);
        // Node 0 gets an entry of its own. Then node 1 stands again and again, and nobody hears it ask for votes.
        stage.cluster.filter(packet ->
                packet.to() != 0 && packet.from() != 0 && !open(packet).hasVoteUnlessLed());
        stage.cluster.replica(0).tenant.write();
        stage.await(() -> stage.log(1).term() > stage.log(0).term() + 1, 20_000);

        stage.cluster.kill(2);
        stage.cluster.filter(_ -> true);

        stage.commit(1);
    }

    @Test
    void aHandoverTakesMilliseconds() {
        var stage = new Stage(3);

        stage.log(0).handOver(2);

        stage.await(() -> stage.log(2).leads(), 20);
        stage.assertWell();
    }

    @Test
    void aCommitTakesOneSyncAndFollowersHearOfItAtOnce() {
        var stage = new Stage(3);
        stage.cluster.volume(0).slow(20);
        stage.cluster.volume(1).slow(20);
        stage.cluster.volume(2).slow(500);

        stage.cluster.replica(0).tenant.write();

        stage.await(() -> stage.committed() == 1, 31);
        stage.await(
                () -> List.of(1, 2).stream()
                        .allMatch(node -> stage.cluster.replica(node).position() == 1),
                1);
    }
}
