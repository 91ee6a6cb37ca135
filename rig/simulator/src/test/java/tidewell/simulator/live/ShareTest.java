package tidewell.simulator.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.common.FleetRow;
import tidewell.common.InputException;
import tidewell.scenario.Scenario;
import tidewell.scenario.Share;
import tidewell.scenario.SimUnit;

class ShareTest {
    @Test
    void partsAreEvenCoverTheFleetAndSplitFewBatches(@TempDir Path folder) throws IOException {
        Path file = RunningSimulator.scenario(
                folder,
                IntStream.range(0, 1_000)
                        .mapToObj(i -> "u%d,%s,m%d,%s"
                                .formatted(i, i % 7 < 5 ? "p" : "q", i % 3, i % 10 == 0 ? "direct" : "cloud"))
                        .toList());
        List<List<FleetRow>> parts = IntStream.range(0, 4)
                .mapToObj(i -> new Share(i, 4)
                        .load(file).fleet().stream().map(SimUnit::nameplate).toList())
                .toList();

        assertThat(parts.stream().flatMap(List::stream)).hasSize(1_000).doesNotHaveDuplicates();
        assertThat(parts)
                .allSatisfy(part -> assertThat(part)
                        .hasSize(250)
                        .filteredOn(FleetRow::direct)
                        .hasSize(25));
        List<SimUnit> fleet = Scenario.load(file).fleet();
        int[] dealt = Share.deal(fleet, 4);
        for (int i = 0; i < dealt.length; i++) {
            assertThat(parts.get(dealt[i])).contains(fleet.get(i).nameplate());
        }
        long batches = parts.stream()
                .mapToLong(part -> part.stream()
                        .filter(row -> !row.direct())
                        .map(row -> row.pool() + row.maker())
                        .distinct()
                        .count())
                .sum();
        assertThat(batches).isLessThanOrEqualTo(6 + 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"4/4", "0/0", "-1/2", "1", "a/b", ""})
    void refusesWhatIsNotAPart(String text) {
        assertThatThrownBy(() -> Share.parse(text))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("I/N");
    }
}
