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
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.settlement.Document;

/** Sums the tables that were issued for a month's days: into a row for each day, and into one for each owner. */
final class MonthTotals {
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

    private final String pool;
    private final SortedMap<LocalDate, Path> days;

    /** {@code days} has the folder of each day's latest issue. */
    MonthTotals(String pool, SortedMap<LocalDate, Path> days) {
        this.pool = pool;
        this.days = days;
    }

    void write(Document table, OutputStream out) throws IOException {
        boolean byOwner = table == Document.OWNERS;
        var totals = new TreeMap<String, BigDecimal[]>();
        var unknown = new HashMap<String, BitSet>();
        var unfollowed = new HashMap<String, BigDecimal>();
        for (var day : days.entrySet()) {
            IssuedRow.forEachIn(day.getValue().resolve(table.path()), row -> {
                String key = byOwner ? row.owner() : day.getKey().toString();
                add(row, totals.computeIfAbsent(key, _ -> zeros()), unknown.computeIfAbsent(key, _ -> new BitSet()));
                unfollowed.merge(key, row.figure(UNFOLLOWED), BigDecimal::add);
            });
        }
        BigDecimal allKwh = totals.values().stream().map(MonthTotals::energy).reduce(BigDecimal.ZERO, BigDecimal::add);
        var credited = new HashMap<String, BigDecimal>();
        totals.forEach((key, sums) -> credited.put(key, sums[AVAILABLE].subtract(unfollowed.get(key))));
        BigDecimal allCredited = credited.values().stream().reduce(BigDecimal.ZERO, BigDecimal::add);
        int columns = byOwner ? AVAILABLE + 1 : AVAILABLE;
        var text = new OutputStreamWriter(out, UTF_8);
        text.write("pool," + (byOwner ? "owner," : "day,") + String.join(",", SUMMED.subList(0, columns))
                + (byOwner ? ",capacity_share" : "") + ",energy_share,"
                + String.join(",", SUMMED.subList(AVAILABLE + 1, SUMMED.size())) + (byOwner ? "," + UNFOLLOWED : "")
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
            text.write((byOwner ? "," + text(unfollowed.getOrDefault(row.getKey(), BigDecimal.ZERO)) : "") + "\n");
        }
        text.flush();
    }

    private static String text(BigDecimal value) {
        return value.stripTrailingZeros().toPlainString();
    }

    /** A day that 0.5.0 or an earlier release issued has no bounds, and retention can take a day's trades. */
    private static void add(IssuedRow row, BigDecimal[] sums, BitSet unknown) {
        for (int i = 0; i < sums.length; i++) {
            String column = SUMMED.get(i);
            if ((i > AVAILABLE && row.isUnknown(column))
                    || (i >= FIRST_BOUND && !row.header().contains(column))) {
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
