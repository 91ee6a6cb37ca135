package tidewell.settlement.query;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/** The units that a query's labels select at each time, each with the key that its energy is then summed by. */
public final class UnitKeys {
    /** The key is empty while the unit is not selected. */
    private record Spell(long fromMicros, Optional<String> key) {}

    /** Oldest first. */
    private final Map<String, List<Spell>> byUnit = new HashMap<>();

    /** Replaces what it had of the unit, and gives the number of keys that it holds of it. */
    public int put(String unit, SortedMap<Long, Optional<String>> keyFromMicros) {
        var spells = new ArrayList<Spell>();
        keyFromMicros.forEach((micros, key) -> {
            if (!key.equals(
                    spells.isEmpty() ? Optional.empty() : spells.getLast().key())) {
                spells.add(new Spell(micros, key));
            }
        });
        byUnit.compute(unit, (_, _) -> spells.isEmpty() ? null : List.copyOf(spells));
        return spells.size();
    }

    public Optional<String> at(String unit, long micros) {
        Optional<String> key = Optional.empty();
        for (Spell spell : byUnit.getOrDefault(unit, List.of())) {
            key = spell.fromMicros() <= micros ? spell.key() : key;
        }
        return key;
    }

    /** False if no unit is ever selected. */
    public boolean areAll(String key) {
        return !byUnit.isEmpty()
                && byUnit.values().stream()
                        .flatMap(List::stream)
                        .flatMap(spell -> spell.key().stream())
                        .allMatch(key::equals);
    }
}
