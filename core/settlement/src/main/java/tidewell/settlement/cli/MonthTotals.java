package tidewell.settlement.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.input.InputException;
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
            "scheduled_down_kwh");
    private static final int AVAILABLE = SUMMED.indexOf("available_kw_h");
    private static final int DELIVERED_UP = SUMMED.indexOf("delivered_up_kwh");
    private static final int DELIVERED_DOWN = SUMMED.indexOf("delivered_down_kwh");
    /** The pool, the quarter and its start. None of them holds a comma. */
    private static final int LEADING_COLUMNS = 3;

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
        for (var day : days.entrySet()) {
            add(
                    day.getValue().resolve(table.path()),
                    owner -> byOwner ? owner : day.getKey().toString(),
                    totals);
        }
        BigDecimal allKwh = totals.values().stream().map(MonthTotals::energy).reduce(BigDecimal.ZERO, BigDecimal::add);
        BigDecimal allAvailable =
                totals.values().stream().map(sums -> sums[AVAILABLE]).reduce(BigDecimal.ZERO, BigDecimal::add);
        int columns = byOwner ? AVAILABLE + 1 : AVAILABLE;
        var text = new OutputStreamWriter(out, UTF_8);
        text.write("pool," + (byOwner ? "owner," : "day,") + String.join(",", SUMMED.subList(0, columns))
                + (byOwner ? ",capacity_share" : "") + ",energy_share,"
                + String.join(",", SUMMED.subList(AVAILABLE + 1, SUMMED.size())) + "\n");
        for (var row : totals.entrySet()) {
            String figures = Stream.of(
                            Arrays.stream(row.getValue(), 0, columns),
                            Stream.of(share(row.getValue()[AVAILABLE], allAvailable))
                                    .filter(_ -> byOwner),
                            Stream.of(share(energy(row.getValue()), allKwh)),
                            Arrays.stream(row.getValue()).skip(AVAILABLE + 1))
                    .flatMap(part -> part)
                    .map(value -> value.stripTrailingZeros().toPlainString())
                    .collect(Collectors.joining(","));
            text.write(pool + "," + row.getKey() + "," + figures + "\n");
        }
        text.flush();
    }

    /** An owner's cell is carried over as it is written, with its quotes, so figures are found from the row's end. */
    private static void add(Path file, UnaryOperator<String> keyOfOwner, Map<String, BigDecimal[]> totals)
            throws IOException {
        try (var lines = Files.newBufferedReader(file)) {
            List<String> header =
                    List.of(Objects.requireNonNullElse(lines.readLine(), "").split(",", -1));
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                List<String> cells = List.of(line.split(",", -1));
                int commasInOwner = cells.size() - header.size();
                String owner = String.join(",", cells.subList(LEADING_COLUMNS, LEADING_COLUMNS + 1 + commasInOwner));
                BigDecimal[] sums = totals.computeIfAbsent(
                        keyOfOwner.apply(owner),
                        _ -> Collections.nCopies(SUMMED.size(), BigDecimal.ZERO).toArray(BigDecimal[]::new));
                for (int i = 0; i < sums.length; i++) {
                    // A day that an earlier release issued, and that has not changed, lacks the newer columns.
                    int column = header.indexOf(SUMMED.get(i));
                    sums[i] = column < 0 ? sums[i] : sums[i].add(new BigDecimal(cells.get(column + commasInOwner)));
                }
            }
        } catch (NumberFormatException | IndexOutOfBoundsException problem) {
            throw new InputException(file + " has been changed: put it back as it was issued", problem);
        }
    }

    private static BigDecimal energy(BigDecimal[] sums) {
        return sums[DELIVERED_UP].add(sums[DELIVERED_DOWN]);
    }

    private static BigDecimal share(BigDecimal part, BigDecimal whole) {
        return whole.signum() == 0 ? BigDecimal.ZERO : part.divide(whole, SHARE_DECIMALS, RoundingMode.HALF_EVEN);
    }
}
