package tidewell.lab;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tidewell.common.TableWriter;
import tidewell.planner.model.Figures;

/** What a trial's pool could hold, with the columns of the record's series that {@code tidewell offer} reads. */
final class CoverSeries {
    static final int STEP_MILLIS = 10_000;

    private static final Instant FIRST_MONDAY = Instant.parse("2027-03-01T00:00:00Z");
    private static final List<String> COLUMNS = List.of(
            "time",
            "firm_up_kw",
            "in_time_up_kw",
            "lasting_up_kw",
            "energy_up_kwh",
            "firm_down_kw",
            "in_time_down_kw",
            "lasting_down_kw",
            "energy_down_kwh");

    private record Row(long millis, Figures.Direction up, Figures.Direction down) {}

    private final List<Row> rows = new ArrayList<>();

    void add(long millis, Figures figures) {
        rows.add(new Row(millis, figures.up(), figures.down()));
    }

    /** @param startHour of the scenario, as its houses have it */
    void write(Path file, double startHour) {
        try (TableWriter table = TableWriter.create(file, COLUMNS)) {
            for (Row row : rows) {
                table.text(FIRST_MONDAY
                        .plusMillis(Math.round(startHour * 3_600_000) + row.millis)
                        .toString());
                Stream.of(row.up, row.down)
                        .forEach(way -> table.number(way.firmWatts() / 1e3)
                                .number(way.inTimeWatts() / 1e3)
                                .number(way.lastingWatts() / 1e3)
                                .number(way.energyWattHours() / 1e3));
                table.endRow();
            }
        }
    }
}
