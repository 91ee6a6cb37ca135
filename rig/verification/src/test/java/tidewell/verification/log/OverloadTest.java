package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.verification.log.HeavyPool.ENTRY_BYTES;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Load must not feed on itself. All times are virtual, so they do not depend on the machine. */
@Tag("slow")
class OverloadTest {
    @Test
    void aBurstOnASlowWireIsSentOnceAndNeedsNoSnapshot() {
        var pool = new HeavyPool(0, 5);
        IntStream.range(0, 3).forEach(_ -> pool.write());
        pool.writeEvery(500);

        pool.time.run(30_000);

        assertThat(pool.committed()).isGreaterThan(60);
        assertThat(pool.bytesTo(2)).isLessThan((pool.committed() + 3L) * ENTRY_BYTES);
        assertThat(pool.restores()).isZero();
        assertWell(pool);
    }

    @Test
    void aFollowerWithABusyLoopNeedsNoSnapshot() {
        var pool = new HeavyPool(0, 10);
        pool.keepBusy(2, 350, 600);
        pool.writeEvery(500);

        pool.time.run(30_000);

        assertThat(pool.restores()).isZero();
        assertThat(pool.behind(2)).isLessThan(15);
        assertThat(pool.elections()).isOne();
        assertWell(pool);
    }

    @Test
    void aFollowerThatWasDownIsSentNothingLargeAndThenOneSnapshot() {
        var pool = new HeavyPool(0, 10);
        IntStream.range(0, 3).forEach(node -> pool.keepBusy(node, 300 + node, 300));
        pool.writeEvery(500);
        pool.cluster.kill(2);
        pool.time.run(20_000);
        assertThat(pool.bytesTo(2)).isLessThan(2 * ENTRY_BYTES);

        pool.cluster.start(2);
        pool.time.run(25_000);

        assertThat(pool.restores()).isOne();
        assertThat(pool.behind(2)).isLessThan(3);
        assertWell(pool);
    }

    @Test
    void aLargeAppendThatIsLostIsSentAgain() {
        var pool = new HeavyPool(0, 50);
        pool.lose(packet -> packet.bytes().size() > ENTRY_BYTES);
        pool.write();
        pool.time.run(100);
        pool.lose(_ -> false);

        pool.time.run(1_500);

        assertThat(pool.committed()).isOne();
        assertThat(pool.elections()).isOne();
    }

    @Test
    void entriesThatHoldUpHeartbeatsForLongerThanTheTimeoutStillCommit() {
        var pool = new HeavyPool(0, 1);
        pool.writeEvery(2_500);

        pool.time.run(60_000);

        assertThat(pool.elections()).isLessThanOrEqualTo(4);
        assertThat(pool.committed()).isGreaterThanOrEqualTo(20);
        assertWell(pool);
    }

    @Test
    void leadersThatAllStallAtFirstAreNotReplacedForEver() {
        var pool = new HeavyPool(0, 50);
        pool.stallEachLeader(1_500);

        pool.time.run(60_000);

        assertThat(pool.elections()).isLessThanOrEqualTo(4);
        assertThat(millisToReplaceLeader(pool)).as("once it is calm again").isLessThan(1_200);
        assertWell(pool);
    }

    @Test
    void neitherOneLeadersStallNorAnyNumberOfDeathsSlowsTheNextFailover() {
        var pool = new HeavyPool(0, 50);
        pool.cluster.replica(0).life.pause(2_500);
        pool.time.run(3_000);

        for (int death = 0; death < 6; death++) {
            assertThat(millisToReplaceLeader(pool)).isLessThan(1_200);
            pool.time.run(2_000);
        }
    }

    private static long millisToReplaceLeader(HeavyPool pool) {
        int dead = pool.cluster.leader().orElseThrow().node;
        long killedMillis = pool.time.nowMillis();
        pool.cluster.kill(dead);
        pool.time.runUntil(() -> pool.cluster.leader().isPresent(), 10_000);
        pool.cluster.start(dead);
        return pool.time.nowMillis() - killedMillis;
    }

    private static void assertWell(HeavyPool pool) {
        assertThat(pool.time.findings()).isEmpty();
    }
}
