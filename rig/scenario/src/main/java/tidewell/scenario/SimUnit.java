package tidewell.scenario;

import java.util.Map;
import java.util.function.ToDoubleFunction;
import tidewell.common.FleetRow;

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
        double dropSeconds,
        Hardware hardware,
        HouseDay day) {
    /** A unit whose house knows no day or night. */
    public SimUnit(
            FleetRow nameplate,
            double socPct,
            double latencyMillis,
            double deadMillis,
            double rampPctPerSecond,
            double tauMillis,
            double gain,
            double houseKw,
            double dropsPerHour,
            double dropSeconds,
            Hardware hardware) {
        this(
                nameplate,
                socPct,
                latencyMillis,
                deadMillis,
                rampPctPerSecond,
                tauMillis,
                gain,
                houseKw,
                dropsPerHour,
                dropSeconds,
                hardware,
                HouseDay.NONE);
    }

    /** A unit with ideal hardware. */
    public SimUnit(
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
        this(
                nameplate,
                socPct,
                latencyMillis,
                deadMillis,
                rampPctPerSecond,
                tauMillis,
                gain,
                houseKw,
                dropsPerHour,
                dropSeconds,
                Hardware.IDEAL);
    }

    /** This unit with other values in some columns. */
    public SimUnit with(Map<SimColumn, Double> values) {
        return with(nameplate, values);
    }

    SimUnit with(FleetRow told, Map<SimColumn, Double> values) {
        return of(told, column -> values.containsKey(column) ? values.get(column) : column.of(this));
    }

    static SimUnit of(FleetRow nameplate, ToDoubleFunction<SimColumn> values) {
        var hardware = new Hardware(
                values.applyAsDouble(SimColumn.REPORT_MS),
                values.applyAsDouble(SimColumn.METER_MS),
                values.applyAsDouble(SimColumn.METER_LAG_MS),
                values.applyAsDouble(SimColumn.METER_STEP_W),
                values.applyAsDouble(SimColumn.METER_GAIN),
                values.applyAsDouble(SimColumn.CYCLE_MS),
                values.applyAsDouble(SimColumn.OVERSHOOT_PCT),
                values.applyAsDouble(SimColumn.MIN_W),
                values.applyAsDouble(SimColumn.STEP_W),
                values.applyAsDouble(SimColumn.SETPOINT_STEP_W),
                values.applyAsDouble(SimColumn.REVERSE_MS),
                values.applyAsDouble(SimColumn.WAKE_MS),
                new Hardware.Counter(
                        values.applyAsDouble(SimColumn.COUNTER_MS),
                        values.applyAsDouble(SimColumn.COUNTER_LAG_MS),
                        values.applyAsDouble(SimColumn.COUNTER_STEP_WH)),
                new Hardware.Revert(
                        values.applyAsDouble(SimColumn.REVERT_MS),
                        values.applyAsDouble(SimColumn.COMMAND_DELAY_MS),
                        values.applyAsDouble(SimColumn.STATES_REVERT) > 0));
        var day = new HouseDay(
                values.applyAsDouble(SimColumn.SUN_KW),
                values.applyAsDouble(SimColumn.EVENING_KW),
                values.applyAsDouble(SimColumn.START_H));
        return new SimUnit(
                nameplate,
                values.applyAsDouble(SimColumn.SOC_PCT),
                values.applyAsDouble(SimColumn.LATENCY_MS),
                values.applyAsDouble(SimColumn.DEAD_MS),
                values.applyAsDouble(SimColumn.RAMP_PCT_S),
                values.applyAsDouble(SimColumn.TAU_MS),
                values.applyAsDouble(SimColumn.GAIN),
                values.applyAsDouble(SimColumn.HOUSE_KW),
                values.applyAsDouble(SimColumn.DROPS_PER_H),
                values.applyAsDouble(SimColumn.DROP_S),
                hardware.equals(Hardware.IDEAL) ? Hardware.IDEAL : hardware,
                day.equals(HouseDay.NONE) ? HouseDay.NONE : day);
    }
}
