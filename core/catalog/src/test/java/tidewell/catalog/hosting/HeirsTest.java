package tidewell.catalog.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.catalog.hosting.Heirs.Log;

class HeirsTest {
    private static final Set<Integer> VOTERS = Set.of(0, 1, 2);

    /** A few large logs and many small ones, as at full size. */
    private static List<Log> logs(IntUnaryOperator leader) {
        return IntStream.rangeClosed(1, 345)
                .mapToObj(rank -> new Log("p" + rank, VOTERS, leader.applyAsInt(rank), 200 + 40_000 / rank))
                .toList();
    }

    private static long loadAfterLoss(List<Log> logs, int lost, int node) {
        Map<String, Integer> heirs = Heirs.of(logs);
        return logs.stream()
                .filter(log -> log.leader() == lost ? heirs.getOrDefault(log.name(), -1) == node : log.leader() == node)
                .mapToLong(Log::weight)
                .sum();
    }

    @Test
    void theSurvivorsOfAnyNodeEndWithEqualLoads() {
        List<Log> logs = logs(rank -> rank % 3);
        for (int lost : VOTERS) {
            long gap = loadAfterLoss(logs, lost, (lost + 1) % 3) - loadAfterLoss(logs, lost, (lost + 2) % 3);
            assertThat(Math.abs(gap)).as("without node %d", lost).isLessThan(400);
        }
    }

    @Test
    void aNodeThatLeadsNothingTakesAllUpToItsHalf() {
        List<Log> logs = logs(rank -> rank % 2);
        assertThat(loadAfterLoss(logs, 0, 1)).isEqualTo(loadAfterLoss(logs, 2, 1));
    }

    @Test
    void votersAgreeThoughEachHasOtherLogsBesides() {
        List<Log> shared = logs(rank -> rank % 3);
        var more = new ArrayList<>(shared);
        more.add(new Log("other", Set.of(1, 3, 4), 1, 50_000));
        Collections.shuffle(more, new Random(1));
        assertThat(Heirs.of(more)).containsAllEntriesOf(Heirs.of(shared));
    }

    @Test
    void aSoleVoterHasNoHeir() {
        assertThat(Heirs.of(List.of(new Log("alone", Set.of(0), 0, 200)))).isEmpty();
    }
}
