package tidewell.node.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlotFinderTest {
    @Test
    void laterTurnsAskOtherReplicas() {
        var shards = List.of(List.of(0, 1, 2), List.of(2, 3, 4));

        assertThat(IntStream.range(0, 3)
                        .mapToObj(turn -> SlotFinder.nodesCovering(shards, turn, UnaryOperator.identity())))
                .containsExactly(Set.of(0, 2), Set.of(1, 3), Set.of(2));
    }
}
