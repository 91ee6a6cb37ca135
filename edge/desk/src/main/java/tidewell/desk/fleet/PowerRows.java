package tidewell.desk.fleet;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import tidewell.common.Moments;
import tidewell.common.PoolRow;
import tidewell.common.Table;

/** What the tables that give a power for a time have in common: schedules and grid limits. */
final class PowerRows {
    private static final int MAX_ROWS = 100_000;

    private PowerRows() {}

    static void read(Sheet sheet, List<String> required, List<String> known, Consumer<Table> eachRow) {
        var rows = new AtomicInteger();
        Table.readStrictly(sheet.source(), sheet.text(), required, row -> {
            if (rows.get() == 0) {
                sheet.checkColumns(row, known);
            }
            if (rows.incrementAndGet() > MAX_ROWS) {
                throw row.error("there are more than " + MAX_ROWS + " rows. Split the table.");
            }
            eachRow.accept(row);
        });
        Sheets.refuseEmpty(sheet.source(), rows.get());
    }

    static void checkEnd(Table row, long fromSecond, long untilSecond) {
        if (row.has("until") && Moments.isDateAlone(row, "until")) {
            throw row.error("until", "a date alone may mean the start of that day or its end. Add 00:00 or 24:00.");
        }
        if (untilSecond <= fromSecond) {
            throw row.error("until", "this is not after from.");
        }
    }

    /** From the column of that name in kW or in MW. */
    static OptionalLong watts(Table row, String power, double leastKw) {
        boolean mega = row.has(power + "_mw");
        if (mega && row.has(power + "_kw")) {
            throw row.error(power + "_mw", "the row has " + power + "_kw too. Give one of them.");
        }
        String column = power + (mega ? "_mw" : "_kw");
        double unitKw = mega ? 1e3 : 1;
        return row.has(column)
                ? OptionalLong.of(Math.round(
                        row.largeNumber(column, leastKw / unitKw, PoolRow.MAX_SOLD_KW / unitKw) * unitKw * 1e3))
                : OptionalLong.empty();
    }
}
