package tidewell.scenario;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tidewell.common.FleetRow;
import tidewell.common.RevertTimes;
import tidewell.common.SlowLimits;
import tidewell.common.TextFiles;
import tidewell.common.Yaml;

/** A recipe's {@code columns}: values that every unit gets, or every unit of a maker, whatever was drawn for it. */
final class FleetColumns {
    private static final String METER_LAG = "meter_lag_ms";

    private final Map<SimColumn, Double> physical = new EnumMap<>(SimColumn.class);
    private final Map<String, Integer> told = new HashMap<>();

    FleetColumns(Map<String, Yaml> columns) {
        columns.forEach(this::add);
        // A data sheet may be off by a quarter at most, so the one that is left out follows the other.
        Double trueLagMillis = physical.get(SimColumn.METER_LAG_MS);
        if (trueLagMillis != null) {
            told.putIfAbsent(METER_LAG, Math.clamp(Math.round(trueLagMillis), 0, FleetRow.MAX_METER_LAG_MILLIS));
        } else if (told.containsKey(METER_LAG)) {
            physical.put(SimColumn.METER_LAG_MS, (double) told.get(METER_LAG));
        }
        if (told.containsKey(SlowLimits.READING_EVERY)) {
            physical.putIfAbsent(SimColumn.METER_MS, (double) told.get(SlowLimits.READING_EVERY));
        }
    }

    SimUnit apply(SimUnit unit) {
        if (physical.isEmpty() && told.isEmpty()) {
            return unit;
        }
        FleetRow row = unit.nameplate();
        return unit.with(
                new FleetRow(
                        row.unit(),
                        row.pool(),
                        row.maker(),
                        row.link(),
                        told.getOrDefault("discharge_kw", row.dischargeWatts()),
                        told.getOrDefault("charge_kw", row.chargeWatts()),
                        told.getOrDefault("capacity_kwh", row.capacityWattHours()),
                        told.getOrDefault(METER_LAG, row.meterLagMillis()),
                        told.getOrDefault("command_gap_ms", row.commandGapMillis()),
                        told.getOrDefault(FleetRow.METER_ERROR, row.meterErrorPermille()),
                        new RevertTimes(
                                told.getOrDefault(
                                        RevertTimes.REVERT, row.revert().revertMillis()),
                                told.getOrDefault(
                                        RevertTimes.COMMAND_DELAY, row.revert().commandDelayMillis())),
                        new SlowLimits(
                                told.getOrDefault(
                                        SlowLimits.READING_EVERY, row.slow().readingEveryMillis()),
                                told.getOrDefault(
                                        SlowLimits.WRITES_PER_DAY, row.slow().writesPerDay())),
                        row.area()),
                physical);
    }

    private void add(String name, Yaml value) {
        switch (name) {
            case "discharge_kw", "charge_kw" -> told.put(name, thousandths(value, FleetRow.MAX_RATING_KW));
            case "capacity_kwh" -> told.put(name, thousandths(value, FleetRow.MAX_CAPACITY_KWH));
            case METER_LAG -> told.put(name, (int) value.whole(0, FleetRow.MAX_METER_LAG_MILLIS));
            case "command_gap_ms" -> told.put(name, (int) value.whole(0, FleetRow.MAX_COMMAND_GAP_MILLIS));
            case RevertTimes.REVERT ->
                told.put(
                        name,
                        value.text().equalsIgnoreCase(RevertTimes.NEVER_WORD)
                                ? RevertTimes.NEVER
                                : (int) value.whole(0, RevertTimes.MAX_REVERT_MILLIS));
            case RevertTimes.COMMAND_DELAY ->
                told.put(name, (int) value.whole(0, RevertTimes.MAX_COMMAND_DELAY_MILLIS));
            case SlowLimits.READING_EVERY -> told.put(name, (int) value.whole(0, SlowLimits.MAX_READING_EVERY_MILLIS));
            case SlowLimits.WRITES_PER_DAY ->
                told.put(name, (int) value.whole(SlowLimits.LEAST_WRITES_PER_DAY, SlowLimits.MAX_WRITES_PER_DAY));
            case FleetRow.METER_ERROR ->
                told.put(name, FleetRow.permille(value.number(0, FleetRow.MAX_METER_ERROR_PCT)));
            default -> {
                SimColumn column = Arrays.stream(SimColumn.values())
                        .filter(known -> known.header().equals(name))
                        .findAny()
                        .orElseThrow(() -> value.error(TextFiles.quote(name)
                                + " is not a column of numbers in a fleet. Use any of: " + String.join(", ", names())
                                + "."));
                physical.put(column, column.read(value));
            }
        }
    }

    private static List<String> names() {
        return Stream.concat(
                        FleetRow.ALL_COLUMNS.stream().dropWhile(name -> !name.equals("discharge_kw")),
                        SimColumn.HEADERS.stream())
                .toList();
    }

    private static int thousandths(Yaml value, double max) {
        return (int) Math.round(value.number(0.001, max) * 1000);
    }
}
