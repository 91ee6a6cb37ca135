package tidewell.node.oncall;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidewell.catalog.directory.Placement;
import tidewell.protocol.Layout;
import tidewell.protocol.Pools;
import tidewell.web.Json;

class PoolViewsTest {
    private final PoolViews views = new PoolViews();

    private static PoolView.Basis basis(String pool, int units) {
        var nodes = List.of(0, 1, 2);
        var placement = new Placement(Pools.defaults(pool, 100_000), new Layout(0, List.of()), nodes, nodes, List.of());
        return new PoolView.Basis(Optional.empty(), 0, placement, Optional.empty(), units);
    }

    private NodeStatus status(PoolView.Basis... pools) {
        return new NodeStatus(
                0,
                "id",
                "1",
                true,
                0,
                0,
                0,
                null,
                0,
                null,
                0,
                0,
                List.of(),
                views.of(List.of(pools)),
                List.of(),
                List.of());
    }

    @Test
    void aViewIsMadeOnceUntilWhatItRestsOnChanges() {
        PoolView first = status(basis("north", 5)).pools().getFirst();
        assertThat(status(basis("north", 5)).pools().getFirst()).isSameAs(first);
        assertThat(status(basis("north", 6)).pools().getFirst().units()).isEqualTo(6);
    }

    @Test
    void eachStatusHasItsOwnJsonWhateverWasAskedSince() {
        NodeStatus older = status(basis("north", 5), basis("south", 7));
        assertThat(views.json(older)).isEqualTo(Json.MAPPER.writeValueAsBytes(older));
        NodeStatus newer = status(basis("north", 6));
        for (NodeStatus status : List.of(newer, older, newer)) {
            assertThat(views.json(status)).isEqualTo(Json.MAPPER.writeValueAsBytes(status));
        }
    }
}
