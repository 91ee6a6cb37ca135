package tidewell.desk.fleet;

import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.wire.ScheduleEdit;
import tidewell.catalog.wire.ScheduleEdits;
import tidewell.common.InputException;
import tidewell.common.Moments;
import tidewell.common.PoolRow;
import tidewell.common.Table;
import tidewell.protocol.Award;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.StepFunction;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;

/** A table of what pools have sold: read as edits, and listed from a pool's settings. */
final class ScheduleSheet {
    static final List<String> COLUMNS = List.of("pool", "from", "until", "up_kw", "down_kw", "scheduled_kw");

    private static final List<String> IN_MEGAWATTS = List.of("up_mw", "down_mw", "scheduled_mw");
    private static final List<String> BID = List.of("bid", "bid_id");

    /** A stretch of whole quarter-hours in which nothing changes. A power is null where the pool has no such thing. */
    record Row(
            String pool,
            String from,
            String until,
            @Nullable Double upKw,
            @Nullable Double downKw,
            @Nullable Double scheduledKw) {
        List<String> cells() {
            return Stream.concat(
                            Stream.of(pool, from, until),
                            Stream.<@Nullable Double>of(upKw, downKw, scheduledKw)
                                    .map(Columns::text)
                                    // After another number, the reader could take one or two digits for its decimals.
                                    .map(cell -> cell.matches("[1-9][0-9]?") ? cell + ".0" : cell))
                    .toList();
        }
    }

    record Listing(List<Row> schedule) {}

    private ScheduleSheet() {}

    static ScheduleEdits.Builder read(Sheet sheet) {
        var edits = ScheduleEdits.newBuilder();
        var withoutEnd = new ArrayList<ScheduleEdit>();
        List<String> bid =
                BID.stream().filter(column -> !sheet.ignored().contains(column)).toList();
        List<String> known =
                Stream.of(COLUMNS, IN_MEGAWATTS, bid).flatMap(List::stream).toList();
        PowerRows.read(sheet, List.of("pool", "from"), known, row -> {
            ScheduleEdit edit = edit(row, sheet.zone())
                    .setBid(bid.stream().filter(row::has).map(row::name).collect(Collectors.joining(" ")))
                    .build();
            edits.addEdits(edit);
            if (!row.has("until")) {
                withoutEnd.add(edit);
            }
        });
        refuseLongerBlocks(sheet.source(), withoutEnd);
        return edits;
    }

    /** A pool's rows are judged together, and then by column and by bid, so that no other row hides a series. */
    private static void refuseLongerBlocks(String source, List<ScheduleEdit> withoutEnd) {
        List<Predicate<ScheduleEdit>> columns =
                List.of(_ -> true, ScheduleEdit::hasUpW, ScheduleEdit::hasDownW, ScheduleEdit::hasScheduledW);
        for (List<ScheduleEdit> ofPool : grouped(withoutEnd, ScheduleEdit::getPool)) {
            for (Predicate<ScheduleEdit> column : columns) {
                List<ScheduleEdit> series = ofPool.stream().filter(column).toList();
                refuseIfFurtherApart(source, series);
                grouped(series, ScheduleEdit::getBid).forEach(ofBid -> refuseIfFurtherApart(source, ofBid));
            }
        }
    }

    private static Collection<List<ScheduleEdit>> grouped(List<ScheduleEdit> rows, Function<ScheduleEdit, String> key) {
        return rows.stream()
                .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
                .values();
    }

    /** Rows with no end may each be meant to last until the next: two on the hour, or three on half-hours. */
    private static void refuseIfFurtherApart(String source, List<ScheduleEdit> series) {
        if (!allBeginOn(2 * Award.QUARTER_SECONDS, series)) {
            return;
        }
        int mostRows = allBeginOn(4 * Award.QUARTER_SECONDS, series) ? 1 : 2;
        var starts = new HashSet<Long>();
        for (ScheduleEdit edit : series) {
            starts.add(edit.getFromS());
            if (starts.size() > mostRows) {
                throw new InputException(
                        source + " line " + edit.getLine()
                                + ": without until a row lasts a quarter-hour, but these rows lie further apart. Give each an until.");
            }
        }
    }

    private static boolean allBeginOn(int stepSeconds, List<ScheduleEdit> edits) {
        return edits.stream().allMatch(edit -> edit.getFromS() % stepSeconds == 0);
    }

    private static ScheduleEdit.Builder edit(Table row, Optional<ZoneId> zone) {
        long fromSecond = quarterHour(row, "from", zone);
        long untilSecond = row.has("until") ? quarterHour(row, "until", zone) : fromSecond + Award.QUARTER_SECONDS;
        PowerRows.checkEnd(row, fromSecond, untilSecond);
        if (!row.has("until") && Moments.isDateAlone(row, "from")) {
            throw row.error("from", "a date alone may mean that day, or its first quarter-hour. Add an until.");
        }
        var edit = ScheduleEdit.newBuilder()
                .setLine((int) row.line())
                .setPool(row.name("pool"))
                .setFromS(fromSecond)
                .setUntilS(untilSecond);
        PowerRows.watts(row, "up", 0).ifPresent(edit::setUpW);
        PowerRows.watts(row, "down", 0).ifPresent(edit::setDownW);
        PowerRows.watts(row, "scheduled", -PoolRow.MAX_SOLD_KW).ifPresent(edit::setScheduledW);
        if (!edit.hasUpW() && !edit.hasDownW() && !edit.hasScheduledW()) {
            throw row.error("it gives no power. The columns are: " + String.join(", ", COLUMNS) + ".");
        }
        return edit;
    }

    static long quarterHour(Table row, String column, Optional<ZoneId> zone) {
        long second = Moments.read(row, column, zone).getEpochSecond();
        if (second % Award.QUARTER_SECONDS != 0) {
            throw row.error(column, "this is not on a quarter-hour. Use minute 00, 15, 30 or 45.");
        }
        return second;
    }

    /** From the quarter-hour in progress to the last change. Applied again, the rows change nothing. */
    static List<Row> list(PoolSettings pool, long nowSecond) {
        Schedule schedule = pool.getSchedule();
        var changes = new TreeSet<Long>();
        Stream.of(schedule.getUp(), schedule.getDown(), schedule.getEnergy())
                .forEach(steps -> changes.addAll(steps.getFromSList()));
        var rows = new ArrayList<Row>();
        for (long change : List.copyOf(changes.tailSet(nowSecond, false))) {
            changes.add(change / Award.QUARTER_SECONDS * Award.QUARTER_SECONDS);
        }
        for (long until : changes.tailSet(nowSecond, false)) {
            Long from = changes.lower(until);
            // A change to the quarter-hour in progress is listed for all of it, in place of what it replaced.
            if (from != null && until % Award.QUARTER_SECONDS == 0) {
                Award award = Award.at(pool, from);
                boolean awarded = Award.haveBegun(pool, from);
                long shownFrom = Math.max(from, nowSecond) / Award.QUARTER_SECONDS * Award.QUARTER_SECONDS;
                rows.add(new Row(
                        pool.getName(),
                        Instant.ofEpochSecond(shownFrom).toString(),
                        Instant.ofEpochSecond(until).toString(),
                        awarded ? award.upWatts() / 1e3 : null,
                        awarded ? award.downWatts() / 1e3 : null,
                        EnergySchedule.exists(pool) ? StepFunction.wattsAt(schedule.getEnergy(), from) / 1e3 : null));
            }
        }
        return rows;
    }
}
