package tidewell.common;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A row of a pools table. The power is sold in each direction. */
public record PoolRow(String name, long soldWatts) {
    public static final List<String> COLUMNS = List.of("pool", "sold_kw");
    public static final int MAX_POOLS = 10_000;
    public static final double MAX_SOLD_KW = 100_000_000;

    private static final List<String> SUM_LABELS = List.of("total", "totals", "subtotal", "sum", "summe", "gesamt");

    /** The name in a row's {@code pool} column. */
    public static String nameIn(Table row) {
        String name = row.text("pool");
        Names.poolProblem(name).ifPresent(problem -> {
            throw row.error("pool", problem);
        });
        if (SUM_LABELS.contains(name.toLowerCase(Locale.ROOT))) {
            throw row.error("pool", name + " looks like a spreadsheet's sum. Remove the row, or rename the pool.");
        }
        return name;
    }

    /** Reads the rows of one table, and remembers them in order to refuse a repeat. */
    public static final class Parser {
        private final Map<String, Long> lines = new HashMap<>();

        public PoolRow parse(Table row) {
            String name = nameIn(row);
            Long earlier = lines.put(Names.folded(name), row.line());
            if (earlier != null) {
                throw row.error(
                        "pool",
                        name + " is a duplicate of line " + earlier
                                + ". List each pool once: letter case does not set two apart.");
            }
            if (lines.size() > MAX_POOLS) {
                throw row.error("there are more than " + MAX_POOLS + " pools. Use fewer.");
            }
            return new PoolRow(name, Math.round(row.number("sold_kw", 0.001, MAX_SOLD_KW) * 1000));
        }
    }
}
