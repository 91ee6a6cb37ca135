package tidewell.scenario;

import java.util.List;
import java.util.stream.Stream;
import tidewell.input.FleetRow;
import tidewell.input.Table;
import tidewell.input.TableWriter;
import tidewell.input.TextFiles;

/** A unit of a scenario: what the dispatcher is told, and the physical truth that only the simulator may read. */
public record SimUnit(
        FleetRow nameplate,
        double socPct,
        double latencyMillis,
        double deadMillis,
        double rampPctPerSecond,
        double tauMillis,
        double gain,
        double houseKw,
        double dropsPerHour,
        double dropSeconds) {
    private static final List<String> SIM_COLUMNS = List.of(
            "sim_soc_pct",
            "sim_latency_ms",
            "sim_dead_ms",
            "sim_ramp_pct_s",
            "sim_tau_ms",
            "sim_gain",
            "sim_house_kw",
            "sim_drops_per_h",
            "sim_drop_s");
    private static final double MAX_MILLIS = 3_600_000;

    static final List<String> COLUMNS =
            Stream.concat(FleetRow.ALL_COLUMNS.stream(), SIM_COLUMNS.stream()).toList();

    static SimUnit parse(FleetRow nameplate, Table row) {
        return new SimUnit(
                nameplate,
                row.number("sim_soc_pct", 0, 100, 50),
                row.number("sim_latency_ms", 0, MAX_MILLIS, 60),
                row.number("sim_dead_ms", 0, MAX_MILLIS, 300),
                row.number("sim_ramp_pct_s", 0, 1e9, 100),
                row.number("sim_tau_ms", 0, MAX_MILLIS, 200),
                row.number("sim_gain", -10, 10, 1),
                row.number("sim_house_kw", -FleetRow.MAX_RATING_KW, FleetRow.MAX_RATING_KW, 0),
                row.number("sim_drops_per_h", 0, 36_000, 0.5),
                row.number("sim_drop_s", 0, 1e9, 30));
    }

    /** A misspelt column would silently leave the whole fleet at a default. */
    static void refuseUnknownColumns(Table table) {
        for (String column : table.columns()) {
            if (column.startsWith("sim_") && !SIM_COLUMNS.contains(column)) {
                throw table.error("the header has the unknown column " + TextFiles.quote(column)
                        + ". The simulator's columns are: " + String.join(", ", SIM_COLUMNS) + ".");
            }
        }
    }

    void writeTo(TableWriter table) {
        nameplate
                .writeTo(table)
                .number(socPct)
                .number(latencyMillis)
                .number(deadMillis)
                .number(rampPctPerSecond)
                .number(tauMillis)
                .number(gain)
                .number(houseKw)
                .number(dropsPerHour)
                .number(dropSeconds)
                .endRow();
    }
}
