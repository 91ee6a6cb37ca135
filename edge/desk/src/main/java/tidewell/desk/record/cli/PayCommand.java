package tidewell.desk.record.cli;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Path;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tidewell.common.Durable;
import tidewell.common.FolderLock;
import tidewell.common.InputException;
import tidewell.common.Subcommand;
import tidewell.common.TextFiles;
import tidewell.common.Yaml;
import tidewell.desk.record.pay.Amounts;
import tidewell.desk.record.pay.Cents;
import tidewell.desk.record.pay.MonthPay;
import tidewell.desk.record.pay.PaidRows;
import tidewell.desk.record.pay.Payee;
import tidewell.desk.record.pay.PoolPay;
import tidewell.desk.record.pay.Revenue;
import tidewell.desk.record.pay.Terms;
import tidewell.settlement.query.Times;
import tidewell.settlement.statement.Quarters;

/** {@code tidewell pay}. It reads issued statements, and asks no node. */
@Command(
        name = "pay",
        description =
                "Divide a month's revenue among owners, and write their payouts and pages. A later run pays only the difference.")
public final class PayCommand implements Subcommand, Callable<Integer> {
    /** A thousand pools with a row for each quarter-hour and kind fit. */
    private static final int MOST_BYTES = 1 << 30;

    @Option(names = "--month", required = true, paramLabel = "MONTH", description = "Such as 2027-03.")
    private String month;

    @Option(
            names = "--zone",
            defaultValue = "UTC",
            paramLabel = "ZONE",
            description = "That of the statements, and of times without an offset (default: UTC).")
    private String zone;

    @Option(
            names = "--revenue",
            required = true,
            paramLabel = "FILE",
            description = "The whole month's, as pool,from,until,kind,amount,currency.")
    private Path revenueFile;

    @Option(
            names = "--terms",
            required = true,
            paramLabel = "FILE",
            description = "YAML with fee_pct and min_delivery_pct.")
    private Path termsFile;

    @Option(
            names = "--statements",
            defaultValue = "statements",
            paramLabel = "DIR",
            description = "The --out of `tidewell statement` (default: statements).")
    private Path statements;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR",
            description =
                    "The folder that keeps all runs. Always give the same: it is how a run knows what has been paid.")
    private Path out;

    @Option(
            names = "--ignore",
            split = ",",
            paramLabel = "COLUMN",
            description = "Columns of the revenue that are to have no effect. Any other that is not read is refused.")
    private List<String> ignored = new ArrayList<>();

    @Option(names = "--interim", description = "Pay from unfinished days too. A later run pays the difference.")
    private boolean interim;

    @Option(names = "--dry-run", description = "Show the sums, and write nothing.")
    private boolean dryRun;

    @Spec
    private CommandSpec spec;

    private final AtomicInteger daysRead = new AtomicInteger();
    private int daysToRead;

    @Override
    public Integer call() throws IOException {
        List<Quarters> days = MonthOption.days(month, zone);
        // Read once, so that the run keeps what it was worked out from.
        byte[] termsText = TextFiles.readAll(termsFile, MOST_BYTES);
        byte[] revenueText = TextFiles.readAll(revenueFile, MOST_BYTES);
        Terms terms = Yaml.read(termsFile.toString(), text(termsText)).as(Terms.class);
        var revenue = Revenue.read(
                revenueFile.toString(),
                text(revenueText),
                ignored,
                YearMonth.parse(month),
                days.getFirst().zone());
        SortedMap<String, List<DayOnFile>> issued = issuedDays(revenue, days);
        var runs = new PayRuns(out.resolve(month));
        int run = runs.count() + 1;
        Map<Payee, Amounts> paid = runs.paid(revenue.currency());
        if (run > 1) {
            PaidRows.requireAll(
                    Revenue.paidFrom(
                            runs.revenueOf(run - 1),
                            YearMonth.parse(month),
                            days.getFirst().zone()),
                    revenue);
        }
        var pools = new TreeMap<String, PoolPay>();
        for (var pool : revenue.byPool().entrySet()) {
            pools.put(
                    pool.getKey(), new PoolPay(pool.getValue(), issued.getOrDefault(pool.getKey(), List.of()), terms));
        }
        var pay = new MonthPay(
                new MonthPay.Basis(
                        YearMonth.parse(month), days.getFirst().zone(), revenue.currency(), terms, run, interim),
                pools,
                paid);
        tellSums(revenue, pools);
        if (dryRun) {
            say("Run " + run + " would pay " + due(pay, revenue.currency()) + " Nothing was written.");
            return 0;
        }
        Durable.createPrivateFolder(out);
        try (var _ = FolderLock.take(Durable.createFolder(runs.folder())).orElseThrow(this::anotherRun)) {
            if (runs.count() + 1 != run) {
                throw anotherRun();
            }
            runs.tidy();
            if (runs.needs(pay)) {
                Path folder = runs.add(pay, Map.of(PayRuns.REVENUE, revenueText, "terms.yaml", termsText));
                say("Wrote " + folder.resolve(PayRuns.PAYOUTS) + ", which pays " + due(pay, revenue.currency()));
                say("The owners' pages are in " + folder.resolve(MonthPay.PAGES) + ".");
            } else {
                say("Nothing has changed since " + runs.numbered(run - 1) + ", so nothing more is due.");
            }
        }
        return 0;
    }

    private InputException anotherRun() {
        return new InputException(
                "another `tidewell pay` has been at work in " + out + ". Wait for it, and run this again.");
    }

    private static Reader text(byte[] bytes) {
        return TextFiles.utf8(new ByteArrayInputStream(bytes));
    }

    /** Those that have revenue. */
    private SortedMap<String, List<DayOnFile>> issuedDays(Revenue revenue, List<Quarters> days) throws IOException {
        var progress = new Progress(spec.commandLine().getErr(), "reading statements");
        var issued = new TreeMap<String, List<DayOnFile>>();
        for (var pool : revenue.byPool().entrySet()) {
            var ofPool = new ArrayList<DayOnFile>();
            for (Quarters day : days) {
                Optional<Revenue.Row> row = pool.getValue().stream()
                        .filter(each -> Times.micros(each.from()) < day.toMicros()
                                && Times.micros(each.until()) > day.fromMicros())
                        .findFirst();
                if (row.isPresent()) {
                    ofPool.add(DayOnFile.open(
                            day,
                            latestIssue(pool.getKey(), day, row.get()),
                            () -> progress.accept((double) daysRead.incrementAndGet() / daysToRead)));
                    daysToRead++;
                }
            }
            issued.put(pool.getKey(), ofPool);
        }
        return issued;
    }

    private Path latestIssue(String pool, Quarters day, Revenue.Row row) {
        var issues = Issues.of(statements, pool, day.day(), day.zone());
        if (!issues.exist()) {
            throw new InputException(
                    "%s: pool %s has no statement in %s. Check the pool's name, --zone and --statements, or run `tidewell statement --month %s --zone %s --out %s`."
                            .formatted(row.place(), pool, issues.folder(), month, zone, statements));
        }
        if (issues.isUnfinished() && !interim) {
            throw new InputException(
                    "%s: %s was issued before its day was over. Run `tidewell statement` again once it is, or pay what it has with --interim."
                            .formatted(row.place(), issues.latest()));
        }
        return issues.latest();
    }

    private void tellSums(Revenue revenue, SortedMap<String, PoolPay> pools) {
        if (revenue.rowsOfOtherMonths() > 0) {
            say("Rows of other months are left out: " + revenue.rowsOfOtherMonths() + ".");
        }
        Currency currency = revenue.currency();
        pools.forEach((pool, pay) -> say("%s: %s %s of revenue = %s to owners + %s fee + %s withheld"
                .formatted(
                        pool,
                        Cents.decimal(pay.revenue().total(), currency),
                        currency,
                        Cents.decimal(pay.owedInAll().total(), currency),
                        Cents.decimal(pay.fee().total(), currency),
                        Cents.decimal(pay.withheldInAll().total(), currency))));
    }

    private static String due(MonthPay pay, Currency currency) {
        long[] cents =
                pay.payouts().stream().mapToLong(payout -> payout.due().total()).toArray();
        var paid = Arrays.stream(cents).filter(each -> each > 0).summaryStatistics();
        var charged = Arrays.stream(cents).filter(each -> each < 0).summaryStatistics();
        String text = "%s %s in %d rows".formatted(Cents.decimal(paid.getSum(), currency), currency, paid.getCount());
        return charged.getCount() == 0
                ? text + "."
                : "%s, and takes back %s %s in %d."
                        .formatted(text, Cents.decimal(-charged.getSum(), currency), currency, charged.getCount());
    }

    private void say(String line) {
        spec.commandLine().getOut().println(line);
    }
}
