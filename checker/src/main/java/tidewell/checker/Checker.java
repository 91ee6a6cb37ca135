package tidewell.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import tidewell.input.InputException;
import tidewell.input.TextFiles;
import tidewell.scenario.Scenario;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Judges a drill from its history files alone. It shares no code with the dispatcher. */
public final class Checker {
    public static final String RESULT = "result.json";
    public static final String REPORT = "report.html";

    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    private Checker() {}

    /** Checks a whole history, and writes {@link #RESULT} and {@link #REPORT} into its folder. */
    public static Result check(Scenario scenario, Path history) {
        return check(scenario, history, memoryBytes());
    }

    static Result check(Scenario scenario, Path history, long memoryBytes) {
        return judge(
                scenario,
                history,
                drill -> Summariser.summarise(drill, history, SettlementCheck.ROW_BY_ROW, memoryBytes));
    }

    /**
     * Summarises whichever large tables are in a folder into a small file. All of a unit's commands and reports must
     * be in one part, and so must all of a pool's settlement.
     *
     * @param zeroMicros the wall clock at the scenario's time 0. If empty, it is taken from the folder's operator.csv.
     */
    public static void summarise(Scenario scenario, Path history, OptionalLong zeroMicros, Path part) {
        requireFolder(history);
        if (!part.toString().endsWith(Part.ENDING)) {
            throw new InputException(part + ": --merge would not find it. End its name with " + Part.ENDING + ".");
        }
        Drill drill = new Drill(scenario, zeroMicros.orElseGet(() -> loggedZeroMicros(scenario, history)));
        Summary summary = Summariser.summarise(drill, history, SettlementCheck.BY_DIGEST, memoryBytes());
        if (summary.folders.isEmpty()) {
            throw new InputException(
                    history + ": it has no tables under " + String.join("/, ", Summariser.REQUIRED_FOLDERS)
                            + "/. Give the folder that a simulator or an export wrote.");
        }
        Part.write(drill, summary, part);
    }

    /** Like {@link #check}, with the files under {@code parts/} in place of the large tables. */
    public static Result merge(Scenario scenario, Path history) {
        return judge(scenario, history, drill -> Part.merge(drill, history.resolve(Part.FOLDER)));
    }

    private static Result judge(Scenario scenario, Path history, Function<Drill, Summary> largeTables) {
        requireFolder(history);
        Findings unreadable = new Findings();
        Journals journals = Journals.read(history, unreadable);
        Drill drill = new Drill(scenario, Drill.zeroMicros(scenario, journals.attempts()));
        Summary summary = largeTables.apply(drill);
        Findings findings = summary.findings;
        findings.add(unreadable);
        checkAcrossParts(drill, summary);

        TargetCheck targets = new TargetCheck(drill, journals, findings);
        targets.checkKept();
        new MajorityCheck(drill, journals, new EventCheck(drill, journals, summary).run(), findings).run(summary);
        List<Judged> pools = new PoolCheck(drill, journals, summary, targets.match()).run();

        Result result = new Scores(pools).result(drill, journals, findings);
        write(history.resolve(RESULT), JSON.writerWithDefaultPrettyPrinter().writeValueAsString(result) + "\n");
        write(history.resolve(REPORT), new Report(drill, result, pools, summary.traces).html());
        return result;
    }

    /** What no part can know by itself: a token heard in one fences the units of another, and digests have two sides. */
    private static void checkAcrossParts(Drill drill, Summary summary) {
        for (String folder : Summariser.REQUIRED_FOLDERS) {
            if (!summary.folders.contains(folder)) {
                summary.findings.doubt("files", folder + "/ has no files");
            }
        }
        summary.pools.forEach((name, pool) -> {
            pool.lastApplied.forEach((token, use) -> UnitCheck.isFencedOut(pool, token, use, summary.findings));
            pool.digests.forEach((revision, digest) -> digest.check(drill, name, revision, summary.findings));
        });
    }

    private static long loggedZeroMicros(Scenario scenario, Path history) {
        List<Journals.Attempt> attempts = Journals.attempts(history, new Findings());
        if (attempts.isEmpty()) {
            throw new InputException(
                    history + ": it has no readable operator.csv to tell when the drill began. Add --zero-us.");
        }
        return Drill.zeroMicros(scenario, attempts);
    }

    private static long memoryBytes() {
        return Runtime.getRuntime().maxMemory() / 2;
    }

    private static void requireFolder(Path history) {
        if (!Files.isDirectory(history)) {
            throw new InputException(history + ": there is no such folder. Give the --out folder of a drill.");
        }
    }

    private static void write(Path file, String text) {
        try {
            Files.writeString(file, text);
        } catch (IOException e) {
            throw TextFiles.unwritable(file, e);
        }
    }
}
