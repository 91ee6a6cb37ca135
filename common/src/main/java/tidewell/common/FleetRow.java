package tidewell.common;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The columns of a fleet table that the dispatcher is told.
 *
 * @param meterLagMillis how late the meter shows a value, by the maker's data sheet
 * @param commandGapMillis the least time that the maker allows between two changes of setpoint
 * @param meterErrorPermille the most that the meter is off, by that data sheet, or 0 if that is not known
 * @param area of the grid, or empty
 */
public record FleetRow(
        String unit,
        String pool,
        String maker,
        Link link,
        int dischargeWatts,
        int chargeWatts,
        int capacityWattHours,
        int meterLagMillis,
        int commandGapMillis,
        int meterErrorPermille,
        RevertTimes revert,
        SlowLimits slow,
        String area) {
    public static final String METER_ERROR = "meter_error_pct";

    /** What every table that enrols a unit must have. */
    public static final List<String> COLUMNS =
            List.of("unit", "pool", "maker", "link", "discharge_kw", "charge_kw", "capacity_kwh");

    /** Those, and the ones that have a default. */
    public static final List<String> ALL_COLUMNS = Stream.concat(
                    COLUMNS.stream(),
                    Stream.of(
                            "meter_lag_ms",
                            "command_gap_ms",
                            METER_ERROR,
                            RevertTimes.REVERT,
                            RevertTimes.COMMAND_DELAY,
                            SlowLimits.READING_EVERY,
                            SlowLimits.WRITES_PER_DAY))
            .toList();

    public static final int MAX_METER_LAG_MILLIS = 60_000;
    public static final int MAX_COMMAND_GAP_MILLIS = 3_600_000;
    public static final double MAX_METER_ERROR_PCT = 20;
    public static final int MAX_UNITS = 5_000_000;
    public static final int MAX_UPLOAD_BYTES = 400 << 20;
    public static final double MAX_RATING_KW = 100_000;
    public static final double MAX_CAPACITY_KWH = 2_000_000;

    public enum Link {
        /** Shares its maker's links. */
        CLOUD,
        /** Has sockets of its own. */
        DIRECT
    }

    /** A unit whose meter is prompt, and which takes a new setpoint at any time. */
    public FleetRow(
            String unit,
            String pool,
            String maker,
            Link link,
            int dischargeWatts,
            int chargeWatts,
            int capacityWattHours) {
        this(
                unit,
                pool,
                maker,
                link,
                dischargeWatts,
                chargeWatts,
                capacityWattHours,
                0,
                0,
                0,
                RevertTimes.NONE,
                SlowLimits.NONE,
                "");
    }

    public FleetRow in(String otherArea) {
        return new FleetRow(
                unit,
                pool,
                maker,
                link,
                dischargeWatts,
                chargeWatts,
                capacityWattHours,
                meterLagMillis,
                commandGapMillis,
                meterErrorPermille,
                revert,
                slow,
                otherArea);
    }

    public boolean direct() {
        return link == Link.DIRECT;
    }

    /** Writes the cells of {@link #ALL_COLUMNS}, and leaves the row open. */
    public TableWriter writeTo(TableWriter table) {
        return slow.writeTo(revert.writeTo(writeRequiredTo(table)
                .whole(meterLagMillis)
                .whole(commandGapMillis)
                .number(meterErrorPermille / 10.0)));
    }

    /** The same for {@link #COLUMNS}. */
    public TableWriter writeRequiredTo(TableWriter table) {
        return table.text(unit)
                .text(pool)
                .text(maker)
                .text(Words.of(link))
                .number(dischargeWatts / 1000.0)
                .number(chargeWatts / 1000.0)
                .number(capacityWattHours / 1000.0);
    }

    /** A rating in kW or kWh, as whole watts or watt-hours. */
    public static int thousandths(Table row, String column, double max) {
        return (int) Math.round(row.number(column, 0.001, max) * 1000);
    }

    /** A time in whole milliseconds, rounded up, which is 0 where none is given. */
    public static int millis(Table row, String column, int max) {
        return (int) Math.ceil(row.number(column, 0, max, 0));
    }

    /** Rounded up, and 0 where none is given. */
    public static int meterErrorPermille(Table row) {
        double pct = row.number(METER_ERROR, 0, MAX_METER_ERROR_PCT, 0);
        if (pct > 0 && pct < 0.1) {
            throw row.error(
                    METER_ERROR,
                    "no such meter is within " + Numbers.plain(pct) + "%. Write a percentage, such as 1 for 1%.");
        }
        return permille(pct);
    }

    /** Rounded up. */
    public static int permille(double pct) {
        return (int) Math.ceil(pct * 10 - 1e-9);
    }

    /** Reads the rows of one table, and remembers them in order to refuse a repeat. */
    public static final class Parser {
        private final Predicate<String> poolExists;
        private final Map<String, Long> lines = new HashMap<>();

        /** Millions of rows share one string for each pool. */
        private final Map<String, String> pools = new HashMap<>();

        private final Map<String, FirstUse> makers = new HashMap<>();

        private final Map<String, FirstUse> areas = new HashMap<>();

        private record FirstUse(String spelling, long line) {}

        public Parser(Predicate<String> poolExists) {
            this.poolExists = poolExists;
        }

        public FleetRow parse(Table row) {
            if (lines.isEmpty()) {
                Headings.refuseLookalikes(row, ALL_COLUMNS);
            }
            String unit = row.name("unit");
            Long earlier = lines.put(unit, row.line());
            if (earlier != null) {
                throw row.error(
                        "unit",
                        TextFiles.quote(unit) + " is a duplicate of line " + earlier
                                + ". Give each unit one row and a name of its own.");
            }
            if (lines.size() > MAX_UNITS) {
                throw row.error("there are more than " + MAX_UNITS + " units. Split the table.");
            }
            String pool = row.text("pool");
            if (!poolExists.test(pool)) {
                throw row.error(
                        "pool",
                        TextFiles.quote(pool) + " is an unknown pool. Correct the name, or add the pool first.");
            }
            return new FleetRow(
                    unit,
                    pools.computeIfAbsent(pool, first -> first),
                    spelt(row, "maker", makers),
                    row.choice("link", Link.class),
                    thousandths(row, "discharge_kw", MAX_RATING_KW),
                    thousandths(row, "charge_kw", MAX_RATING_KW),
                    thousandths(row, "capacity_kwh", MAX_CAPACITY_KWH),
                    millis(row, "meter_lag_ms", MAX_METER_LAG_MILLIS),
                    millis(row, "command_gap_ms", MAX_COMMAND_GAP_MILLIS),
                    meterErrorPermille(row),
                    RevertTimes.in(row),
                    SlowLimits.in(row),
                    row.has(Labels.AREA) && !row.text(Labels.AREA).equals(Labels.NONE)
                            ? spelt(row, Labels.AREA, areas)
                            : "");
        }

        public int count() {
            return lines.size();
        }

        /** A second spelling would be a failure domain or an area of its own. */
        private static String spelt(Table row, String column, Map<String, FirstUse> known) {
            String name = row.name(column);
            FirstUse first = known.computeIfAbsent(Names.folded(name), _ -> new FirstUse(name, row.line()));
            if (!first.spelling().equals(name)) {
                throw row.error(column, Names.respelt(name, first.spelling(), "line " + first.line()));
            }
            return first.spelling();
        }
    }
}
