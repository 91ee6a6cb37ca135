package tidewell.lab;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.common.Subcommand;
import tidewell.planner.tuning.SteeringRule;
import tidewell.simulator.AgentLog;

@Command(name = "gate", description = "Run the lab's families on many seeds, and fail if any is worse than a baseline.")
public final class GateCommand implements Subcommand, Callable<Integer> {
    private static final int SEEDS = 10;

    /** Enough for luck to move these families' delivery by under half a point. See journal/decisions/lab-gate.md. */
    private static final Map<String, Integer> SEEDS_OF_NOISY = Map.ofEntries(
            Map.entry("unasked-power", 120),
            Map.entry("real-three-failures", 60),
            Map.entry("real-sharp", 50),
            Map.entry("all-slow-sharp", 40),
            Map.entry("real-failovers", 30),
            Map.entry("heard-blind", 30),
            Map.entry("each-setpoint-step", 30),
            Map.entry("polled-cloud", 30),
            Map.entry("late-reports", 30),
            Map.entry("late-both-ways", 20),
            Map.entry("each-gap-10s", 20),
            Map.entry("real-late-counters", 20),
            Map.entry("outage-in-steps", 20),
            Map.entry("real-trips", 20));

    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "FAMILY", description = "As for lab. The default is every family.")
    List<String> names = new ArrayList<>();

    @Option(names = "--baseline", paramLabel = "FILE", description = "Runs to compare with, as --out wrote them.")
    @Nullable
    Path baseline;

    @Option(names = "--out", paramLabel = "FILE", description = "Write these runs here, to serve as a baseline.")
    @Nullable
    Path out;

    @Mixin
    RulesOption rules = new RulesOption();

    @Option(names = "--seed", paramLabel = "N", description = "The first seed. Default: ${DEFAULT-VALUE}.")
    int firstSeed = 1;

    @Option(names = "--threads", paramLabel = "N", description = "Runs at once. Default: one for each core.")
    int threads = LabCommand.defaultThreads();

    private record Case(String family, long seed) {}

    @Override
    public Integer call() {
        AgentLog.dropWarnings();
        if (baseline == null && out == null) {
            throw new InputException("give --baseline to compare with, --out to write one, or both.");
        }
        LabCommand.requireWithin("--threads", threads, LabCommand.MAX_THREADS);
        LabCommand.requireWithin("--seed", firstSeed, Integer.MAX_VALUE - Collections.max(SEEDS_OF_NOISY.values()));
        List<Case> cases = Families.chosen(names).stream()
                .flatMap(family ->
                        IntStream.range(0, seedsOf(family)).mapToObj(run -> new Case(family, firstSeed + run)))
                .toList();
        List<GateRun> before = baseline == null ? List.of() : stored(baseline, cases);
        List<GateRun> runs = run(cases);
        if (out != null) {
            GateRun.write(out, runs);
        }
        List<GateRun> yardstick = baseline == null ? runs : before;
        var gate = new Gate(IntStream.range(0, runs.size())
                .mapToObj(i -> new Gate.Pair(yardstick.get(i), runs.get(i)))
                .toList());
        List<String> failures = gate.failures();
        PrintWriter printed = spec.commandLine().getOut();
        gate.changes().forEach(printed::println);
        failures.forEach(failure -> printed.println("WORSE " + failure));
        printed.println(runs.size() + " runs: the gate is " + (failures.isEmpty() ? "passed." : "not passed."));
        printed.flush();
        return failures.isEmpty() ? 0 : 1;
    }

    static int seedsOf(String family) {
        return SEEDS_OF_NOISY.getOrDefault(family, SEEDS);
    }

    private List<GateRun> run(List<Case> cases) {
        Set<SteeringRule> leftOut = rules.leftOut();
        try (var workers = new ForkJoinPool(threads)) {
            return cases.stream()
                    .map(one -> workers.submit(() -> GateRun.of(one.family, one.seed, leftOut)))
                    .toList()
                    .stream()
                    .map(task -> task.join())
                    .toList();
        }
    }

    private static List<GateRun> stored(Path file, List<Case> cases) {
        List<GateRun> runs = GateRun.read(file);
        return cases.stream()
                .map(one -> runs.stream()
                        .filter(run -> one.equals(new Case(run.family(), run.seed())))
                        .findAny()
                        .orElseThrow(() -> new InputException(file + " has no run of " + one.family + " on seed "
                                + one.seed + ". Write a baseline with --out, on the commit to compare with.")))
                .toList();
    }
}
