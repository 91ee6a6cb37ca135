package tidewell.settlement;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidewell.common.Table;
import tidewell.common.TableWriter;
import tidewell.settlement.statement.Quarters;

/** Issued statements and revenue that are drawn from a seed: two pools, over the day on which summer time ends and the one before. */
final class MadeUpMonth {
    static final List<String> KINDS = List.of("capacity", "energy", "penalty", "trade");
    static final List<String> OWNERS =
            List.of("Ada", "ada", "Müller, Jörg", "<b>\"Q\" & Co</b>", "a;=b", "00123", "../up", "李");
    static final String HEADER = "pool,from,until,kind,amount,currency\n";

    private static final ZoneId ZONE = ZoneId.of("Europe/Berlin");
    private static final LocalDate FIRST = LocalDate.of(2027, 10, 30);
    private static final int QUARTERS = 96 + 100;
    private static final List<String> POOLS = List.of("north", "south");

    final Path root;
    final double feePct;
    final int minDeliveryPct;
    private final SplittableRandom random;
    private String takenBack = "";

    MadeUpMonth(Path root, long seed) throws IOException {
        this.root = root;
        random = new SplittableRandom(seed);
        feePct = List.of(0.0, 12.5, 30.0, 33.33).get(random.nextInt(4));
        minDeliveryPct = List.of(0, 90, 95).get(random.nextInt(3));
        terms(feePct, minDeliveryPct);
        issue("statement");
        drawRevenue();
    }

    void terms(double fee, int minDelivery) throws IOException {
        Files.writeString(root.resolve("terms.yaml"), "fee_pct: " + fee + "\nmin_delivery_pct: " + minDelivery + "\n");
    }

    void revenue(String rows) throws IOException {
        Files.writeString(root.resolve("revenue.csv"), HEADER + rows);
    }

    /** It takes back the rows that were drawn before. */
    void drawRevenue() throws IOException {
        var rows = new StringBuilder();
        for (int row = 0; row < 24; row++) {
            int from = random.nextInt(QUARTERS);
            int until = Math.min(QUARTERS, from + List.of(1, 16, 150).get(random.nextInt(3)));
            String kind = KINDS.get(row / 2 % KINDS.size());
            long cents =
                    random.nextLong(1, List.of(50L, 100_000L, 1_000_000_000L).get(random.nextInt(3)));
            boolean cost = kind.equals("penalty") || (!kind.equals("capacity") && random.nextBoolean());
            rows.append(String.join(
                    ",",
                    POOLS.get(row % 2),
                    start(from),
                    start(until),
                    kind,
                    BigDecimal.valueOf(cost ? -cents : cents, 2).toPlainString(),
                    "EUR\n"));
        }
        revenue(takenBack + rows);
        takenBack = rows.toString().replaceAll(",[-0-9.]+,EUR", ",0,EUR");
    }

    private static String start(int quarter) {
        ZonedDateTime start = FIRST.atStartOfDay(ZONE).plusMinutes(15L * quarter);
        return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(start);
    }

    Path issued(String pool, int day, String issue) {
        return root.resolve("statements/" + pool + "/" + FIRST.plusDays(day) + "_Europe-Berlin/" + issue);
    }

    /** All figures are drawn anew, and each pool lacks one owner. */
    void issue(String name) {
        for (String pool : POOLS) {
            var owners = new ArrayList<>(OWNERS);
            owners.remove(random.nextInt(owners.size()));
            for (int day = 0; day < 2; day++) {
                issue(pool, day, owners, issued(pool, day, name));
            }
        }
    }

    private void issue(String pool, int day, List<String> owners, Path folder) {
        String energy = "delivered_up_kwh,delivered_down_kwh,scheduled_up_kwh,scheduled_down_kwh,";
        try (var ofPool = create(folder, Document.STATEMENT, energy + "shortfall_kwh,requested_s,in_band_s");
                var ofOwners = create(
                        folder, Document.OWNERS, "owner," + energy + "available_kw_h,unfollowed_kw_h,commands")) {
            for (int quarter = 0; quarter < new Quarters(FIRST.plusDays(day), ZONE).count(); quarter++) {
                String start = start(96 * day + quarter);
                int requested = random.nextInt(10) == 0 ? 0 : 900;
                figures(ofPool.text(pool).whole(quarter + 1L).text(start), 5).whole(requested);
                ofPool.whole(Math.min(requested, random.nextInt(20) == 0 ? 855 : random.nextInt(780, 950)))
                        .endRow();
                for (String owner : random.nextInt(10) == 0 ? List.<String>of() : owners) {
                    double available = figure();
                    figures(ofOwners.text(pool).whole(quarter + 1L).text(start).text(owner), 4);
                    ofOwners.number(available)
                            .number(random.nextInt(5) == 0 ? available : 0)
                            .whole(3)
                            .endRow();
                }
            }
        }
    }

    private static TableWriter create(Path folder, Document table, String columns) {
        return TableWriter.create(
                folder.resolve(table.path()), List.of(("pool,quarter,start," + columns).split(",", -1)));
    }

    private TableWriter figures(TableWriter table, int count) {
        Stream.generate(this::figure).limit(count).forEach(table::number);
        return table;
    }

    private double figure() {
        return random.nextInt(3) == 0 ? 0 : random.nextInt(5_000_000) / 1e6;
    }

    Desk.Run pay(String out, Object... more) {
        var arguments = new ArrayList<Object>(List.of("pay", "--month=2027-10", "--zone=Europe/Berlin"));
        Map.of("revenue", "revenue.csv", "terms", "terms.yaml", "statements", "statements", "out", out)
                .forEach((option, name) -> arguments.add("--" + option + "=" + root.resolve(name)));
        arguments.addAll(List.of(more));
        return Desk.offline(arguments.toArray());
    }

    Path run(String out, int number) {
        return root.resolve(out + "/2027-10/run-" + number);
    }

    /** By pool, owner and kind, over all runs, and without those that come to nothing. */
    Map<String, Long> paid(String out) {
        var paid = new TreeMap<String, Long>();
        for (int number = 1; Files.exists(run(out, number)); number++) {
            for (Map<String, String> row : rows(run(out, number).resolve("payouts.csv"))) {
                KINDS.forEach(kind ->
                        paid.merge(row.get("pool") + " " + row.get("owner") + " " + kind, cents(row, kind), Long::sum));
            }
        }
        paid.values().removeIf(cents -> cents == 0);
        return paid;
    }

    static long cents(Map<String, String> row, String column) {
        return new BigDecimal(row.getOrDefault(column, "")).movePointRight(2).longValueExact();
    }

    static List<Map<String, String>> rows(Path file) {
        var rows = new ArrayList<Map<String, String>>();
        Table.read(file, List.of("pool"), row -> {
            rows.add(new TreeMap<>());
            row.columns().forEach(column -> rows.getLast().put(column, row.text(column, "")));
        });
        return rows;
    }
}
