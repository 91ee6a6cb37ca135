package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.verification.log.Stage.open;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.verification.world.Weather;

/** All times are virtual, so they do not depend on the machine. */
@Tag("slow")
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

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aClosedSocketStartsAnElectionAtOnce(int replicas) {
        long[] millis = failovers(replicas, 0, stage -> stage.cluster.crash(0));

        System.out.printf(
                "failover of %d replicas after a crash: median %d, worst %d ms%n", replicas, millis[24], millis[49]);
        assertThat(millis[24]).isLessThan(30);
        assertThat(millis[49]).isLessThan(replicas == 3 ? 50 : 400);
    }

    @Test
    void aPausedLeaderIsReplacedInUnderHalfASecondWhereAllHasBeenOnTime() {
        long[] millis =
                failovers(3, 10_000, stage -> stage.cluster.replica(0).life.pause(6_000));

        System.out.printf("failover after a pause: median %d, worst %d ms%n", millis[24], millis[49]);
        assertThat(millis[49]).isLessThan(460);
    }

    @ParameterizedTest
    @CsvSource({"1, crash", "2, crash", "1, pause", "2, pause"})
    void theHeirSucceedsAndNoLater(int heir, String fault) {
        for (int seed = 0; seed < 50; seed++) {
            var stage = new Stage(3, seed);
            stage.cluster.running().forEach(replica -> replica.log.nameHeir(heir));
            stage.time.run(10_000 + 13 * seed);
            if (fault.equals("crash")) {
                stage.cluster.crash(0);
            } else {
                stage.cluster.replica(0).life.pause(6_000);
            }
            stage.await(() -> stage.log(1).leads() || stage.log(2).leads(), fault.equals("crash") ? 50 : 460);

            assertThat(stage.log(heir).leads()).as("seed %d", seed).isTrue();
        }
    }

    @Test
    void anHeirThatIsDeadHoldsUpNobody() {
        long[] millis = failovers(5, 0, stage -> {
            stage.cluster.running().forEach(replica -> replica.log.nameHeir(1));
            stage.cluster.crash(1);
            stage.cluster.crash(0);
        });

        assertThat(millis[49]).isLessThan(400);
    }

    @Test
    void aClosedSocketThatOnlyOneFollowerSeesUnseatsNobody() {
        var stage = new Stage(3);
        for (int round = 0; round < 20; round++) {
            stage.cluster.onLoop(1 + round % 2, replica -> replica.log.disconnected(0));
            stage.time.run(730);
        }

        assertThat(stage.cluster.chronicle.elections()).isOne();
    }

    @Test
    void aStallOfTheWholeMachineCausesNoElectionHoweverLongAndWheneverItComes() {
        for (long millis = 50; millis < 5_000; millis += millis / 4) {
            var stage = new Stage(3, millis);
            stage.time.run(10_000 + millis);
            for (var replica : stage.cluster.running()) {
                replica.life.pause(replica.node == 0 ? millis + 100 : millis);
            }
            stage.time.run(millis + 2_000);

            assertThat(stage.cluster.chronicle.elections())
                    .as("after %d ms", millis)
                    .isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 500, 800, 990})
    void linksThatTurnSlowAtOnceKeepTheirLeader(int roundTripMillis) {
        for (int seed = 0; seed < 20; seed++) {
            var stage = new Stage(3, seed);
            stage.time.run(10_000 + 10 * seed);
            stage.cluster.weather(Weather.slow(roundTripMillis));
            stage.writeFor(10_000);

            assertThat(stage.cluster.chronicle.elections()).isOne();
            assertThat(stage.log(0).leads()).isTrue();
            assertThat(stage.committed()).isGreaterThan(150);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 800, 990})
    void onSlowLinksADeadLeaderIsReplacedAtTheFirstAttempt(int roundTripMillis) {
        for (int seed = 0; seed < 20; seed++) {
            var stage = new Stage(3, seed);
            stage.cluster.weather(Weather.slow(roundTripMillis));
            stage.writeFor(5_000);
            stage.cluster.kill(0);

            stage.await(() -> stage.cluster.leader().isPresent(), 1_000 + 6 * roundTripMillis);
            assertThat(stage.cluster.leader().orElseThrow().log.term()).isEqualTo(2);
        }
    }

    /** Sorted times from the fault until another replica leads. */
    private static long[] failovers(int replicas, long calmMillis, Consumer<Stage> fault) {
        return LongStream.range(0, 50)
                .map(seed -> {
                    var stage = new Stage(replicas, seed);
                    stage.time.run(calmMillis + 7 * seed);
                    long faultMillis = stage.time.nowMillis();
                    fault.accept(stage);
                    stage.await(
                            () -> stage.cluster
                                    .leader()
                                    .filter(leader -> leader.node != 0)
                                    .isPresent(),
                            5_000);
                    return stage.time.nowMillis() - faultMillis;
                })
                .sorted()
                .toArray();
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
        stage.await(() -> !stage.log(0).leads(), 1_400);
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
