package tidewell.scenario;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidewell.common.FleetRow;
import tidewell.common.Labels;
import tidewell.common.RevertTimes;
import tidewell.common.SlowLimits;
import tidewell.common.TableWriter;

/** Writes a fleet. Columns about hardware are left out where all units have the default, so older versions read it. */
public final class FleetTable {
    private FleetTable() {}

    public static void write(Path file, List<SimUnit> fleet) {
        boolean hasDataSheets = fleet.stream()
                .map(SimUnit::nameplate)
                .anyMatch(row -> row.meterLagMillis() > 0
                        || row.commandGapMillis() > 0
                        || row.meterErrorPermille() > 0
                        || !row.revert().equals(RevertTimes.NONE)
                        || !row.slow().equals(SlowLimits.NONE));
        List<SimColumn> physical = Arrays.stream(SimColumn.values())
                .filter(column ->
                        !column.isHardware() || fleet.stream().anyMatch(unit -> column.of(unit) != column.fallback))
                .toList();
        List<String> header = new ArrayList<>(hasDataSheets ? FleetRow.ALL_COLUMNS : FleetRow.COLUMNS);
        boolean hasAreas =
                fleet.stream().anyMatch(unit -> !unit.nameplate().area().isEmpty());
        if (hasAreas) {
            header.add(Labels.AREA);
        }
        physical.forEach(column -> header.add(column.header()));
        try (TableWriter table = TableWriter.create(file, header)) {
            for (SimUnit unit : fleet) {
                if (hasDataSheets) {
                    unit.nameplate().writeTo(table);
                } else {
                    unit.nameplate().writeRequiredTo(table);
                }
                if (hasAreas) {
                    table.text(unit.nameplate().area());
                }
                physical.forEach(column -> column.write(unit, table));
                table.endRow();
            }
        }
    }
}
