package tidewell.desk.record.pay;

import java.io.Reader;
import java.nio.file.Path;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidewell.common.Headings;
import tidewell.common.InputException;
import tidewell.common.Moments;
import tidewell.common.Names;
import tidewell.common.Table;
import tidewell.common.TextFiles;
import tidewell.settlement.statement.Quarters;

/** All that the pools were paid or charged for one month. */
public final class Revenue {
    private static final List<String> COLUMNS = List.of("pool", "from", "until", "kind", "amount", "currency");

    /** Of a row, in the currency's unit. A month of such rows still sums exactly. */
    private static final double MOST_AMOUNT = 1e10;

    /** In cents. A spreadsheet's arithmetic leaves less. */
    private static final double DUST = 1e-3;

    private static final Map<String, Currency> CURRENCIES = Currency.getAvailableCurrencies().stream()
            .filter(known -> known.getDefaultFractionDigits() >= 0)
            .collect(Collectors.toMap(Currency::getCurrencyCode, known -> known));

    private static final Pattern MAY_BE_THOUSANDS = Pattern.compile("\\D?[1-9]\\d{0,2}[.,]\\d{3}");

    /** Markets write GBp for pence. */
    private static final Pattern HUNDREDTHS = Pattern.compile("[A-Z]{2}[a-z]");

    /** @param place its file and line */
    public record Row(String place, Instant from, Instant until, Kind kind, long cents) {}

    private final String source;
    private final YearMonth month;
    private final ZoneId zone;
    private final SortedMap<String, List<Row>> byPool = new TreeMap<>();
    private final Map<List<Object>, Long> lineOfCells = new HashMap<>();
    private @Nullable Currency currency;
    private List<String> notes = List.of();
    private int rowsOfOtherMonths;

    private Revenue(String source, YearMonth month, ZoneId zone) {
        this.source = source;
        this.month = month;
        this.zone = zone;
    }

    /**
     * @param source names the text in messages
     * @param ignored columns that are to have no effect
     */
    public static Revenue read(String source, Reader text, List<String> ignored, YearMonth month, ZoneId zone) {
        var revenue = new Revenue(source, month, zone);
        Table.readStrictly(source, text, COLUMNS, row -> {
            if (revenue.byPool.isEmpty() && revenue.rowsOfOtherMonths == 0) {
                Headings.refuseUnread(row, COLUMNS, ignored, names -> "To pay without it, add --ignore " + names);
                revenue.notes = row.columns().stream().filter(Headings::isNote).toList();
            }
            refuseHundredths(row);
            revenue.add(row).ifPresent(added -> revenue.refuseRepeat(row, added));
        });
        if (revenue.byPool.isEmpty()) {
            throw new InputException(
                    source + " has no row of " + month + ". Check --month, or give that month's file.");
        }
        return revenue;
    }

    /** The copy that a run has kept. That run has judged its columns and repeats. */
    public static Revenue paidFrom(Path file, YearMonth month, ZoneId zone) {
        var revenue = new Revenue(file.toString(), month, zone);
        Table.read(file, COLUMNS, row -> {
            var _ = revenue.add(row);
        });
        return revenue;
    }

    String source() {
        return source;
    }

    public SortedMap<String, List<Row>> byPool() {
        return byPool;
    }

    public Currency currency() {
        return Objects.requireNonNull(currency);
    }

    public int rowsOfOtherMonths() {
        return rowsOfOtherMonths;
    }

    /** Empty if it is of another month. */
    private Optional<Row> add(Table row) {
        String pool = row.name("pool");
        Names.poolProblem(pool).ifPresent(problem -> {
            throw row.error("pool", problem);
        });
        Instant from = moment(row, "from");
        if (Moments.isDateAlone(row, "until")) {
            throw row.error("until", "a date alone may mean either of its midnights. Add the time, such as 24:00.");
        }
        Instant until = moment(row, "until");
        if (!until.isAfter(from)) {
            throw row.error("until", "it is not after from. Correct one of them.");
        }
        Kind kind = row.choice("kind", Kind.class);
        Currency itsCurrency = currencyOf(row);
        long cents = cents(row, itsCurrency);
        if (kind == Kind.PENALTY && cents > 0) {
            throw row.error("amount", "a penalty is a cost. Write it with a minus, or lower its row to take it back.");
        }
        if (!isOfTheMonth(row, from, until)) {
            rowsOfOtherMonths++;
            return Optional.empty();
        }
        useOnly(itsCurrency, row);
        var added = new Row(source + " line " + row.line(), from, until, kind, cents);
        byPool.computeIfAbsent(pool, _ -> new ArrayList<>()).add(added);
        return Optional.of(added);
    }

    private Instant moment(Table row, String column) {
        Instant moment = Moments.read(row, column, Optional.of(zone));
        if (moment.getEpochSecond() % Quarters.SECONDS != 0) {
            throw row.error(
                    column,
                    TextFiles.quote(row.text(column))
                            + " is not on a quarter-hour. Sum the amounts of each quarter-hour.");
        }
        return moment;
    }

    private boolean isOfTheMonth(Table row, Instant from, Instant until) {
        Instant first = month.atDay(1).atStartOfDay(zone).toInstant();
        Instant end = month.plusMonths(1).atDay(1).atStartOfDay(zone).toInstant();
        boolean overlaps = from.isBefore(end) && until.isAfter(first);
        if (overlaps && (from.isBefore(first) || until.isAfter(end))) {
            throw row.error(
                    "the row lies partly outside " + month + " in " + zone + ". Check --zone, or split the row.");
        }
        return overlaps;
    }

    private static Currency currencyOf(Table row) {
        String code = row.text("currency").toUpperCase(Locale.ROOT);
        return Optional.ofNullable(CURRENCIES.get(code))
                .orElseThrow(() ->
                        row.error("currency", TextFiles.quote(code) + " is no currency. Give its code, such as EUR."));
    }

    private static void refuseHundredths(Table row) {
        String code = row.text("currency");
        if (HUNDREDTHS.matcher(code).matches()) {
            throw row.error(
                    "currency",
                    TextFiles.quote(code)
                            + " stands for hundredths of a currency. Divide the amounts by 100, and write its code in capitals.");
        }
    }

    private void useOnly(Currency next, Table row) {
        if (currency != null && !currency.equals(next)) {
            throw row.error(
                    "currency",
                    "earlier rows are in " + currency + ". Give each currency a file and an --out of its own.");
        }
        currency = next;
    }

    private static long cents(Table row, Currency currency) {
        int digits = currency.getDefaultFractionDigits();
        double cents = row.largeNumber("amount", -MOST_AMOUNT, MOST_AMOUNT) * Math.pow(10, digits);
        String text = row.text("amount");
        if (Math.abs(cents - Math.rint(cents)) > DUST
                || (digits < 3 && MAY_BE_THOUSANDS.matcher(text).matches())) {
            throw row.error(
                    "amount",
                    "%s has more than the %d decimals of %s. Round it, and write no thousands separator."
                            .formatted(TextFiles.quote(text), digits, currency));
        }
        return Math.round(cents);
    }

    /** Two bids may earn the same. A note then tells them apart. */
    private void refuseRepeat(Table row, Row read) {
        var cells = new ArrayList<Object>(List.of(row.name("pool"), read.from, read.until, read.kind, read.cents));
        notes.forEach(column -> cells.add(row.text(column, "")));
        Long earlier = lineOfCells.putIfAbsent(cells, row.line());
        if (earlier != null && read.cents != 0) {
            throw row.error("the row repeats line " + earlier
                    + ". Remove it, or if both are owed, tell them apart in a column `note`.");
        }
    }
}
