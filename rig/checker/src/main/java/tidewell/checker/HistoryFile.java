package tidewell.checker;

import static tidewell.checker.Cell.real;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tidewell.checker.Findings.RowDoubt;
import tidewell.checker.UnitHistory.Command;
import tidewell.checker.UnitHistory.Outcome;
import tidewell.common.InputException;
import tidewell.common.Table;

/** One file of a large table, once read: its summary, and its rows packed by batch of units. */
final class HistoryFile {
    static final int UNITS_PER_BATCH = 128;

    final Summary summary = new Summary();

    private final Drill drill;
    private final Path path;
    private final Map<Integer, PackedRows> batches = new HashMap<>();
    private @Nullable UnitTable table;

    HistoryFile(Drill drill, Path path) {
        this.drill = drill;
        this.path = path;
    }

    HistoryFile readPower() {
        return read(List.of("pool", "t_us", "delivered_kw", "up_kw", "down_kw"), row -> {
            double micros = real(row, "t_us");
            double deliveredKw = real(row, "delivered_kw");
            double upKw = real(row, "up_kw");
            double downKw = real(row, "down_kw");
            if (!drill.hasPool(row.text("pool", ""))) {
                stray(row);
            } else if (!isIdle(micros, deliveredKw)
                    && micros % Rules.TICK_MICROS == 0
                    && Double.isFinite(deliveredKw + upKw + downKw)) {
                summary.pool(row.text("pool"))
                        .power
                        .add((long) micros, PowerSums.Sample.ofKw(deliveredKw, upKw, downKw));
            }
        });
    }

    HistoryFile readAreas() {
        return read(List.of("area", "t_us", "delivered_kw"), row -> {
            long micros = row.whole("t_us", 0, Long.MAX_VALUE);
            double deliveredKw = row.number("delivered_kw");
            if (!isIdle((double) micros, deliveredKw)) {
                summary.area(row.text("area")).add(micros, PowerSums.Sample.ofKw(deliveredKw, 0, 0));
            }
        });
    }

    /** Waiting for the units to link may take as long as the run, and says nothing. */
    private boolean isIdle(double micros, double deliveredKw) {
        return deliveredKw == 0 && micros < drill.clock(drill.scenario.firstTargetSeconds() - 1);
    }

    /** Traces are only drawn, so a damaged file costs its plots and raises no doubt. */
    HistoryFile readTraces() {
        read(
                List.of("t_us", "unit", "delivered_w", "soc_pct"),
                row -> summary.trace(
                        row.text("unit"),
                        new Summary.TracePoint(row.number("t_us"), row.number("delivered_w"), row.number("soc_pct"))));
        HistoryFile plots = new HistoryFile(drill, path);
        plots.summary.traces.putAll(summary.traces);
        return plots;
    }

    /**
     * Keeps the rows of the wanted batches. The summary covers every row of the units that are {@code held}. A pool's
     * settlement also has other simulators' units, which are left to them.
     */
    HistoryFile readUnits(UnitTable kind, IntPredicate held, IntPredicate wanted) {
        table = kind;
        long[] packed = kind.newRow();
        return read(kind.columns(), row -> {
            int unit = drill.unitNumber(row.text("unit", ""), row.text("pool", ""));
            if (unit < 0 || !held.test(unit)) {
                if (unit < 0 || kind != UnitTable.SETTLEMENT) {
                    stray(row);
                }
                return;
            }
            kind.pack(unit, row, packed);
            if (kind == UnitTable.COMMANDS) {
                noteToken(unit, UnitTable.command(packed));
            }
            if (wanted.test(unit / UNITS_PER_BATCH)) {
                batches.computeIfAbsent(unit / UNITS_PER_BATCH, _ -> new PackedRows(packed.length))
                        .add(packed);
            }
        });
    }

    /** Adds this file's rows to the histories of one batch, which are in order of unit number. */
    void unpack(int batch, List<UnitHistory> histories) {
        PackedRows rows = batches.get(batch);
        UnitTable kind = table;
        if (rows != null && kind != null) {
            rows.forEach(row -> kind.unpack(
                    row, histories.get((int) row[0] % UNITS_PER_BATCH).at(new Revision(row[1], row[2]))));
        }
    }

    private void noteToken(int unit, Command command) {
        if (command.outcome() != Outcome.LOST && Double.isFinite(command.handledMicros())) {
            PoolSummary pool = summary.pool(drill.units.get(unit).nameplate().pool());
            double micros = drill.operatorMicros(unit, command.handledMicros());
            pool.log(LogSummary.NO_SHARD).heard(command.token(), micros);
            if (command.shard() != LogSummary.NO_SHARD) {
                pool.log(command.shard()).heard(command.shardToken(), micros);
            }
        }
    }

    private void stray(Table row) {
        summary.findings.doubt(RowDoubt.STRAY, path + " line " + row.line());
    }

    private HistoryFile read(List<String> columns, Consumer<Table> eachRow) {
        try {
            Table.read(path, columns, eachRow);
        } catch (InputException e) {
            summary.findings.doubt("files", String.valueOf(e.getMessage()));
        }
        return this;
    }
}
