package tidewell.catalog.desk;

import java.io.Reader;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import tidewell.catalog.wire.ScheduleEdit;
import tidewell.catalog.wire.ScheduleEdits;
import tidewell.input.Headings;
import tidewell.input.Moments;
import tidewell.input.PoolRow;
import tidewell.input.Table;
import tidewell.protocol.Award;
import tidewell.protocol.log.PoolSettings;

/** A table of what pools have sold: read as edits, and listed from a pool's settings. */
final class ScheduleSheet {
    static final List<String> COLUMNS = List.of("pool", "from", "until", "up_kw", "down_kw");

    private static final int MAX_ROWS = 100_000;

    /** A stretch of whole quarter-hours in which nothing changes. */
    record Row(String pool, String from, String until, double upKw, double downKw) {
        List<Object> cells() {
            return List.of(pool, from, until, upKw, downKw);
        }
    }

    record Listing(List<Row> schedule) {}

    private ScheduleSheet() {}

    static Sheets.Sheet<ScheduleEdits.Builder> read(String source, Reader text, Optional<ZoneId> zone) {
        var edits = ScheduleEdits.newBuilder();
        var unread = new ArrayList<String>();
        Table.read(source, text, List.of("pool", "from"), row -> {
            if (edits.getEditsCount() == 0) {
                unread.addAll(Headings.unread(row, COLUMNS));
            }
            if (edits.getEditsCount() == MAX_ROWS) {
                throw row.error("there are more than " + MAX_ROWS + " rows. Split the table.");
            }
            edits.addEdits(edit(row, zone));
        });
        Sheets.refuseEmpty(source, edits.getEditsCount());
        return new Sheets.Sheet<>(edits, unread);
    }

    private static ScheduleEdit.Builder edit(Table row, Optional<ZoneId> zone) {
        long fromSecond = quarterHour(row, "from", zone);
        long untilSecond = row.has("until") ? quarterHour(row, "until", zone) : fromSecond + Award.QUARTER_SECONDS;
        if (untilSecond <= fromSecond) {
            throw row.error("until", "this is not after from.");
        }
        var edit = ScheduleEdit.newBuilder()
                .setLine((int) row.line())
                .setPool(row.name("pool"))
                .setFromS(fromSecond)
                .setUntilS(untilSecond);
        Sheets.given(row, "up_kw", column -> watts(row, column), edit::setUpW);
        Sheets.given(row, "down_kw", column -> watts(row, column), edit::setDownW);
        if (!edit.hasUpW() && !edit.hasDownW()) {
            throw row.error("it gives no power. The columns are: " + String.join(", ", COLUMNS) + ".");
        }
        return edit;
    }

    private static long watts(Table row, String column) {
        return Math.round(row.number(column, 0, PoolRow.MAX_SOLD_KW) * 1e3);
    }

    private static long quarterHour(Table row, String column, Optional<ZoneId> zone) {
        long second = Moments.read(row, column, zone).getEpochSecond();
        if (second % Award.QUARTER_SECONDS != 0) {
            throw row.error(column, "this is not on a quarter-hour. Use minute 00, 15, 30 or 45.");
        }
        return second;
    }

    /** From the quarter-hour in progress to the last change. Applied again, the rows change nothing. */
    static List<Row> list(PoolSettings pool, long nowSecond) {
        var changes = new TreeSet<Long>();
        Stream.of(pool.getSchedule().getUp(), pool.getSchedule().getDown())
                .forEach(steps -> changes.addAll(steps.getFromSList()));
        var rows = new ArrayList<Row>();
        for (long until : changes.tailSet(nowSecond, false)) {
            Long from = changes.lower(until);
            if (from != null) {
                Award award = Award.at(pool, from);
                long shownFrom = Math.max(from, nowSecond) / Award.QUARTER_SECONDS * Award.QUARTER_SECONDS;
                rows.add(new Row(
                        pool.getName(),
                        Instant.ofEpochSecond(shownFrom).toString(),
                        Instant.ofEpochSecond(until).toString(),
                        award.upWatts() / 1e3,
                        award.downWatts() / 1e3));
            }
        }
        return rows;
    }
}
