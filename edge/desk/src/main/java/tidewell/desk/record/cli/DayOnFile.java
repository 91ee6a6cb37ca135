package tidewell.desk.record.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import tidewell.common.InputException;
import tidewell.common.TableWriter;
import tidewell.desk.record.pay.IssuedDay;
import tidewell.desk.record.pay.OwnerQuarter;
import tidewell.desk.record.pay.PoolQuarter;
import tidewell.settlement.Document;
import tidewell.settlement.statement.Quarters;

/** A day's issue in its folder, as pay reads it. */
record DayOnFile(LocalDate date, Path folder, List<PoolQuarter> quarters, Runnable whenRead) implements IssuedDay {
    static DayOnFile open(Quarters day, Path folder, Runnable whenRead) throws IOException {
        Path file = folder.resolve(Document.STATEMENT.path());
        var quarters = new ArrayList<PoolQuarter>();
        IssuedRow.forEachIn(
                file, row -> quarters.add(poolQuarter(day.start(quarters.size()).toOffsetDateTime(), row)));
        if (quarters.size() != day.count()) {
            throw changed(file);
        }
        return new DayOnFile(day.day(), folder, quarters, whenRead);
    }

    private static PoolQuarter poolQuarter(OffsetDateTime start, IssuedRow row) {
        return new PoolQuarter(
                start,
                number(row, "requested_up_kwh"),
                number(row, "requested_down_kwh"),
                number(row, "delivered_up_kwh") + number(row, "delivered_down_kwh"),
                number(row, "shortfall_kwh"),
                // Retention can have taken a day's trades.
                row.isUnknown("scheduled_up_kwh") ? 0 : scheduledKwh(row),
                number(row, "requested_s"),
                number(row, "in_band_s"));
    }

    @Override
    public String issue() {
        return folder.getFileName().toString();
    }

    @Override
    public void readOwners(ObjIntConsumer<List<OwnerQuarter>> reader) throws IOException {
        Path file = folder.resolve(Document.OWNERS.path());
        var rows = new ArrayList<OwnerQuarter>();
        int[] open = {0};
        IssuedRow.forEachIn(file, row -> {
            int quarter = Integer.parseInt(row.quarter()) - 1;
            if (quarter < open[0] || quarter >= quarters.size()) {
                throw changed(file);
            }
            if (quarter > open[0]) {
                reader.accept(rows, open[0]);
                rows.clear();
                open[0] = quarter;
            }
            rows.add(ownerQuarter(row));
        });
        reader.accept(rows, open[0]);
        whenRead.run();
    }

    private static OwnerQuarter ownerQuarter(IssuedRow row) {
        double unfollowedKwH = number(row, MonthTotals.UNFOLLOWED);
        return new OwnerQuarter(
                TableWriter.textOf(row.owner()),
                number(row, "available_kw_h") - unfollowedKwH,
                unfollowedKwH,
                number(row, "delivered_up_kwh"),
                number(row, "delivered_down_kwh"),
                scheduledKwh(row),
                row.figure("commands").longValue());
    }

    private static double scheduledKwh(IssuedRow row) {
        return number(row, "scheduled_up_kwh") + number(row, "scheduled_down_kwh");
    }

    private static double number(IssuedRow row, String column) {
        return row.figure(column).doubleValue();
    }

    private static InputException changed(Path file) {
        return new InputException(file + " has been changed: put it back as it was issued");
    }
}
