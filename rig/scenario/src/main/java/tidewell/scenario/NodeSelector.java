package tidewell.scenario;

import java.util.List;

/** The nodes that an event hits. */
public sealed interface NodeSelector {
    record Numbered(List<Integer> nodes) implements NodeSelector {}

    /** Resolved when the event fires. */
    record CoordinatorOf(String pool) implements NodeSelector {}
}
