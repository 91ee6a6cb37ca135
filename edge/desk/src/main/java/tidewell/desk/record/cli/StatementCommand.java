package tidewell.desk.record.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;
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
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.statement.DayFingerprint;
import tidewell.settlement.statement.Quarters;
import tidewell.web.HttpException;

/** {@code tidewell statement}. */
@Command(
        name = "statement",
        description =
                "Issue the statements of a day or a month, or numbered corrections if late evidence has changed them.")
public final class StatementCommand implements Subcommand, Callable<Integer> {
    /** The records of a day's last commands come within this. */
    private static final Duration LAST_RECORDS = Duration.ofSeconds(30);

    /** The next day reads about so much of this one again. */
    private static final Duration LOOK_BACK = Duration.ofHours(1);

    /** A day's curves, and the commands of the last two minutes of some ten thousand units. */
    private static final long BYTES_PER_POOL = 1L << 30;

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
    private final Set<String> standing = new ConcurrentSkipListSet<>();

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
            List<Optional<RecordSource.Sealed>> sealed = Parallel.map(
                    names,
                    pool -> attempts.of(pool, () -> records.seal(pool, Outputs.partial(out.resolve("segments")))));
            var _ = Parallel.compute(
                    IntStream.range(0, names.size()).boxed().toList(),
                    poolsAtOnce(),
                    i -> sealed.get(i)
                            .flatMap(record -> attempts.of(names.get(i), () -> {
                                try (record) {
                                    issue(names.get(i), records.describe(names.get(i)), record, days);
                                    return record;
                                }
                            })));
        }
        var problems = new ArrayList<>(standing);
        attempts.problems().forEach((pool, problem) -> problems.add("pool " + pool + ": " + problem));
        if (!problems.isEmpty()) {
            throw new InputException(String.join("\n", problems));
        }
        return 0;
    }

    /** One pool can keep all cores busy, but for a few steps of each quarter-hour. Others fill those in. */
    private static int poolsAtOnce() {
        Runtime runtime = Runtime.getRuntime();
        return Math.clamp(runtime.maxMemory() / BYTES_PER_POOL, 1, runtime.availableProcessors());
    }

    private List<Quarters> days() {
        if ((day == null) == (month == null)) {
            throw new InputException("give either --day, such as 2027-03-28, or --month, such as 2027-03");
        }
        return month == null
                ? List.of(
                        Question.EVERYTHING.with("day", day).with("zone", zone).day())
                : MonthOption.days(month, zone);
    }

    private void issue(String pool, String source, RecordSource.Sealed record, List<Quarters> days) throws IOException {
        RecordSource.Basis basis = record.basis();
        var issued = new TreeMap<LocalDate, Issues>();
        var lacking = new ArrayList<LocalDate>();
        for (Quarters each : days) {
            var issues = Issues.of(out, pool, each.day(), each.zone());
            if (month == null
                    || issues.exist()
                    || Times.instant(each.fromMicros()).isBefore(basis.completeUntil())) {
                attempts.of(pool + ": " + each.day(), () -> {
                    try {
                        issueDay(issues, pool, record, each);
                    } catch (DamageException | HttpException problem) {
                        throw new InputException(source + ": " + problem.getMessage(), problem);
                    }
                    return issues;
                });
                record.doneBefore(each.toMicros() - LOOK_BACK.toMillis() * 1_000);
                if (issues.exist()) {
                    issued.put(each.day(), issues);
                } else {
                    lacking.add(each.day());
                }
            }
        }
        if (month != null && !lacking.isEmpty()) {
            attempts.fail(pool + ": " + month, "it has no sums, since these days have no statement: " + lacking);
        } else if (month != null) {
            var issues = Issues.of(out, pool, month, days.getLast().zone());
            Optional<String> unfinished = unfinished(issues, basis, days.getLast())
                    .or(() -> issued.entrySet().stream()
                            .filter(each -> each.getValue().isUnfinished())
                            .map(each -> "Unfinished: so is the statement of " + each.getKey() + ".")
                            .findFirst());
            tell(issues, issues.issue(basis.segments(), unfinished, new MonthTotals(pool, issued)), unfinished);
        }
    }

    private void issueDay(Issues issues, String pool, RecordSource.Sealed record, Quarters day) throws IOException {
        long asOf = record.basis().segments();
        Optional<String> unfinished = unfinished(issues, record.basis(), day);
        var kept = new KeptWork(issues);
        // Another release may give other figures.
        String fingerprint = DayFingerprint.of(record.asOf(asOf), day) + " " + unfinished.isPresent() + " "
                + String.join(" ", spec.root().version());
        if (kept.isCheckedAgainst(fingerprint)) {
            tell(issues, Issues.Result.UNCHANGED, unfinished);
            return;
        }
        var progress = new Progress(spec.commandLine().getErr(), pool + " " + day.day());
        Issues.Result result = issues.issue(asOf, unfinished, new DayTables(record, day, progress));
        if (result != Issues.Result.LACKING) {
            kept.noteChecked(fingerprint);
            var _ = kept.ownerTotals();
        }
        tell(issues, result, unfinished);
    }

    /** Says why the period is not over, if it is not. It refuses a source that is older than the latest issue. */
    private static Optional<String> unfinished(Issues issues, RecordSource.Basis basis, Quarters lastDay)
            throws IOException {
        if (!basis.current()) {
            issues.requireAsLongAs(basis.segments());
        }
        Instant end = Times.instant(lastDay.toMicros());
        return Optional.of("Unfinished: the period ends at " + end + ", and the record at "
                        + basis.completeUntil().truncatedTo(ChronoUnit.SECONDS) + ". Run this again later.")
                .filter(_ -> basis.completeUntil().isBefore(end.plus(LAST_RECORDS)));
    }

    private void tell(Issues issues, Issues.Result result, Optional<String> unfinished) {
        if (result == Issues.Result.LACKING) {
            standing.add(issues.latest()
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
