package tidewell.checker;

import static tidewell.checker.Cell.NONE;
import static tidewell.checker.Cell.whole;

import java.util.List;
import tidewell.checker.UnitHistory.Command;
import tidewell.checker.UnitHistory.Delivery;
import tidewell.checker.UnitHistory.Outcome;
import tidewell.checker.UnitHistory.Settled;
import tidewell.common.Table;

/**
 * The tables with rows for each unit and revision, and how a row is held as whole numbers. The first three
 * numbers are always the unit, the epoch and the revision.
 */
enum UnitTable {
    COMMANDS("commands", "token setpoint_w arrived_us handled_us outcome", 2) {
        @Override
        void packValues(Table row, long[] packed) {
            packed[3] = whole(row, "token");
            packed[4] = fixed(row, "setpoint_w", FINE);
            packed[5] = fixed(row, "arrived_us", 1);
            packed[6] = fixed(row, "handled_us", 1);
            packed[7] = switch (row.text("outcome", "")) {
                case "applied" -> 0;
                case "lost" -> 1;
                default -> 2;
            };
            packed[8] =
                    row.has("shard") ? row.whole("shard", LogSummary.NO_SHARD, Integer.MAX_VALUE) : LogSummary.NO_SHARD;
            packed[9] = row.has("shard_token") ? whole(row, "shard_token") : 0;
        }

        @Override
        void unpack(long[] packed, UnitHistory.Rows into) {
            into.commands().add(command(packed));
        }
    },
    REPORTS("reports", "delivered_w in_force_ms", 1) {
        @Override
        void packValues(Table row, long[] packed) {
            packDelivery(row, packed);
            packed[5] = joules(row, "fall_up_j") - joules(row, "fall_down_j");
        }

        @Override
        void unpack(long[] packed, UnitHistory.Rows into) {
            into.recorded().add(delivery(packed));
            if (packed[5] != 0) {
                into.fallJoules().add(packed[5]);
            }
        }
    },
    INTERRUPTED("interrupted", "delivered_w in_force_ms", 0) {
        @Override
        void packValues(Table row, long[] packed) {
            packDelivery(row, packed);
        }

        @Override
        void unpack(long[] packed, UnitHistory.Rows into) {
            into.interrupted().add(delivery(packed));
        }
    },
    SETTLEMENT("settlement", "delivered_w in_force_ms setpoint_w", 0) {
        @Override
        void packValues(Table row, long[] packed) {
            packDelivery(row, packed);
            packed[5] = fixed(row, "setpoint_w", FINE);
        }

        @Override
        void unpack(long[] packed, UnitHistory.Rows into) {
            into.settled().add(new Settled(real(packed[5], FINE), delivery(packed)));
        }
    };

    /** Watts and milliseconds are held in steps of one part in this, which keeps halves exact. */
    private static final int FINE = 64;

    private static final List<Outcome> OUTCOMES = List.of(Outcome.APPLIED, Outcome.LOST, Outcome.REFUSED);

    final String folder;
    private final String valueColumns;
    private final int optionalColumns;

    UnitTable(String folder, String valueColumns, int optionalColumns) {
        this.optionalColumns = optionalColumns;
        this.folder = folder;
        this.valueColumns = valueColumns;
    }

    abstract void packValues(Table row, long[] packed);

    abstract void unpack(long[] packed, UnitHistory.Rows into);

    List<String> columns() {
        return List.of(("pool unit epoch revision " + valueColumns).split(" ", -1));
    }

    /** The unit's number stands for its name and its pool. */
    long[] newRow() {
        return new long[columns().size() - 1 + optionalColumns];
    }

    void pack(int unit, Table row, long[] packed) {
        packed[0] = unit;
        packed[1] = whole(row, "epoch");
        packed[2] = whole(row, "revision");
        packValues(row, packed);
    }

    static Command command(long[] packed) {
        return new Command(
                packed[3],
                (int) packed[8],
                packed[9],
                real(packed[4], FINE),
                real(packed[5], 1),
                real(packed[6], 1),
                OUTCOMES.get((int) packed[7]));
    }

    private static void packDelivery(Table row, long[] packed) {
        packed[3] = fixed(row, "delivered_w", FINE);
        packed[4] = fixed(row, "in_force_ms", FINE);
    }

    private static long joules(Table row, String column) {
        return row.has(column) ? row.whole(column, 0, 0xFFFF_FFFFL) : 0;
    }

    private static Delivery delivery(long[] packed) {
        return new Delivery(real(packed[3], FINE), real(packed[4], FINE));
    }

    private static long fixed(Table row, String column, int steps) {
        double value = Cell.real(row, column);
        return Double.isNaN(value) ? NONE : Math.round(value * steps);
    }

    private static double real(long fixed, int steps) {
        return fixed == NONE ? Double.NaN : (double) fixed / steps;
    }
}
