package tidewell.gateway;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidewell.common.FleetRow;
import tidewell.common.InputException;
import tidewell.common.Names;
import tidewell.common.Table;
import tidewell.common.TextFiles;

/** @param id the battery's name in the maker's API */
record UnitRow(String unit, String pool, String id, int dischargeWatts, int chargeWatts) {
    static final int MAX_UNITS = 100_000;

    private static final int MAX_ID_LENGTH = 256;

    int ratedWatts() {
        return Math.max(dischargeWatts, chargeWatts);
    }

    /** A fleet table will do. Its rows of other makers are passed over. */
    static List<UnitRow> read(Path file, String maker) {
        var rows = new ArrayList<UnitRow>();
        var lineOfUnit = new HashMap<String, Long>();
        var lineOfId = new HashMap<String, Long>();
        Table.read(file, List.of("unit", "pool", "discharge_kw", "charge_kw"), table -> {
            if (!table.text("maker", maker).equals(maker)) {
                return;
            }
            var row = new UnitRow(
                    table.name("unit"),
                    table.text("pool"),
                    table.text("id", table.name("unit")),
                    FleetRow.thousandths(table, "discharge_kw", FleetRow.MAX_RATING_KW),
                    FleetRow.thousandths(table, "charge_kw", FleetRow.MAX_RATING_KW));
            Names.poolProblem(row.pool()).ifPresent(problem -> {
                throw table.error("pool", problem);
            });
            refuseRepeat(lineOfUnit, row.unit(), table);
            refuseRepeat(lineOfId, row.id(), table);
            if (row.id().length() > MAX_ID_LENGTH) {
                throw table.error("id", "it has over " + MAX_ID_LENGTH + " characters. Check the column.");
            } else if (rows.size() == MAX_UNITS) {
                throw table.error("a gateway serves up to " + MAX_UNITS + " units. Split the table, and run several.");
            }
            rows.add(row);
        });
        if (rows.isEmpty()) {
            throw new InputException(
                    file + " has no unit of the maker " + TextFiles.quote(maker) + ". Check both spellings.");
        }
        return rows;
    }

    private static void refuseRepeat(Map<String, Long> lines, String name, Table table) {
        Long earlier = lines.put(name, table.line());
        if (earlier != null) {
            throw table.error(TextFiles.quote(name) + " is on line " + earlier + " too. Give each battery one row.");
        }
    }
}
