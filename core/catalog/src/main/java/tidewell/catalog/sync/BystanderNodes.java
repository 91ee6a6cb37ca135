package tidewell.catalog.sync;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.wire.NodeRow;
import tidewell.protocol.Clock;

/**
 * The nodes that are asked besides the catalog's members, which may all be down or long replaced. A draw is kept for a
 * while, since each node asked costs a connection for a minute: a draw for each poll would link all nodes to all.
 */
final class BystanderNodes {
    private static final int ASKED = 3;
    private static final long KEPT_IF_SILENT_MILLIS = 1_000;

    /** Those that answer may be as far behind as this node, so they too are changed. */
    private static final long KEPT_MILLIS = 10_000;

    private final int self;
    private final Clock clock;
    private final RandomGenerator random;
    private List<Integer> drawn = List.of();
    private long drawnMillis;
    private boolean answered;

    BystanderNodes(int self, Clock clock, RandomGenerator random) {
        this.self = self;
        this.clock = clock;
        this.random = random;
    }

    List<Integer> among(Directory directory) {
        if (drawn.isEmpty() || clock.nowMillis() - drawnMillis >= (answered ? KEPT_MILLIS : KEPT_IF_SILENT_MILLIS)) {
            var others = new ArrayList<>(directory.nodeRows().stream()
                    .filter(row -> row.getId() != self && row.getSeat() != NodeRow.Seat.MEMBER)
                    .map(NodeRow::getId)
                    .toList());
            Collections.shuffle(others, random);
            drawn = List.copyOf(others.subList(0, Math.min(ASKED, others.size())));
            drawnMillis = clock.nowMillis();
            answered = false;
        }
        return drawn.stream().filter(node -> directory.node(node).isPresent()).toList();
    }

    void heard(int node) {
        answered |= drawn.contains(node);
    }
}
