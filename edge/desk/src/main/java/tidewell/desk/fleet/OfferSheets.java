package tidewell.desk.fleet;

import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import tidewell.common.InputException;
import tidewell.common.Moments;
import tidewell.common.Table;
import tidewell.common.TextFiles;
import tidewell.common.Words;
import tidewell.desk.offer.Span;
import tidewell.desk.offer.Way;

/** The tables in which the desk says what it knows of a day to come. */
final class OfferSheets {
    private static final List<String> OUTAGE_COLUMNS = List.of("unit", "from", "until");
    private static final List<String> FORECAST_COLUMNS =
            List.of("pool", "from", "until", "up_kw", "down_kw", "up_mw", "down_mw");

    /** @param place its file and line, for a message */
    record Outage(long fromSecond, long untilSecond, String place) {}

    private OfferSheets() {}

    /** By unit, in the order of the table. */
    static Map<String, List<Outage>> outages(Path file, ZoneId zone, List<String> ignored) {
        var byUnit = new LinkedHashMap<String, List<Outage>>();
        Sheet sheet = sheet(file, zone, ignored);
        PowerRows.read(sheet, OUTAGE_COLUMNS, OUTAGE_COLUMNS, row -> {
            var outage =
                    new Outage(second(row, "from", sheet), second(row, "until", sheet), file + " line " + row.line());
            PowerRows.checkEnd(row, outage.fromSecond, outage.untilSecond);
            byUnit.computeIfAbsent(row.name("unit"), _ -> new ArrayList<>()).add(outage);
        });
        return byUnit;
    }

    /** By pool. */
    static Map<String, List<Span>> forecast(Path file, ZoneId zone, List<String> ignored, List<String> pools) {
        var byPool = new HashMap<String, Map<Way, NavigableMap<Long, Span>>>();
        Sheet sheet = sheet(file, zone, ignored);
        PowerRows.read(sheet, List.of("pool", "from", "until"), FORECAST_COLUMNS, row -> {
            String pool = row.name("pool");
            if (!pools.contains(pool)) {
                throw row.error(
                        "pool", "there is no pool " + TextFiles.quote(pool) + ". Check its spelling and letter case.");
            }
            long fromSecond = ScheduleSheet.quarterHour(row, "from", sheet.zone());
            long untilSecond = ScheduleSheet.quarterHour(row, "until", sheet.zone());
            PowerRows.checkEnd(row, fromSecond, untilSecond);
            List<Span> given = new ArrayList<>();
            for (Way way : Way.values()) {
                PowerRows.watts(row, Words.of(way), 0)
                        .ifPresent(watts -> given.add(new Span(fromSecond, untilSecond, way, (double) watts / 1e3)));
            }
            if (given.isEmpty()) {
                throw row.error("it gives no power. Fill in up_kw, down_kw or both.");
            }
            given.forEach(span -> add(
                    span,
                    byPool.computeIfAbsent(pool, _ -> new HashMap<>())
                            .computeIfAbsent(span.way(), _ -> new TreeMap<>()),
                    row));
        });
        var spans = new HashMap<String, List<Span>>();
        byPool.forEach((pool, ways) -> spans.put(
                pool,
                ways.values().stream().flatMap(each -> each.values().stream()).toList()));
        return spans;
    }

    private static void add(Span span, NavigableMap<Long, Span> byStart, Table row) {
        Map.Entry<Long, Span> before = byStart.lowerEntry(span.untilSecond());
        if (before != null && before.getValue().untilSecond() > span.fromSecond()) {
            throw row.error("an earlier row of this pool has some of the same time. Give each quarter-hour once.");
        }
        byStart.put(span.fromSecond(), span);
    }

    static InputException unknownUnit(String unit, Outage outage) {
        return new InputException(outage.place + ", column unit: " + TextFiles.quote(unit)
                + " is not enrolled. Check its spelling and letter case.");
    }

    private static Sheet sheet(Path file, ZoneId zone, List<String> ignored) {
        return new Sheet(file.toString(), TextFiles.open(file), ignored, Optional.of(zone));
    }

    private static long second(Table row, String column, Sheet sheet) {
        return Moments.read(row, column, sheet.zone()).getEpochSecond();
    }
}
