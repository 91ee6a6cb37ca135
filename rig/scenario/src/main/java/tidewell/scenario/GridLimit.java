package tidewell.scenario;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tidewell.common.PoolRow;
import tidewell.common.Table;
import tidewell.common.TableWriter;
import tidewell.common.TextFiles;

/** The most that an area's units may deliver together, in scenario seconds. An end or a power that it lacks is infinite. */
public record GridLimit(String area, double fromSeconds, double untilSeconds, double upKw, double downKw) {
    private static final List<String> COLUMNS = List.of("area", "from_s", "until_s", "max_up_kw", "max_down_kw");

    static List<GridLimit> read(Path file, Set<String> areas) {
        List<GridLimit> limits = new ArrayList<>();
        Table.read(file, COLUMNS, row -> {
            var limit = new GridLimit(
                    row.text("area"),
                    row.number("from_s", 0, ScenarioReader.MAX_SECONDS, 0),
                    row.number("until_s", 0, ScenarioReader.MAX_SECONDS, Double.POSITIVE_INFINITY),
                    row.number("max_up_kw", 0, PoolRow.MAX_SOLD_KW, Double.POSITIVE_INFINITY),
                    row.number("max_down_kw", 0, PoolRow.MAX_SOLD_KW, Double.POSITIVE_INFINITY));
            if (!areas.contains(limit.area)) {
                throw row.error(
                        "area",
                        "no unit is in " + TextFiles.quote(limit.area)
                                + ". Correct the name, or give it in the fleet's column area.");
            }
            if (limit.untilSeconds <= limit.fromSeconds) {
                throw row.error("until_s", "this is not after from_s.");
            }
            if (Double.isInfinite(Math.min(limit.upKw, limit.downKw))) {
                throw row.error("it gives no power. Write 0 to allow none.");
            }
            limits.add(limit);
        });
        return List.copyOf(limits);
    }

    static void write(Path file, List<GridLimit> limits) {
        try (TableWriter table = TableWriter.create(file, COLUMNS)) {
            for (GridLimit limit : limits) {
                table.text(limit.area).number(limit.fromSeconds);
                writeIfFinite(limit.untilSeconds, table);
                limit.writePowersTo(table);
                table.endRow();
            }
        }
    }

    public void writePowersTo(TableWriter table) {
        writeIfFinite(upKw, table);
        writeIfFinite(downKw, table);
    }

    private static void writeIfFinite(double value, TableWriter table) {
        if (Double.isFinite(value)) {
            table.number(value);
        } else {
            table.empty();
        }
    }
}
