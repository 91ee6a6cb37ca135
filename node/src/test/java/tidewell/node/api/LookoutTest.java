package tidewell.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tidewell.catalog.Placement;
import tidewell.protocol.Layout;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Notice;
import tidewell.testkit.VirtualTime;

/** The pool's replicas are on nodes 0 to 2, a round trip of a second away. */
class LookoutTest {
    private static final List<Integer> REPLICAS = List.of(0, 1, 2);
    private static final Placement POOL = new Placement(
            Pools.defaults("north", 100_000),
            new Layout(
                    1,
                    REPLICAS.stream()
                            .map(node -> new Layout.Holder(node, "host:1883"))
                            .toList()),
            REPLICAS,
            REPLICAS,
            List.of());

    private final VirtualTime time = new VirtualTime(0);
    private final Set<Integer> up = new HashSet<>(REPLICAS);
    private final List<Notice> told = new ArrayList<>();
    private boolean runsHere;

    @Test
    void aNodeWithoutAReplicaWarnsInEachDeadlineWhileNoneAnswers() {
        lookFrom(4);
        time.pass(10_000);
        up.removeAll(List.of(0, 1));
        time.pass(10_000);
        assertThat(told).isEmpty();

        up.clear();
        time.pass(1_000);
        assertThatItWarnsInEachDeadline();

        up.add(1);
        time.pass(2_000);
        told.clear();
        time.pass(10_000);
        assertThat(told).isEmpty();
    }

    @Test
    void soDoesOneWhoseOwnReplicaIsStuckOrDown() {
        runsHere = true;
        lookFrom(0);
        time.pass(10_000);
        assertThat(told).isEmpty();

        runsHere = false;
        assertThatItWarnsInEachDeadline();
    }

    @Test
    void itsOwnPauseDrawsNoWarning() {
        lookFrom(4);
        time.pass(10_000);
        time.skip(60_000);
        time.pass(10_000);
        assertThat(told).isEmpty();
    }

    private void assertThatItWarnsInEachDeadline() {
        for (int deadline = 0; deadline < 10; deadline++) {
            int before = told.size();
            time.pass(4_000);
            assertThat(told).hasSizeGreaterThan(before);
        }
        assertThat(told).allMatch(notice -> notice.getKind() == Notice.Kind.UNCONFIRMED && notice.getEpoch() == 0);
        assertThat(told).extracting(Notice::getRepeat).doesNotHaveDuplicates();
    }

    private void lookFrom(int self) {
        var view = new Lookout.View(self, () -> List.of(POOL), _ -> runsHere, this::ping);
        new Lookout(view, time, (_, notice) -> told.add(notice)).keepLooking(time);
    }

    private CompletableFuture<?> ping(int node) {
        var answer = new CompletableFuture<Boolean>();
        if (up.contains(node)) {
            time.schedule(() -> answer.complete(true), 1_000);
        }
        return answer;
    }
}
