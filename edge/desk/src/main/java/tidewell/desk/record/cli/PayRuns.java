package tidewell.desk.record.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tidewell.common.Folders;
import tidewell.common.InputException;
import tidewell.common.Table;
import tidewell.common.Words;
import tidewell.desk.record.pay.Amounts;
import tidewell.desk.record.pay.MonthPay;
import tidewell.desk.record.pay.Payee;
import tidewell.settlement.proof.FileAudit.Source;
import tidewell.settlement.query.Parallel;
import tidewell.settlement.segment.Hash;

/**
 * One month's runs of pay, each in a numbered folder that appears whole or not at all. They are the only account of what
 * has been paid, so a run that is missing or changed stops all later ones.
 */
record PayRuns(Path folder) {
    static final String PAYOUTS = "payouts.csv";
    static final String REVENUE = "revenue.csv";

    private static final String SUMMARY = "summary.csv";
    private static final String WITHHELD = "withheld.csv";
    private static final String INTERIM = "interim.txt";
    private static final String DIGEST = PAYOUTS + ".sha256";

    /** Beside each run's folder, and written after it. It stays if someone moves that away. */
    private static final String MARK = ".issued";

    private static final Pattern RUN = Pattern.compile("run-([1-9][0-9]{0,5})(?:\\.issued)?");

    Path numbered(int run) {
        return folder.resolve("run-" + run);
    }

    int count() throws IOException {
        if (!Files.isDirectory(folder)) {
            return 0;
        }
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.map(entry -> RUN.matcher(entry.getFileName().toString()))
                    .filter(name -> name.matches())
                    .mapToInt(name -> Integer.parseInt(name.group(1)))
                    .max()
                    .orElse(0);
        }
    }

    /** The sum of all runs. */
    Map<Payee, Amounts> paid(Currency currency) throws IOException {
        var paid = new HashMap<Payee, Amounts>();
        for (int run = 1; run <= count(); run++) {
            Path file = unchangedPayouts(numbered(run));
            Table.read(file, List.of("pool", "owner", "currency"), row -> {
                if (!row.text("currency").equals(currency.getCurrencyCode())) {
                    throw new InputException(
                            "%s is in %s, and this revenue in %s. Give each currency an --out of its own."
                                    .formatted(file, row.text("currency"), currency));
                }
                paid.merge(
                        new Payee(row.text("owner"), row.text("pool")),
                        Amounts.of(kind -> new BigDecimal(row.text(Words.of(kind)))
                                .movePointRight(currency.getDefaultFractionDigits())
                                .longValueExact()),
                        Amounts::plus);
            });
        }
        return paid;
    }

    /** The copy of what a run was worked out from. */
    Path revenueOf(int run) {
        Path file = numbered(run).resolve(REVENUE);
        if (!Files.isRegularFile(file)) {
            throw new InputException(
                    file
                            + " is missing. Put the revenue of that run back there: without it, a row that is left out would be taken back unseen.");
        }
        return file;
    }

    private static Path unchangedPayouts(Path run) throws IOException {
        for (String name : List.of(PAYOUTS, DIGEST)) {
            if (!Files.isRegularFile(run.resolve(name))) {
                throw new InputException(run.resolve(name)
                        + " is missing. Put it back: without it, what that run paid would be paid again.");
            }
        }
        if (!Files.readString(run.resolve(DIGEST)).equals(digestOf(run))) {
            throw new InputException(
                    run.resolve(PAYOUTS)
                            + " has been changed, perhaps by a spreadsheet. Put it back as it was written, and work on a copy.");
        }
        return run.resolve(PAYOUTS);
    }

    /** As {@code sha256sum} writes it. */
    private static String digestOf(Path run) throws IOException {
        return Hash.of(Files.readAllBytes(run.resolve(PAYOUTS))) + "  " + PAYOUTS + "\n";
    }

    /** False if the latest run says all that this one would. */
    boolean needs(MonthPay pay) throws IOException {
        Path latest = numbered(count());
        return pay.payouts().stream().anyMatch(MonthPay.Payout::hasARow)
                || (!pay.isInterim() && Files.exists(latest.resolve(INTERIM)))
                || differs(latest.resolve(SUMMARY), pay::writeSummary)
                || differs(latest.resolve(WITHHELD), pay::writeWithheld);
    }

    private static boolean differs(Path file, Source table) throws IOException {
        var now = new ByteArrayOutputStream();
        table.writeTo(now);
        return !Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), now.toByteArray());
    }

    /** Under the folder's lock. It finishes what a run that was killed has left. */
    void tidy() throws IOException {
        try (var drafts = Files.newDirectoryStream(folder, "run-*.part")) {
            for (Path draft : drafts) {
                Folders.delete(draft);
            }
        }
        if (count() > 0) {
            mark(count());
        }
    }

    /** @param inputs are kept with it, by their names there */
    Path add(MonthPay pay, Map<String, byte[]> inputs) throws IOException {
        int run = count() + 1;
        Outputs.newFolder(numbered(run), draft -> {
            Path pages = Files.createDirectory(draft.resolve(MonthPay.PAGES));
            var _ = Parallel.compute(
                    pay.pages(), page -> write(pages.resolve(Payee.pageOf(page.owner())), page.html()));
            for (var input : inputs.entrySet()) {
                Outputs.file(draft.resolve(input.getKey()), out -> out.write(input.getValue()));
            }
            Outputs.file(draft.resolve(SUMMARY), pay::writeSummary);
            Outputs.file(draft.resolve(WITHHELD), pay::writeWithheld);
            Outputs.file(draft.resolve(PAYOUTS), pay::writePayouts);
            if (pay.isInterim()) {
                write(draft.resolve(INTERIM), "The pages of this run say that the month is not closed.\n");
            }
            write(draft.resolve(DIGEST), digestOf(draft));
            return true;
        });
        mark(run);
        return numbered(run);
    }

    private void mark(int run) throws IOException {
        Path mark = folder.resolve("run-" + run + MARK);
        if (!Files.exists(mark)) {
            write(mark, "This file keeps run " + run + " from being paid again if its folder is moved away.\n");
        }
    }

    private static Path write(Path file, String text) throws IOException {
        Outputs.file(file, out -> out.write(text.getBytes(UTF_8)));
        return file;
    }
}
