package tidewell.node.oncall;

import java.util.ArrayList;
import java.util.List;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.edit.AreaParts;
import tidewell.catalog.placement.ShardSplitter;
import tidewell.common.TextFiles;
import tidewell.protocol.Shards;
import tidewell.protocol.log.LastingLoads;

/** Says which changes of the fleet wait for a log's loads to end. */
final class LoadFindings {
    private static final String ENDS = "It goes on once they are read with no load, or their revert_ms has passed."
            + " `tidewell troubles` lists those that are silent. If no timer ends it, start the agent again for this pool, or release"
            + " the inverter by hand and retire the unit.";

    private LoadFindings() {}

    static List<Finding> of(String log, LastingLoads loads, Directory directory) {
        String pool = Shards.poolOf(log);
        List<Finding> found = new ArrayList<>();
        if (loads.getMovingUnits() > 0) {
            found.add(
                    Finding.warning("a move waits for units that may still have a load of their old slot", ENDS, pool));
        }
        if (directory
                .poolRow(pool)
                .filter(row -> loads.getUnevenSplitsList()
                        .contains(ShardSplitter.heirsAwaited(new ShardTree(row), Shards.numberOf(log))))
                .isPresent()) {
            found.add(Finding.warning(
                    "a split waits, since silent units may keep more load than a new shard's share of a grid limit or of"
                            + " unfenced_kw",
                    ENDS,
                    pool));
        }
        if (loads.getOverdrawnAreasCount() > 0) {
            AreaParts.copiesIn(directory).entrySet().stream()
                    .filter(area -> loads.getOverdrawnAreasList().contains(area.getKey()))
                    .filter(area -> AreaParts.isHeldBack(area.getValue().values()))
                    .findFirst()
                    .ifPresent(area -> found.add(Finding.warning(
                            "no share of the limit of area " + TextFiles.quote(area.getKey())
                                    + " can rise, since units may still give more than their pool's share",
                            ENDS,
                            pool)));
        }
        return found;
    }
}
