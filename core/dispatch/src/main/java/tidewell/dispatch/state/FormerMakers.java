package tidewell.dispatch.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidewell.dispatch.wire.FormerMaker;
import tidewell.protocol.Makers;
import tidewell.protocol.Stamp;

/**
 * The makers that units had before. Such a cloud may still hold records of its time, which its successor knows nothing
 * of. So each time has a mark of its own, which tells whether a record is the first of its maker.
 *
 * <p>A log knows those times only for its own commands. For earlier ones, from before a split, a restore or a new slot,
 * each former maker has a mark under its name.
 */
public final class FormerMakers {
    /** In place of a maker's name: the record's stamp tells which mark it moves. */
    public static final String BY_STAMP = "";

    /** Whose mark it is. */
    public record Name(int slot, String maker) {}

    private final Map<Integer, List<FormerMaker>> bySlot = new TreeMap<>();
    private final Map<Name, Long> storedByName = new LinkedHashMap<>();

    void add(FormerMaker former) {
        var earlier = bySlot.computeIfAbsent(former.getSlot(), _ -> new ArrayList<>(1));
        earlier.add(former);
        if (earlier.size() > Makers.MAX_FORMER) {
            earlier.removeFirst();
        }
    }

    /** Oldest first. */
    public List<FormerMaker> of(int slot) {
        return bySlot.isEmpty() ? List.of() : bySlot.getOrDefault(slot, List.of());
    }

    /** The one that the command with this stamp went to, unless that is the present maker. */
    public Optional<FormerMaker> at(int slot, long stamp) {
        for (FormerMaker former : of(slot)) {
            if (stamp <= former.getUntil()) {
                return Optional.of(former);
            }
        }
        return Optional.empty();
    }

    void stored(int slot, long stamp) {
        FormerMaker former = at(slot, stamp).orElse(null);
        if (former != null && stamp > former.getStoredThrough()) {
            of(slot).set(
                            of(slot).indexOf(former),
                            former.toBuilder().setStoredThrough(stamp).build());
        }
    }

    long storedThrough(Name name) {
        return storedByName.getOrDefault(name, Stamp.NONE);
    }

    void stored(Name name, long stamp) {
        storedByName.merge(name, stamp, Math::max);
    }

    List<FormerMaker> namedMarks() {
        return storedByName.entrySet().stream()
                .map(mark -> FormerMaker.newBuilder()
                        .setSlot(mark.getKey().slot())
                        .setMaker(mark.getKey().maker())
                        .setStoredThrough(mark.getValue())
                        .build())
                .toList();
    }

    List<FormerMaker> all() {
        return bySlot.values().stream().flatMap(List::stream).toList();
    }

    void restore(List<FormerMaker> all, List<FormerMaker> namedMarks) {
        bySlot.clear();
        all.forEach(this::add);
        storedByName.clear();
        namedMarks.forEach(mark -> stored(new Name(mark.getSlot(), mark.getMaker()), mark.getStoredThrough()));
    }
}
