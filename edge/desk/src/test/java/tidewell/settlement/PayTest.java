package tidewell.settlement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.settlement.MadeUpMonth.cents;
import static tidewell.settlement.MadeUpMonth.rows;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tidewell.common.FolderLock;
import tidewell.common.Markup;
import tidewell.settlement.ledger.CutRule;

/** {@code -Dseeds} draws more months. */
@Tag("slow")
class PayTest {
    private static final String OUT = "payouts";
    private static final String HOUR = "north,2027-10-30 08:00,2027-10-30 09:00,";

    @TempDir
    Path root;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 8));
    }

    private static void expect(int status, Desk.Run run, String text) {
        assertThat(run.text()).contains(text);
        assertThat(run.status()).as(run.text()).isEqualTo(status);
    }

    private MadeUpMonth paidMonth(int seed) throws IOException {
        var month = new MadeUpMonth(root, seed);
        expect(0, month.pay(OUT), "Wrote");
        return month;
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void duckDbGivesEachOwnerTheSameCents(int seed) throws IOException, SQLException {
        MadeUpMonth month = paidMonth(seed);

        assertThat(month.paid(OUT)).isNotEmpty().isEqualTo(bySql(month.feePct, month.minDeliveryPct));
    }

    private Map<String, Long> bySql(double feePct, int minDeliveryPct) throws IOException, SQLException {
        var cents = new TreeMap<String, Long>();
        try (var text = Objects.requireNonNull(PayTest.class.getResourceAsStream("pay.sql"));
                var database = DriverManager.getConnection("jdbc:duckdb:");
                var statement = database.createStatement();
                var result = statement.executeQuery(new String(text.readAllBytes(), UTF_8)
                        .replace("FEE", Double.toString(feePct))
                        .replace("MIN_DELIVERY", Integer.toString(minDeliveryPct))
                        .replace("ROOT", root.toString()))) {
            while (result.next()) {
                // A table guards what follows a semicolon against spreadsheets.
                String owner = result.getString(2).replace(";'=", ";=");
                cents.put(result.getString(1) + " " + owner + " " + result.getString(3), result.getLong(4));
            }
        }
        cents.values().removeIf(each -> each == 0);
        return cents;
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyCentIsPaidKeptAsTheFeeOrListedAsWithheld(int seed) throws IOException {
        Path run = paidMonth(seed).run(OUT, 1);

        assertThat(rows(run.resolve("summary.csv"))).hasSize(8).allSatisfy(sums -> {
            String kind = sums.getOrDefault("kind", "");
            assertThat(cents(sums, "revenue"))
                    .isEqualTo(sum(root.resolve("revenue.csv"), sums, "amount"))
                    .isEqualTo(sum(run.resolve("payouts.csv"), sums, kind)
                            + cents(sums, "fee")
                            + sum(run.resolve("withheld.csv"), sums, "amount"));
            assertThat(cents(sums, "owners")).isEqualTo(sum(run.resolve("payouts.csv"), sums, kind));
        });
        assertThat(rows(run.resolve("payouts.csv")))
                .allSatisfy(row -> assertThat(cents(row, "amount"))
                        .isEqualTo(cents(row, "month_total"))
                        .isEqualTo(MadeUpMonth.KINDS.stream()
                                .mapToLong(kind -> cents(row, kind))
                                .sum()));
    }

    /** Over the rows with the same pool, and the same kind if they have one. */
    private static long sum(Path file, Map<String, String> like, String column) {
        return rows(file).stream()
                .filter(row -> Stream.of("pool", "kind")
                        .allMatch(key -> !row.containsKey(key) || Objects.equals(row.get(key), like.get(key))))
                .mapToLong(row -> cents(row, column))
                .sum();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void correctionsSumToWhatOneRunWouldPay(int seed) throws IOException {
        MadeUpMonth month = paidMonth(seed);
        expect(0, month.pay(OUT), "nothing more is due");
        month.issue("correction-1");
        expect(0, month.pay(OUT), "run-2");
        month.drawRevenue();
        month.terms(7, 92);
        expect(0, month.pay(OUT), "run-3");
        expect(0, month.pay(OUT), "nothing more is due");

        expect(0, month.pay("afresh"), "run-1");
        assertThat(month.paid(OUT)).isEqualTo(month.paid("afresh"));
        assertThat(IntStream.rangeClosed(1, 3)
                        .boxed()
                        .flatMap(run -> rows(month.run(OUT, run).resolve("payouts.csv")).stream())
                        .map(row -> row.get("id")))
                .doesNotHaveDuplicates()
                .allMatch(id -> id.length() <= 35);
    }

    private static final String BIDS = HOUR + "capacity,100,EUR\n" + HOUR + "capacity,60,EUR\n";
    private static final String ENERGY = "north,2027-10-30 09:00,2027-10-30 11:00,energy,20,EUR\n";

    static Stream<String> partsOfAMonth() {
        return Stream.of(
                ENERGY,
                BIDS,
                HOUR + "capacity,70,EUR\n" + ENERGY,
                BIDS + "north,2027-10-30 09:00,2027-10-30 10:00,energy,20,EUR\n");
    }

    @ParameterizedTest
    @MethodSource("partsOfAMonth")
    void aFileThatLacksARowOfTheLastRunIsRefused(String rows) throws IOException {
        var month = new MadeUpMonth(root, 0);
        month.revenue(BIDS + ENERGY);
        expect(0, month.pay(OUT), "Wrote");
        month.revenue(rows);

        expect(2, month.pay(OUT), Path.of("run-1", "revenue.csv") + " line ");
        assertThat(month.run(OUT, 2)).doesNotExist();
    }

    @Test
    void aRowMayBeDividedLengthenedOrTakenBackWithAZeroAndThenLeftOut() throws IOException {
        var month = new MadeUpMonth(root, 0);
        month.revenue(BIDS + ENERGY);
        expect(0, month.pay(OUT), "Wrote");
        String kept = """
                north,2027-10-30 08:00,2027-10-30 12:00,capacity,400,EUR
                north,2027-10-30 09:00,2027-10-30 10:00,energy,5,EUR
                north,2027-10-30 10:00,2027-10-30 11:00,energy,15,EUR
                """;

        month.revenue(kept + HOUR + "capacity,0,EUR\n");
        expect(0, month.pay(OUT), "run-2");
        month.revenue(kept);
        expect(0, month.pay(OUT), "nothing more is due");
    }

    /** Rounded in each quarter-hour, the smaller home would get nothing at all. */
    @Test
    void aHomeThatEarnsLessThanACentInEachQuarterHourGetsItsShare() throws IOException {
        var month = new MadeUpMonth(root, 0);
        var owners = new StringBuilder("pool,quarter,start,owner,available_kw_h\n");
        IntStream.rangeClosed(1, 96)
                .forEach(i -> owners.append("north,%d,,large,3\nnorth,%d,,small,1\n".formatted(i, i)));
        Files.writeString(month.issued("north", 0, "statement").resolve("owners.csv"), owners);
        month.revenue("north,2027-10-30,2027-10-30 24:00,capacity,0.96,EUR\n");
        month.terms(0, 0);

        expect(0, month.pay(OUT), "0.96 EUR in 2 rows");
        assertThat(month.paid(OUT)).isEqualTo(Map.of("north large capacity", 72L, "north small capacity", 24L));
    }

    /** Each bid leaves 48 odd cents among the day's 96 quarter-hours. */
    @Test
    void oddCentsDoNotGoToARowsFirstQuarterHours() throws IOException {
        var month = new MadeUpMonth(root, 0);
        var owners = new StringBuilder("pool,quarter,start,owner,available_kw_h\n");
        IntStream.rangeClosed(1, 96)
                .forEach(i -> owners.append("north,%d,,%s,1\n".formatted(i, i <= 48 ? "am" : "pm")));
        Files.writeString(month.issued("north", 0, "statement").resolve("owners.csv"), owners);
        month.revenue("north,2027-10-30,2027-10-30 24:00,capacity,1.44,EUR\n");
        month.terms(0, 0);

        expect(0, month.pay(OUT), "1.44 EUR in 2 rows");
        assertThat(month.paid(OUT)).isEqualTo(Map.of("north am capacity", 72L, "north pm capacity", 72L));
    }

    @Test
    void paymentsInTwoCurrenciesShareNoId() throws IOException {
        var month = new MadeUpMonth(root, 0);
        month.terms(0, 0);
        List<String> ids = new ArrayList<>();
        for (String currency : List.of("EUR", "CHF")) {
            month.revenue(HOUR + "capacity,500," + currency + "\n");
            expect(0, month.pay(currency), "Wrote");
            rows(month.run(currency, 1).resolve("payouts.csv")).forEach(row -> ids.add(row.getOrDefault("id", "")));
        }

        assertThat(ids).isNotEmpty().doesNotHaveDuplicates();
    }

    @Test
    void anIgnoredColumnTellsNoRowsApart() throws IOException {
        var month = new MadeUpMonth(root, 0);
        Files.writeString(
                root.resolve("revenue.csv"),
                "run," + MadeUpMonth.HEADER + "1," + HOUR + "capacity,100,EUR\n2," + HOUR + "capacity,100,EUR\n");

        expect(2, month.pay(OUT, "--ignore=run"), "repeats line 2");
    }

    @Test
    void penceAreNotReadAsPounds() throws IOException {
        var month = new MadeUpMonth(root, 0);
        month.revenue(HOUR + "capacity,100,GBp\n");

        expect(2, month.pay(OUT), "hundredths");
    }

    @Test
    void aRunThatWasKilledIsMadeAgainAlikeOrCountsAsMade() throws IOException {
        MadeUpMonth month = paidMonth(1);
        Path run = month.run(OUT, 1);
        String payouts = Files.readString(run.resolve("payouts.csv"));
        Path mark = run.resolveSibling("run-1.issued");

        Files.delete(mark);
        expect(0, month.pay(OUT), "nothing more is due");
        Files.delete(mark);
        Path draft = Files.move(run, run.resolveSibling("run-1.0123.part"));
        expect(0, month.pay(OUT), "run-1");

        assertThat(run.resolve("payouts.csv")).hasContent(payouts);
        assertThat(draft).doesNotExist();
    }

    @Test
    void nothingIsPaidAgainIfAnEarlierRunIsMovedChangedOrUnderWay() throws IOException {
        MadeUpMonth month = paidMonth(1);
        Path run = month.run(OUT, 1);
        month.drawRevenue();

        try (var _ = FolderLock.take(root.resolve(OUT + "/2027-10")).orElseThrow()) {
            expect(2, month.pay(OUT), "another `tidewell pay`");
        }
        Files.move(run, root.resolve("sent"));
        expect(2, month.pay(OUT), "would be paid again");
        Files.move(root.resolve("sent"), run);
        month.revenue(HOUR + "capacity,1,EUR\n");
        expect(2, month.pay(OUT), "no row of pool south");
        month.revenue(HOUR + "capacity,1,CHF\n");
        expect(2, month.pay(OUT), "is in EUR");
        month.drawRevenue();
        Files.write(
                run.resolve("payouts.csv"),
                Files.readAllLines(run.resolve("payouts.csv")).subList(0, 2));
        expect(2, month.pay(OUT), "has been changed");

        assertThat(month.run(OUT, 2)).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            north,2027-10-30 08:00,2027-10-30 09:00,capacity,5,EUR      | repeats line 2
            north,2027-10-30 08:00,2027-10-30 09:00,penalty,5,EUR       | with a minus
            north,2027-10-30 08:00,2027-10-30 09:00,bonus,5,EUR         | kind
            north,2027-10-30 08:00,2027-10-30 09:00,energy,18.000,EUR   | thousands
            north,2027-10-30 08:00,2027-10-30 09:00,energy,0.005,EUR    | 2 decimals
            north,2027-10-30 08:00,2027-10-30 09:00,energy,12,50,EUR    | 7 cells
            north,2027-10-30 08:00,2027-10-30 09:00,energy,5,USD        | earlier rows are in EUR
            north,2027-10-30 08:00,2027-10-30 09:00,energy,5,€          | no currency
            north,2027-10-30 08:05,2027-10-30 09:00,energy,5,EUR        | not on a quarter-hour
            north,2027-10-30 09:00,2027-10-30 09:00,energy,5,EUR        | not after
            north,2027-10-30,2027-10-31,energy,5,EUR                    | either of its midnights
            north,2027-10-31 02:15,2027-10-31 09:00,energy,5,EUR        | comes twice
            north,2027-10-31 09:00,2027-11-01 01:00,energy,5,EUR        | partly outside
            north,2027-10-29 23:00,2027-10-30 01:00,energy,5,EUR        | has no statement
            North,2027-10-30 08:00,2027-10-30 09:00,energy,5,EUR        | has no statement
            """)
    void aWrongRowIsRefusedWithItsLineBeforeAnythingIsWritten(String row, String cause) throws IOException {
        var month = new MadeUpMonth(root, 0);
        month.revenue(HOUR + "capacity,5.00,EUR\n" + row + "\n");

        Desk.Run run = month.pay(OUT);

        expect(2, run, cause);
        assertThat(run.text()).contains("revenue.csv line 3");
        assertThat(root.resolve(OUT)).doesNotExist();
    }

    @Test
    void aGermanSpreadsheetsFileGivesTheSame() throws IOException {
        var month = new MadeUpMonth(root, 0);
        month.revenue(HOUR + "capacity,1234.50,EUR\n" + HOUR + "penalty,-3,EUR\n");
        expect(0, month.pay(OUT), "Wrote");
        Files.writeString(root.resolve("revenue.csv"), """
                \uFEFFPool;From;Until;Kind;Amount;Currency;Bid;Note\r
                north;30.10.2027 08:00;30.10.2027 09:00;Capacity;617,25;eur;a;first\r
                north;30.10.2027 08:00;30.10.2027 09:00;Capacity;617,25;eur;b;second\r
                north;30.10.2027 08:00;30.10.2027 09:00;Penalty;-3;eur;;\r
                north;30.09.2027 08:00;30.09.2027 09:00;Energy;7;eur;;\r
                """);

        expect(2, month.pay("german"), "add --ignore bid");
        Desk.Run run = month.pay("german", "--ignore=bid");

        expect(0, run, "other months are left out: 1");
        assertThat(run.text()).contains("north: 1231.50 EUR of revenue");
    }

    @Test
    void eachOwnerHasAPageWithTheirAmountAndNoOtherOwner() throws IOException {
        Path run = paidMonth(2).run(OUT, 1);
        List<Map<String, String>> payouts = rows(run.resolve("payouts.csv"));

        assertThat(payouts).isNotEmpty().allSatisfy(row -> {
            Path page = run.resolve(row.getOrDefault("page", ""));
            String html = Files.readString(page);
            long total = payouts.stream()
                    .filter(other -> Objects.equals(other.get("owner"), row.get("owner")))
                    .mapToLong(other -> cents(other, "amount"))
                    .sum();
            assertThat(page).hasParent(run.resolve("owners"));
            assertThat(html)
                    .contains(">" + BigDecimal.valueOf(total, 2) + " EUR<", row.get("id"), "<rect")
                    .doesNotContain("<b>\"Q", "{{", "NaN");
            assertThat(MadeUpMonth.OWNERS.stream()
                            .filter(owner -> html.replaceAll("<code>.*</code>|[0-9.]{6,}", "")
                                    .contains(Markup.escape(owner))))
                    .isSubsetOf(row.get("owner"));
            assertThat(html).contains("<h1>" + Markup.escape(row.getOrDefault("owner", "")) + "</h1>");
        });
    }

    @Test
    void aRunningPoolIsPaidFromItsStatementOnlyAsAnInterim() throws IOException, SQLException {
        var replicas = new Replicas(root.resolve("nodes"), CutRule.DEFAULT);
        new FlakyPool(replicas, 40, 1).run(60);
        try (var desk = new Desk(replicas)) {
            expect(0, desk.run("statement", "--day=2027-01-15", "--out", root.resolve("statements")), "Unfinished");
        }
        Files.writeString(root.resolve("terms.yaml"), "fee_pct: 20\nmin_delivery_pct: 0\n");
        Files.writeString(
                root.resolve("revenue.csv"),
                MadeUpMonth.HEADER + "p01,2027-01-15T08:00:00Z,2027-01-15T12:00:00Z,energy,1000.01,EUR\n");
        List<String> pay = List.of(
                "pay",
                "--month=2027-01",
                "--revenue=" + root.resolve("revenue.csv"),
                "--terms=" + root.resolve("terms.yaml"),
                "--statements=" + root.resolve("statements"),
                "--out=" + root.resolve(OUT));

        expect(2, Desk.offline(pay.toArray()), "--interim");
        expect(
                0,
                Desk.offline(Stream.concat(pay.stream(), Stream.of("--interim", "--dry-run"))
                        .toArray()),
                "800.01");
        assertThat(root.resolve(OUT)).doesNotExist();
        expect(
                0,
                Desk.offline(Stream.concat(pay.stream(), Stream.of("--interim")).toArray()),
                "800.01");

        var paid = new TreeMap<String, Long>();
        rows(root.resolve(OUT + "/2027-01/run-1/payouts.csv"))
                .forEach(row -> paid.put("p01 " + row.get("owner") + " energy", cents(row, "amount")));
        assertThat(paid).isEqualTo(bySql(20, 0));
    }

    @Test
    void aFinalRunAfterAnInterimOneLeavesPagesOfAClosedMonth() throws IOException {
        var month = new MadeUpMonth(root, 0);
        expect(0, month.pay(OUT, "--interim"), "Wrote");
        month.pay(OUT);

        Path run = month.run(OUT, Files.exists(month.run(OUT, 2)) ? 2 : 1);
        try (Stream<Path> files = Files.walk(run)) {
            Path page = files.filter(file -> file.toString().endsWith(".html"))
                    .sorted()
                    .findFirst()
                    .orElseThrow();
            assertThat(Files.readString(page).lines()).noneMatch(line -> line.contains("not closed yet"));
        }
    }

    @Test
    void correctionsThatCancelGiveNoPayoutOfZero() throws IOException {
        var month = new MadeUpMonth(root, 0);
        month.terms(0, 0);
        String quarter = "north,2027-10-30 08:00,2027-10-30 08:15,";
        month.revenue(quarter + "capacity,100,EUR\n" + quarter + "penalty,-10,EUR\n");
        expect(0, month.pay(OUT), "Wrote");
        month.revenue(quarter + "capacity,120,EUR\n" + quarter + "penalty,-30,EUR\n");
        expect(0, month.pay(OUT), "run-2");

        assertThat(rows(month.run(OUT, 2).resolve("payouts.csv"))).noneMatch(row -> cents(row, "amount") == 0);
    }

    @Test
    void thePageOfAnOwnerInTwoPoolsHasTheAmountOfEachTransfer() throws IOException {
        Path run = paidMonth(0).run(OUT, 1);
        List<Map<String, String>> transfers = rows(run.resolve("payouts.csv")).stream()
                .collect(groupingBy(row -> row.getOrDefault("page", ""), TreeMap::new, toList()))
                .values()
                .stream()
                .filter(each -> each.size() == 2)
                .findFirst()
                .orElseThrow();
        String page = Files.readString(run.resolve(transfers.getFirst().getOrDefault("page", "")))
                .replace(",", "");

        assertThat(transfers)
                .map(row -> row.getOrDefault("amount", "").replace("-", ""))
                .allMatch(page::contains, "is on the page");
    }
}
