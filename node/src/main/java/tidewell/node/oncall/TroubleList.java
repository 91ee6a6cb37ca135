package tidewell.node.oncall;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidewell.common.Words;
import tidewell.planner.model.Figures;
import tidewell.planner.model.Troubles;

/**
 * A page of a pool's silent and misbehaving units, worst trouble first over all its shards.
 *
 * @param counts how many units of the whole pool have each trouble
 * @param nextOffset where the list goes on. It is left out at its end
 */
record TroubleList(
        Map<String, Integer> counts,
        List<PoolView.Suspect> units,
        @Nullable Integer nextOffset) {
    /** The list of one group that follows units: a small pool, or a shard. */
    interface Source {
        Troubles page(int offset, int limit);
    }

    static TroubleList of(List<Source> groups, int offset, int limit) {
        List<Troubles> totals = groups.stream().map(group -> group.page(0, 0)).toList();
        var counts = new LinkedHashMap<String, Integer>();
        var units = new ArrayList<PoolView.Suspect>();
        int[] passedInGroup = new int[groups.size()];
        int passed = 0;
        long end = (long) offset + limit;
        for (Figures.Trouble trouble : Figures.Trouble.values()) {
            for (int group = 0; group < groups.size(); group++) {
                int count = totals.get(group).counts().getOrDefault(trouble, 0);
                int first = Math.max(0, offset - passed);
                int wanted = (int) Math.min(count, end - passed) - first;
                if (wanted > 0) {
                    groups.get(group)
                            .page(passedInGroup[group] + first, wanted)
                            .page()
                            .forEach(suspect -> units.add(PoolView.Suspect.of(suspect)));
                }
                if (count > 0) {
                    counts.merge(Words.of(trouble), count, Integer::sum);
                }
                passedInGroup[group] += count;
                passed += count;
            }
        }
        return new TroubleList(counts, units, end < passed ? (int) end : null);
    }
}
