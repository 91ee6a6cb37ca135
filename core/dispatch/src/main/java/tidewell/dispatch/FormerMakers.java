package tidewell.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidewell.dispatch.wire.FormerMaker;

/**
 * The makers that units had before. Such a cloud may still hold records of its time, which its successor knows nothing
 * of. So each time has a mark of its own, and later records do not pass for a receipt of those.
 */
final class FormerMakers {
    private static final int MAX_KEPT_FOR_A_UNIT = 8;

    private final Map<Integer, List<FormerMaker>> bySlot = new TreeMap<>();

    void add(FormerMaker former) {
        var earlier = bySlot.computeIfAbsent(former.getSlot(), _ -> new ArrayList<>(1));
        earlier.add(former);
        if (earlier.size() > MAX_KEPT_FOR_A_UNIT) {
            earlier.removeFirst();
        }
    }

    /** Oldest first. */
    List<FormerMaker> of(int slot) {
        return bySlot.isEmpty() ? List.of() : bySlot.getOrDefault(slot, List.of());
    }

    /** The one that the command with this stamp went to, unless that is the present maker. */
    Optional<FormerMaker> at(int slot, long stamp) {
        for (FormerMaker former : of(slot)) {
            if (stamp <= former.getUntil()) {
                return Optional.of(former);
            }
        }
        return Optional.empty();
    }

    void stored(int slot, long stamp) {
        at(slot, stamp)
                .ifPresent(former -> of(slot).set(
                                of(slot).indexOf(former),
                                former.toBuilder()
                                        .setStoredThrough(Math.max(stamp, former.getStoredThrough()))
                                        .build()));
    }

    List<FormerMaker> all() {
        return bySlot.values().stream().flatMap(List::stream).toList();
    }

    void restore(List<FormerMaker> all) {
        bySlot.clear();
        all.forEach(this::add);
    }
}
