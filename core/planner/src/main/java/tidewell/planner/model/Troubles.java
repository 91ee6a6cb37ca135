package tidewell.planner.model;

import java.util.List;
import java.util.Map;

/**
 * A page of the list of a pool's units that are suspect or silent, worst trouble first and then by slot.
 *
 * @param counts how many units of the whole list have each trouble
 */
public record Troubles(Map<Figures.Trouble, Integer> counts, List<Figures.Suspect> page) {
    public static final Troubles NONE = new Troubles(Map.of(), List.of());

    /** The length of the whole list. */
    public int total() {
        return counts.values().stream().mapToInt(Integer::intValue).sum();
    }
}
