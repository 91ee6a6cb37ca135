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
        return IntStream.range(0, 342)
                .mapToObj(rank -> new Log("p" + rank, VOTERS, leader.applyAsInt(rank), 200 + 40_000 / (1 + rank / 6)))
                .toList();
    }

    /** The part of the lost node's load that goes to the other. */
    private static double inherited(List<Log> logs, int lost, int node) {
        return inherited(logs, lost, node, 0, 0, 0);
    }

    private static double inherited(List<Log> logs, int lost, int node, int... lateMillisByNode) {
        Map<String, Integer> heirs = Heirs.of(logs, voter -> lateMillisByNode[voter]);
        List<Log> led = logs.stream().filter(log -> log.leader() == lost).toList();
        double all = led.stream().mapToLong(Log::weight).sum();
        return led.stream()
                        .filter(log -> heirs.getOrDefault(log.name(), -1) == node)
                        .mapToLong(Log::weight)
                        .sum()
                / all;
    }

    @Test
    void survivorsWithEqualLoadsInheritHalfEach() {
        List<Log> logs = logs(rank -> rank % 3);
        for (int lost : VOTERS) {
            assertThat(inherited(logs, lost, (lost + 1) % 3)).isBetween(0.49, 0.51);
        }
    }

    @Test
    void aNodeThatLeadsNothingInheritsTwoThirds() {
        assertThat(inherited(logs(rank -> rank % 2), 0, 2)).isBetween(0.66, 0.68);
    }

    @Test
    void aSlowNodeInheritsNoLargeLogAndOnlyHalfOfTheSmallThoughItLeadsNothing() {
        List<Log> logs = logs(rank -> rank % 2);
        Map<String, Integer> heirs = Heirs.of(logs, node -> node == 2 ? 25 : 6);
        List<Log> lost = logs.stream().filter(log -> log.leader() == 0).toList();
        List<Log> toSlow = lost.stream()
                .filter(log -> heirs.getOrDefault(log.name(), -1) == 2)
                .toList();

        assertThat(toSlow).allMatch(log -> log.weight() < 10_000);
        assertThat((double) toSlow.size() / lost.size()).isBetween(0.4, 0.5);
    }

    @Test
    void survivorsThatAreAboutAsLateShareTheLogs() {
        List<Log> logs = logs(rank -> rank % 3);
        assertThat(inherited(logs, 0, 2, 0, 3, 10)).isBetween(0.49, 0.51);
        assertThat(inherited(logs, 0, 2, 0, 80, 150)).isBetween(0.49, 0.51);
    }

    @Test
    void votersAgreeThoughEachHasOtherLogsBesides() {
        List<Log> shared = logs(rank -> rank % 3);
        var more = new ArrayList<>(shared);
        more.add(new Log("other", Set.of(1, 3, 4), 1, 50_000));
        Collections.shuffle(more, new Random(1));
        assertThat(Heirs.of(more, _ -> 0)).containsAllEntriesOf(Heirs.of(shared, _ -> 0));
    }

    @Test
    void aSoleVoterHasNoHeir() {
        assertThat(Heirs.of(List.of(new Log("alone", Set.of(0), 0, 200)), _ -> 0))
                .isEmpty();
    }
}
