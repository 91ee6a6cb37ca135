package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.verification.log.ManyGroups.GROUPS;
import static tidewell.verification.log.ManyGroups.NODES;

import com.google.protobuf.ByteString;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class NodeLivenessTest {
    @Test
    void quietGroupsNeitherSendNorWake() {
        var world = new ManyGroups(0);
        world.countFromNow();

        world.time.run(10_000);

        assertThat(world.tasks).isZero();
        assertThat(world.messages).isZero();
        assertThat(world.beats).as("to the four peers of each").isLessThanOrEqualTo(NODES * 4 * 101);
        assertThat(world.replicas(0)).allMatch(replica -> replica.log.keepsUp());
    }

    @Test
    void busyGroupsSendNoHeartbeatsBetweenTheirEntries() {
        var world = new ManyGroups(0);
        world.countFromNow();

        world.writeEvery(730);
        world.time.run(10 * 730 + 100);

        assertThat(world.messages).isEqualTo(GROUPS * 10 * 6);
    }

    @Test
    void entriesThatAreProposedTogetherCostTheMessagesOfOne() {
        var world = new ManyGroups(0);
        var leader = world.leader(0, 1).orElseThrow();
        long before = leader.log.status().appliedIndex();
        world.countFromNow();
        leader.execute(() -> leader.log.together(() -> Stream.of("revision", "notice", "records")
                .forEach(entry -> leader.log.propose(ByteString.copyFromUtf8(entry)))));
        world.time.run(100);
        assertThat(world.replicas(0)).allMatch(replica -> replica.log.status().appliedIndex() == before + 3);
        assertThat(world.messages).isEqualTo(6);
    }

    @Test
    void aLeaderThatHangsOnALiveNodeIsReplacedInUnderHalfASecondAndNoOtherIs() {
        for (int seed = 0; seed < 20; seed++) {
            var world = new ManyGroups(seed);

            world.leader(0, 1).orElseThrow().hang();

            assertThat(world.time.runUntil(() -> world.leader(0, 2).isPresent(), 460))
                    .isTrue();
            world.time.run(5_000);
            assertOneElectionIn(world, group -> group == 0);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 400})
    void aLostSiteCostsOneElectionInEachGroupThatItLedHoweverBusyTheOthersGet(int queueMillis) {
        var world = new ManyGroups(0);
        world.writeEvery(250);

        loseSite(world);
        world.nodes.forEach(node -> node.queueMillis = queueMillis);
        world.time.run(15_000);

        assertOneElectionIn(world, group -> group % 3 == 0);
    }

    @Test
    void aSilentNodeIsAskedOnceASecondAndRemovedInTheEnd() {
        var world = new ManyGroups(0);
        loseSite(world);
        world.time.run(2_000);
        world.countFromNow();

        world.time.run(40_000);

        assertThat(world.messages).isLessThanOrEqualTo(GROUPS * (40 + 5));
        assertThat(world.replicas(1)).allMatch(replica -> replica.log.members().size() == 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 900, 2_000})
    void nodesThatAreAllShortOfThreadsCallNoElection(int queueMillis) {
        var world = new ManyGroups(0);
        world.writeEvery(250);

        world.nodes.forEach(node -> node.queueMillis = queueMillis);
        world.time.run(30_000);

        assertThat(world.terms()).containsOnly(1);
        assertThat(world.replicas(0)).allMatch(replica -> replica.log.status().appliedIndex() > 80);
    }

    @Test
    void oneNodeThatIsSecondsBehindLosesItsGroupsAndUnseatsNobody() {
        var world = new ManyGroups(0);
        world.writeEvery(250);

        world.nodes.getFirst().queueMillis = 2_000;
        world.time.run(30_000);

        assertOneElectionIn(world, group -> group % NODES == 0);
    }

    private static void loseSite(ManyGroups world) {
        world.nodes.get(0).life.die();
        world.nodes.get(3).life.die();
    }

    private static void assertOneElectionIn(ManyGroups world, IntPredicate groups) {
        var terms = IntStream.range(0, GROUPS)
                .mapToObj(group -> groups.test(group) ? 2 : 1)
                .toList();
        assertThat(world.terms()).isEqualTo(terms);
        assertThat(IntStream.range(0, GROUPS))
                .allMatch(group -> world.leader(group, terms.get(group)).isPresent());
        assertThat(world.time.findings()).isEmpty();
    }
}
