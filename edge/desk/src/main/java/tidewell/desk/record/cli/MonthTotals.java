package tidewell.desk.record.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.settlement.Document;

/** Sums the tables that were issued for a month's days: into a row for each day, and into one for each owner. */
final class MonthTotals implements Issues.Tables {
    private static final List<String> SUMMED = List.of(
            "requested_up_kwh",
            "requested_down_kwh",
            "delivered_up_kwh",
            "delivered_down_kwh",
            "shortfall_kwh",
            "commands",
            "without_record",
            "impossible_records",
            "time_in_doubt",
            "available_kw_h",
            "scheduled_up_kwh",
            "scheduled_down_kwh",
            "delivered_up_kwh_low",
            "delivered_up_kwh_high",
            "delivered_down_kwh_low",
            "delivered_down_kwh_high",
            "unmatched_up_kwh",
            "unmatched_down_kwh");
    private static final int FIRST_BOUND = SUMMED.indexOf("delivered_up_kwh_low");
    private static final int AVAILABLE = SUMMED.indexOf("available_kw_h");
    private static final int DELIVERED_UP = SUMMED.indexOf("delivered_up_kwh");
    private static final int DELIVERED_DOWN = SUMMED.indexOf("delivered_down_kwh");

    /** The part of an owner's availability that earns no share. */
    static final String UNFOLLOWED = "unfollowed_kw_h";

    private static final int SHARE_DECIMALS = 9;

    /** In the pool's table only. A day has none of them if one of its quarter-hours leaves that open. */
    private static final List<String> OF_ORDERS = List.of("stopped_s", "manual_s");

    private static final List<String> AWARDS = List.of("sold_up_kw", "sold_down_kw");
    private static final BigDecimal HOUR_SECONDS = BigDecimal.valueOf(3_600);
    private static final int DECIMALS = 6;

    /** By owner, or by day. */
    private static final class Sums {
        final SortedMap<String, BigDecimal[]> totals = new TreeMap<>();
        final Map<String, BitSet> unknown = new HashMap<>();
        final Map<String, BigDecimal> unfollowed = new HashMap<>();

        void add(String key, IssuedRow row) {
            MonthTotals.add(
                    row, totals.computeIfAbsent(key, _ -> zeros()), unknown.computeIfAbsent(key, _ -> new BitSet()));
            unfollowed.merge(key, row.figure(UNFOLLOWED), BigDecimal::add);
        }
    }

    private final String pool;
    private final SortedMap<LocalDate, Issues> days;

    MonthTotals(String pool, SortedMap<LocalDate, Issues> days) {
        this.pool = pool;
        this.days = days;
    }

    /** Sums a day's table into one that reads like it, with a row for each owner. */
    static void writeOwnersOfADay(Path table, OutputStream out) throws IOException {
        var sums = new Sums();
        IssuedRow.forEachIn(table, row -> sums.add(row.owner(), row));
        var text = new OutputStreamWriter(out, UTF_8);
        text.write("pool,quarter,start,owner," + String.join(",", SUMMED) + "," + UNFOLLOWED + "\n");
        for (var row : sums.totals.entrySet()) {
            BitSet empty = sums.unknown.getOrDefault(row.getKey(), new BitSet());
            text.write(",,," + row.getKey());
            for (int i = 0; i < SUMMED.size(); i++) {
                text.write("," + (empty.get(i) ? "" : text(row.getValue()[i])));
            }
            text.write("," + text(sums.unfollowed.getOrDefault(row.getKey(), BigDecimal.ZERO)) + "\n");
        }
        text.flush();
    }

    @Override
    public void writeAll(long asOf, Path folder) throws IOException {
        for (Document table : Issues.TABLES) {
            Outputs.file(folder.resolve(table.path()), out -> write(table, out));
        }
    }

    private void write(Document table, OutputStream out) throws IOException {
        boolean byOwner = table == Document.OWNERS;
        var all = new Sums();
        var awardsAndOrders = new HashMap<String, String>();
        for (var day : days.entrySet()) {
            if (byOwner) {
                IssuedRow.forEachIn(new KeptWork(day.getValue()).ownerTotals(), row -> all.add(row.owner(), row));
            } else {
                Path file = day.getValue().latest().resolve(table.path());
                IssuedRow.forEachIn(file, row -> all.add(day.getKey().toString(), row));
                awardsAndOrders.put(day.getKey().toString(), awardsAndOrders(file));
            }
        }
        var totals = all.totals;
        var unknown = all.unknown;
        var unfollowed = all.unfollowed;
        BigDecimal allKwh = totals.values().stream().map(MonthTotals::energy).reduce(BigDecimal.ZERO, BigDecimal::add);
        var credited = new HashMap<String, BigDecimal>();
        totals.forEach((key, sums) -> credited.put(key, sums[AVAILABLE].subtract(unfollowed.get(key))));
        BigDecimal allCredited = credited.values().stream().reduce(BigDecimal.ZERO, BigDecimal::add);
        int columns = byOwner ? AVAILABLE + 1 : AVAILABLE;
        var text = new OutputStreamWriter(out, UTF_8);
        text.write("pool," + (byOwner ? "owner," : "day,") + String.join(",", SUMMED.subList(0, columns))
                + (byOwner ? ",capacity_share" : "") + ",energy_share,"
                + String.join(",", SUMMED.subList(AVAILABLE + 1, SUMMED.size())) + ","
                + (byOwner ? UNFOLLOWED : "sold_up_kw_h,sold_down_kw_h," + String.join(",", OF_ORDERS))
                + "\n");
        for (var row : totals.entrySet()) {
            BitSet empty = unknown.getOrDefault(row.getKey(), new BitSet());
            String figures = Stream.of(
                            Arrays.stream(row.getValue(), 0, columns),
                            Stream.of(share(credited.getOrDefault(row.getKey(), BigDecimal.ZERO), allCredited))
                                    .filter(_ -> byOwner),
                            Stream.of(share(energy(row.getValue()), allKwh)))
                    .flatMap(part -> part)
                    .map(MonthTotals::text)
                    .collect(Collectors.joining(","));
            text.write(pool + "," + row.getKey() + "," + figures);
            for (int i = AVAILABLE + 1; i < SUMMED.size(); i++) {
                text.write("," + (empty.get(i) ? "" : text(row.getValue()[i])));
            }
            text.write(","
                    + (byOwner
                            ? text(unfollowed.getOrDefault(row.getKey(), BigDecimal.ZERO))
                            : awardsAndOrders.get(row.getKey()))
                    + "\n");
        }
        text.flush();
    }

    /** A day's cells. An award counts for as long as a target was in force. */
    private static String awardsAndOrders(Path table) throws IOException {
        var sums = new HashMap<String, BigDecimal>();
        var unknown = new HashSet<String>();
        IssuedRow.forEachIn(table, row -> {
            for (String column : AWARDS) {
                if (!row.has(column)) {
                    unknown.add(column);
                } else if (!row.isUnknown(column)) {
                    sums.merge(column, row.figure(column).multiply(row.figure("requested_s")), BigDecimal::add);
                }
            }
            for (String column : OF_ORDERS) {
                if (!row.has(column) || row.isUnknown(column)) {
                    unknown.add(column);
                } else {
                    sums.merge(column, row.figure(column), BigDecimal::add);
                }
            }
        });
        AWARDS.forEach(column ->
                sums.computeIfPresent(column, (_, sum) -> sum.divide(HOUR_SECONDS, DECIMALS, RoundingMode.HALF_EVEN)));
        return Stream.concat(AWARDS.stream(), OF_ORDERS.stream())
                .map(column -> unknown.contains(column) ? "" : text(sums.getOrDefault(column, BigDecimal.ZERO)))
                .collect(Collectors.joining(","));
    }

    private static String text(BigDecimal value) {
        return value.stripTrailingZeros().toPlainString();
    }

    /** A day that 0.5.0 or an earlier release issued has no bounds, and retention can take a day's trades. */
    private static void add(IssuedRow row, BigDecimal[] sums, BitSet unknown) {
        for (int i = 0; i < sums.length; i++) {
            String column = SUMMED.get(i);
            if ((i > AVAILABLE && row.isUnknown(column)) || (i >= FIRST_BOUND && !row.has(column))) {
                unknown.set(i);
            } else {
                sums[i] = sums[i].add(row.figure(column));
            }
        }
    }

    private static BigDecimal[] zeros() {
        return Collections.nCopies(SUMMED.size(), BigDecimal.ZERO).toArray(BigDecimal[]::new);
    }

    private static BigDecimal energy(BigDecimal[] sums) {
        return sums[DELIVERED_UP].add(sums[DELIVERED_DOWN]);
    }

    private static BigDecimal share(BigDecimal part, BigDecimal whole) {
        return whole.signum() == 0 ? BigDecimal.ZERO : part.divide(whole, SHARE_DECIMALS, RoundingMode.HALF_EVEN);
    }
}
