package tidewell.desk.record.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tidewell.settlement.Question;

/** The options that narrow a query in time. */
final class PeriodOptions {
    @Option(names = "--from", paramLabel = "TIME", description = "Such as 2027-03-28T14:15Z (default: the start).")
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "TIME", description = "The first time left out (default: now).")
    private @Nullable String to;

    @Option(names = "--day", paramLabel = "DATE", description = "A whole local day, such as 2027-03-28.")
    private @Nullable String day;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "The day's time zone, such as Europe/Berlin (default: UTC).")
    private @Nullable String zone;

    @Option(names = "--epoch", paramLabel = "N", description = "Only this epoch.")
    private @Nullable String epoch;

    /** Checked, so that a mistake is found before any work is done. */
    Question question() {
        Question question = Question.EVERYTHING
                .with("from", from)
                .with("to", to)
                .with("day", day)
                .with("zone", zone)
                .with("epoch", epoch);
        question.selection();
        return question.checked();
    }
}
