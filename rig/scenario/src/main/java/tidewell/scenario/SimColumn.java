package tidewell.scenario;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import tidewell.common.FleetRow;
import tidewell.common.RevertTimes;
import tidewell.common.Table;
import tidewell.common.TableWriter;
import tidewell.common.TextFiles;
import tidewell.common.Yaml;

/** The columns of a fleet table that only the simulator may read, each with its range and its default. */
public enum SimColumn {
    SOC_PCT(0, 100, 50),
    LATENCY_MS(0, 3_600_000, 60),
    DEAD_MS(0, 3_600_000, 300),
    RAMP_PCT_S(0, 1e9, 100),
    TAU_MS(0, 3_600_000, 200),
    GAIN(-10, 10, 1),
    HOUSE_KW(-FleetRow.MAX_RATING_KW, FleetRow.MAX_RATING_KW, 0),
    DROPS_PER_H(0, 36_000, 0.5),
    DROP_S(0, 1e9, 30),
    REPORT_MS(0, 10_000, 500),
    METER_MS(0, 3_600_000, 0),
    METER_LAG_MS(0, 600_000, 0),
    METER_STEP_W(0, 1e8, 1),
    METER_GAIN(-10, 10, 1),
    CYCLE_MS(0, 3_600_000, 0),
    OVERSHOOT_PCT(0, 99, 0),
    MIN_W(0, 1e8, 0),
    STEP_W(0, 1e8, 1),
    SETPOINT_STEP_W(1, 1e8, 1),
    REVERSE_MS(0, 3_600_000, 0),
    WAKE_MS(0, 3_600_000, 0),
    COUNTER_MS(0, 3_600_000, 0),
    COUNTER_LAG_MS(0, 600_000, 0),
    COUNTER_STEP_WH(0, 1e6, 0),
    REVERT_MS(0, RevertTimes.MAX_REVERT_MILLIS, 0),
    COMMAND_DELAY_MS(0, RevertTimes.MAX_COMMAND_DELAY_MILLIS, 0),
    STATES_REVERT(0, 1, 1),
    SUN_KW(0, FleetRow.MAX_RATING_KW, 0),
    EVENING_KW(0, FleetRow.MAX_RATING_KW, 0),
    START_H(0, 1e6, 0);

    static final List<String> HEADERS =
            Arrays.stream(values()).map(SimColumn::header).toList();

    final double min;
    final double max;
    final double fallback;
    private final String header = "sim_" + name().toLowerCase(Locale.ROOT);

    SimColumn(double min, double max, double fallback) {
        this.min = min;
        this.max = max;
        this.fallback = fallback;
    }

    public String header() {
        return header;
    }

    /** The columns of {@link Hardware} and {@link HouseDay} are written only where they say something. */
    boolean isHardware() {
        return compareTo(REPORT_MS) >= 0;
    }

    double read(Table row) {
        return isNever(row.text(header, "")) ? Double.POSITIVE_INFINITY : row.number(header, min, max, fallback);
    }

    double read(Yaml value) {
        return isNever(value.text()) ? Double.POSITIVE_INFINITY : value.number(min, max);
    }

    private boolean isNever(String text) {
        return this == REVERT_MS && text.equalsIgnoreCase(RevertTimes.NEVER_WORD);
    }

    void write(SimUnit unit, TableWriter table) {
        if (of(unit) == Double.POSITIVE_INFINITY) {
            table.text(RevertTimes.NEVER_WORD);
        } else {
            table.number(of(unit));
        }
    }

    double of(SimUnit unit) {
        return switch (this) {
            case SOC_PCT -> unit.socPct();
            case LATENCY_MS -> unit.latencyMillis();
            case DEAD_MS -> unit.deadMillis();
            case RAMP_PCT_S -> unit.rampPctPerSecond();
            case TAU_MS -> unit.tauMillis();
            case GAIN -> unit.gain();
            case HOUSE_KW -> unit.houseKw();
            case SUN_KW -> unit.day().sunKw();
            case EVENING_KW -> unit.day().eveningKw();
            case START_H -> unit.day().startHour();
            case DROPS_PER_H -> unit.dropsPerHour();
            case DROP_S -> unit.dropSeconds();
            case REPORT_MS -> unit.hardware().reportMillis();
            case METER_MS -> unit.hardware().meterMillis();
            case METER_LAG_MS -> unit.hardware().meterLagMillis();
            case METER_STEP_W -> unit.hardware().meterStepWatts();
            case METER_GAIN -> unit.hardware().meterGain();
            case CYCLE_MS -> unit.hardware().cycleMillis();
            case OVERSHOOT_PCT -> unit.hardware().overshootPct();
            case MIN_W -> unit.hardware().minWatts();
            case STEP_W -> unit.hardware().stepWatts();
            case SETPOINT_STEP_W -> unit.hardware().setpointStepWatts();
            case REVERSE_MS -> unit.hardware().reverseMillis();
            case WAKE_MS -> unit.hardware().wakeMillis();
            case COUNTER_MS -> unit.hardware().counter().refreshMillis();
            case COUNTER_LAG_MS -> unit.hardware().counter().lagMillis();
            case COUNTER_STEP_WH -> unit.hardware().counter().stepWattHours();
            case REVERT_MS -> unit.hardware().revert().timerMillis();
            case COMMAND_DELAY_MS -> unit.hardware().revert().commandDelayMillis();
            case STATES_REVERT -> unit.hardware().revert().stated() ? 1 : 0;
        };
    }

    /** A misspelt column would silently leave the whole fleet at a default. */
    static void refuseUnknown(Table table) {
        for (String column : table.columns()) {
            if (column.startsWith("sim_") && !HEADERS.contains(column)) {
                throw table.error("the header has the unknown column " + TextFiles.quote(column)
                        + ". The simulator's columns are: " + String.join(", ", HEADERS) + ".");
            }
        }
    }
}
