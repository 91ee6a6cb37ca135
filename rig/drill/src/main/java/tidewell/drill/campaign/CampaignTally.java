package tidewell.drill.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.checker.Result;
import tidewell.checker.Rules;
import tidewell.common.TableWriter;
import tidewell.common.Words;
import tidewell.drill.campaign.Recovery.Loss;

/** A campaign's figures so far. */
public final class CampaignTally {
    private final List<Recovery> recoveries = new ArrayList<>();
    private final List<String> failedRuns = new ArrayList<>();
    private int runs;
    private long faults;
    private long targets;
    private long delivered;

    /** Counts a run, and says whether it passed: both scorers agree that all is well, and no node crashed. */
    public boolean add(Path history, Result result, int replicas, boolean secondScorerPassed) throws IOException {
        var aftermath = new Aftermath(history, result, replicas);
        long crashes = aftermath.faults().stream().filter(Fault::isCrash).count();
        runs++;
        faults += aftermath.faults().size() - crashes;
        targets += result.targets().size();
        delivered +=
                result.targets().stream().filter(Result.ScoredTarget::delivered).count();
        recoveries.addAll(aftermath.recoveries());
        boolean passed = result.ok() && secondScorerPassed && crashes == 0;
        if (!passed) {
            failedRuns.add(result.scenario());
        }
        return passed;
    }

    /** Counts a run that left no history to measure. */
    public void addBroken(String name) {
        runs++;
        failedRuns.add(name);
    }

    public boolean allPassed() {
        return failedRuns.isEmpty();
    }

    /** Writes a row for each incident and pool. */
    public void write(Path file) {
        try (var table = TableWriter.create(file, Recovery.COLUMNS)) {
            recoveries.forEach(recovery -> recovery.writeTo(table));
        }
    }

    public String text() {
        String head = "%d runs, %d node faults, %d of %d targets delivered. Failed runs: %s"
                .formatted(runs, faults, delivered, targets, allPassed() ? "none" : String.join(" ", failedRuns));
        return Stream.concat(Stream.of(head), Stream.of(Loss.values()).map(this::line))
                .collect(Collectors.joining("\n"));
    }

    private String line(Loss loss) {
        List<Recovery> cases =
                recoveries.stream().filter(recovery -> recovery.loss() == loss).toList();
        double[] millis = cases.stream()
                .mapToDouble(Recovery::millis)
                .filter(time -> !Double.isNaN(time))
                .sorted()
                .toArray();
        var byMissed =
                cases.stream().collect(Collectors.groupingBy(Recovery::missed, TreeMap::new, Collectors.counting()));
        String line = "%s lost, %d times; by targets missed: %s".formatted(Words.of(loss), cases.size(), byMissed);
        return millis.length == 0
                ? line
                : line
                        + String.format(
                                Locale.ROOT,
                                "; recovery of %d: median %.0f ms, p99 %.0f ms, worst %.0f ms",
                                millis.length,
                                Rules.percentile(millis, 50),
                                Rules.percentile(millis, 99),
                                Rules.percentile(millis, 100));
    }
}
