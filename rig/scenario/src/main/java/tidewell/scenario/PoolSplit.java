package tidewell.scenario;

import java.util.List;
import java.util.Set;
import tidewell.common.Range;
import tidewell.common.TextFiles;
import tidewell.common.Yaml;

/** At this time the desk asks for a pool to have so many shards. */
public record PoolSplit(
        @Range(max = ScenarioReader.MAX_SECONDS) double atSeconds,
        String pool,
        @Range(min = 2, max = ScenarioReader.MAX_SHARDS) int shards) {
    static List<PoolSplit> read(List<Yaml> written, Set<String> pools) {
        return written.stream().map(one -> read(one, pools)).toList();
    }

    private static PoolSplit read(Yaml written, Set<String> pools) {
        PoolSplit split = written.as(PoolSplit.class);
        if (!pools.contains(split.pool)) {
            throw written.get("pool").error(TextFiles.quote(split.pool) + " is an unknown pool. Correct the name.");
        }
        return split;
    }
}
