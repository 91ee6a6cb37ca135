package tidewell.checker;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import tidewell.common.InputException;
import tidewell.common.TextFiles;
import tidewell.scenario.Scenario;
import tidewell.scenario.Share;
import tidewell.scenario.SimulatorRun;
import tidewell.scenario.Target;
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
        return judge(scenario, history, drill -> Summariser.summarise(drill, history, _ -> true, memoryBytes), true);
    }

    /**
     * Summarises one simulator's folder into a small file. The folder must also have the settlement of the simulator's
     * pools, so that promise 4 is checked row by row, and no row has to travel.
     */
    public static void summarise(Scenario scenario, Path history, Path part) {
        requireFolder(history);
        if (!part.toString().endsWith(Part.ENDING)) {
            throw new InputException(part + ": --merge would not find it. End its name with " + Part.ENDING + ".");
        }
        SimulatorRun run = SimulatorRun.readOnly(history);
        Share share = run.share();
        Drill drill = new Drill(scenario, run.zeroMicros(), share.count(), Clocks.NONE);
        Summary summary =
                Summariser.summarise(drill, history, unit -> drill.simulatorOf(unit) == share.index(), memoryBytes());
        summary.simulators.add(run);
        if (share.index() > 0) {
            summary.traces.clear(); // The report has room for one simulator's.
        }
        Part.write(drill, summary, part);
    }

    /** Like {@link #check}, with the files under {@code parts/} in place of the large tables. */
    public static Result merge(Scenario scenario, Path history) {
        return judge(scenario, history, drill -> Part.merge(drill, history.resolve(Part.FOLDER)), false);
    }

    private static Result judge(Scenario scenario, Path history, Function<Drill, Summary> largeTables, boolean whole) {
        requireFolder(history);
        Findings unreadable = new Findings();
        Journals journals = Journals.read(history, unreadable);
        List<SimulatorRun> runs = whole ? simulatorRuns(history, unreadable) : List.of();
        Drill drill = new Drill(
                scenario,
                Drill.zeroMicros(scenario, journals.attempts()),
                runs.isEmpty() ? 1 : runs.getFirst().share().count(),
                Clocks.read(history, unreadable));
        Summary summary = largeTables.apply(drill);
        summary.simulators.addAll(runs);
        Findings findings = summary.findings;
        findings.add(unreadable);
        checkAcrossParts(drill, summary);

        TargetCheck targets = new TargetCheck(drill, journals, findings);
        targets.checkKept();
        Map<Target, Offered> offered = targets.match();
        var matchedEvents = new EventCheck(drill, journals, summary, offered.values()).run();
        new MajorityCheck(drill, journals, new Reach(drill, journals, matchedEvents), findings).run(summary);
        var suspects = new Suspects(drill, journals, matchedEvents);
        List<Judged> pools = new PoolCheck(drill, journals, summary, offered, suspects).run();

        Result result = new Scores(pools).result(drill, journals, summary);
        write(history.resolve(RESULT), JSON.writerWithDefaultPrettyPrinter().writeValueAsString(result) + "\n");
        write(history.resolve(REPORT), new Report(drill, result, pools, summary.traces).html());
        return result;
    }

    /**
     * What no part can know by itself: whether all are there, and that a token heard in one fences the others' units.
     */
    private static void checkAcrossParts(Drill drill, Summary summary) {
        Set<Share> present =
                summary.simulators.stream().map(SimulatorRun::share).collect(toSet());
        int count = present.stream().mapToInt(Share::count).max().orElse(0);
        IntStream.range(0, count)
                .mapToObj(index -> new Share(index, count))
                .filter(share -> !present.contains(share))
                .forEach(share -> summary.findings.doubt("parts", "simulator " + share + " is missing"));
        drill.clocks.simulators().requireAllOrNone("simulator", count, summary.findings);
        drill.clocks.nodes().requireAllOrNone("node", drill.scenario.nodes(), summary.findings);
        for (PoolSummary pool : summary.pools.values()) {
            pool.logs.forEach((shard, log) -> log.checkLastUses(shard, summary.findings));
        }
    }

    private static List<SimulatorRun> simulatorRuns(Path history, Findings findings) {
        try {
            return SimulatorRun.readAll(history);
        } catch (InputException e) {
            findings.doubt("files", String.valueOf(e.getMessage()));
            return List.of();
        }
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
