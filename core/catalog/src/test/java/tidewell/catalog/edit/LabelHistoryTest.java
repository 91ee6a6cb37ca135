package tidewell.catalog.edit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.catalog.wire.UnitRow;

@Tag("slow")
class LabelHistoryTest {
    private UnitRow row = UnitRow.getDefaultInstance();

    private void label(long micros, String area, Map<String, String> labels) {
        var edited = row.toBuilder().clearLabels().putAllLabels(labels);
        edited.getUnitBuilder().setArea(area);
        row = LabelHistory.noted(row, edited.build(), micros);
    }

    private Map<String, String> at(long micros) {
        return LabelHistory.of(row).floorEntry(micros).getValue();
    }

    @Test
    void eachLabelCountsFromItsChangeButAFirstConnectionAlsoBefore() {
        label(10, "", Map.of("connection_id", "A", "group", "g"));
        label(20, "east", Map.of("connection_id", "B"));

        assertThat(at(9)).isEqualTo(Map.of("connection_id", "A"));
        assertThat(at(19)).isEqualTo(Map.of("connection_id", "A", "group", "g"));
        assertThat(at(20)).isEqualTo(Map.of("connection_id", "B", "area", "east"));
    }

    @Test
    void whatThereIsNoRoomForIsUnknownAndNeverAnotherValue() {
        for (int day = 1; day <= 500; day++) {
            label(day, "", Map.of("connection_id", "A", "tag_day", "day " + day));
        }

        assertThat(row.getSerializedSize()).isLessThan(1_200);
        assertThat(at(480)).containsEntry("tag_day", "day 480");
        for (int day = 1; day <= 500; day++) {
            assertThat(at(day)).containsEntry("connection_id", "A");
            assertThat(at(day).get("tag_day")).isIn("day " + day, "(unknown)");
        }
    }
}
