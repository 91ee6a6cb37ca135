package tidewell.desk.record.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.common.Subcommand;
import tidewell.settlement.Question;
import tidewell.settlement.query.Parallel;
import tidewell.settlement.query.Times;
import tidewell.settlement.statement.Quarters;

/** {@code tidewell statement}. */
@Command(
        name = "statement",
        description =
                "Issue the statements of a day or a month, or numbered corrections if late evidence has changed them.")
public final class StatementCommand implements Subcommand, Callable<Integer> {
    /** The records of a day's last commands come within this. */
    private static final Duration LAST_RECORDS = Duration.ofSeconds(30);

    @Option(names = "--pool", split = ",", paramLabel = "NAME", description = "The pools (default: all).")
    private List<String> pools = new ArrayList<>();

    @Mixin
    private SourceOptions source;

    @Option(names = "--day", paramLabel = "DATE", description = "The local day, such as 2027-03-28.")
    private @Nullable String day;

    @Option(
            names = "--month",
            paramLabel = "MONTH",
            description = "Every day of this month so far, such as 2027-03, and their sums.")
    private @Nullable String month;

    @Option(
            names = "--zone",
            defaultValue = "UTC",
            paramLabel = "ZONE",
            description = "Such as Europe/Berlin (default: UTC).")
    private String zone;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "The folder that keeps all statements.")
    private Path out;

    @Spec
    private CommandSpec spec;

    private final Attempts attempts = new Attempts();
    private final List<String> problems = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        List<Quarters> days = days();
        try (RecordSource records = source.open()) {
            List<String> names = pools.isEmpty()
                    ? records.pools()
                    : pools.stream().map(RemotePool::checked).toList();
            if (names.isEmpty()) {
                throw new InputException("there is no pool with a record here: check --node or --archive");
            }
            List<Optional<RecordSource.Basis>> bases =
                    Parallel.map(names, pool -> attempts.of(pool, () -> records.seal(pool)));
            for (int i = 0; i < names.size(); i++) {
                String pool = names.get(i);
                bases.get(i)
                        .ifPresent(basis -> attempts.of(pool, () -> {
                            issue(records, pool, basis, days);
                            return basis;
                        }));
            }
        }
        attempts.problems().forEach((pool, problem) -> problems.add("pool " + pool + ": " + problem));
        if (!problems.isEmpty()) {
            throw new InputException(String.join("\n", problems));
        }
        return 0;
    }

    private List<Quarters> days() {
        if ((day == null) == (month == null)) {
            throw new InputException("give either --day, such as 2027-03-28, or --month, such as 2027-03");
        }
        if (month == null) {
            return List.of(question(day).day());
        }
        try {
            LocalDate first = YearMonth.parse(month).atDay(1);
            return first.datesUntil(first.plusMonths(1))
                    .map(date -> question(date).day())
                    .toList();
        } catch (DateTimeParseException problem) {
            throw new InputException("month is '" + month + "': give one such as 2027-03", problem);
        }
    }

    private Question question(@Nullable Object date) {
        return Question.EVERYTHING.with("day", date).with("zone", zone);
    }

    private void issue(RecordSource records, String pool, RecordSource.Basis basis, List<Quarters> days)
            throws IOException {
        var issued = new TreeMap<LocalDate, Path>();
        var lacking = new ArrayList<LocalDate>();
        for (Quarters each : days) {
            var issues = Issues.of(out, pool, each.day(), each.zone());
            if (month == null
                    || issues.exist()
                    || Times.instant(each.fromMicros()).isBefore(basis.completeUntil())) {
                attempts.of(pool + ": " + each.day(), () -> {
                    issue(
                            issues,
                            basis,
                            each,
                            true,
                            (table, asOf, stream) -> records.write(
                                    pool, table, question(each.day()).with("as_of", asOf), stream));
                    return issues;
                });
                if (issues.exist()) {
                    issued.put(each.day(), issues.latest());
                } else {
                    lacking.add(each.day());
                }
            }
        }
        if (month != null && !lacking.isEmpty()) {
            attempts.fail(pool + ": " + month, "it has no sums, since these days have no statement: " + lacking);
        } else if (month != null) {
            issue(
                    Issues.of(out, pool, month, days.getLast().zone()),
                    basis,
                    days.getLast(),
                    false,
                    (table, _, stream) -> new MonthTotals(pool, issued).write(table, stream));
        }
    }

    private void issue(Issues issues, RecordSource.Basis basis, Quarters lastDay, boolean ofADay, Issues.Tables tables)
            throws IOException {
        Instant end = Times.instant(lastDay.toMicros());
        Optional<String> unfinished = Optional.of("Unfinished: the period ends at " + end + ", and the record at "
                        + basis.completeUntil().truncatedTo(ChronoUnit.SECONDS) + ". Run this again later.")
                .filter(_ -> basis.completeUntil().isBefore(end.plus(LAST_RECORDS)));
        if (!basis.current()) {
            issues.requireAsLongAs(basis.segments());
        }
        Issues.Result result = issues.issue(basis.segments(), unfinished, ofADay, tables);
        if (result == Issues.Result.LACKING) {
            problems.add(issues.latest()
                    + " stands, since it rests on more than this record has, as after a restore or retention."
                    + " To issue that day from what is left, move " + issues.folder() + " away");
            return;
        }
        String outcome = result == Issues.Result.ISSUED ? "Issued " : "Nothing has changed since ";
        spec.commandLine()
                .getOut()
                .println(outcome + issues.latest() + "."
                        + unfinished.map(" "::concat).orElse(""));
    }
}
