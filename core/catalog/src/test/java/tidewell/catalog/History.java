package tidewell.catalog;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;

/** What the groups' real logs have committed, and every way in which a replica has gone against it. */
public final class History {
    /** The nodes that were sent an entry, and how many replicas its group was listed with when it was proposed. */
    private record Copies(Set<Integer> nodes, int listed) {}

    public final Set<String> breaches = new LinkedHashSet<>();

    private final ToIntFunction<String> listedSize;
    private final Map<String, List<ByteString>> committed = new HashMap<>();
    private final Map<ByteString, Copies> copies = new HashMap<>();

    History(ToIntFunction<String> listedSize) {
        this.listedSize = listedSize;
    }

    List<ByteString> of(String group) {
        return committed.computeIfAbsent(group, _ -> new ArrayList<>());
    }

    void appended(String group, int node, ByteString entry) {
        copies.computeIfAbsent(entry, _ -> new Copies(new HashSet<>(), listedSize.applyAsInt(group)))
                .nodes()
                .add(node);
    }

    void applied(String group, int node, int position, ByteString entry) {
        List<ByteString> sequence = of(group);
        if (position < sequence.size()) {
            if (!sequence.get(position).equals(entry)) {
                breaches.add("node %d applied other entries of %s".formatted(node, group));
            }
            return;
        }
        sequence.add(entry);
        Copies held = copies.getOrDefault(entry, new Copies(Set.of(), 0));
        int listed = Math.min(held.listed(), listedSize.applyAsInt(group));
        if (held.nodes().size() <= listed / 2) {
            breaches.add("entry %d of %s, which has %d replicas, was committed on %s"
                    .formatted(position, group, listed, held.nodes()));
        }
    }
}
