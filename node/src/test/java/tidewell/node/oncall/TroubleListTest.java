package tidewell.node.oncall;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.planner.model.Figures.Trouble.METER_WRONG;
import static tidewell.planner.model.Figures.Trouble.SILENT;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.model.Figures.Suspect;
import tidewell.planner.model.Troubles;

class TroubleListTest {
    private static final List<TroubleList.Source> SHARDS = List.of(
            shard(),
            shard(new Suspect("a1", METER_WRONG), new Suspect("a2", SILENT), new Suspect("a3", SILENT)),
            shard(new Suspect("b1", METER_WRONG), new Suspect("b2", METER_WRONG), new Suspect("b3", SILENT)));

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4, 6, 100})
    void pagesOfAnySizeListEveryUnitOnceWorstFirst(int limit) {
        var listed = new ArrayList<String>();
        for (Integer offset = 0; offset != null; ) {
            TroubleList page = TroubleList.of(SHARDS, offset, limit);
            assertThat(page.counts()).isEqualTo(Map.of("meter_wrong", 3, "silent", 3));
            assertThat(page.units()).hasSizeBetween(1, limit);
            page.units().forEach(unit -> listed.add(unit.unit()));
            offset = page.nextOffset();
        }

        assertThat(listed).containsExactly("a1", "b1", "b2", "a2", "a3", "b3");
    }

    private static TroubleList.Source shard(Suspect... all) {
        return (offset, limit) -> new Troubles(
                Stream.of(all).collect(toMap(Suspect::trouble, _ -> 1, Integer::sum)),
                Stream.of(all).skip(offset).limit(limit).toList());
    }
}
