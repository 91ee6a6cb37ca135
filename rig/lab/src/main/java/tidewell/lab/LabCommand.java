package tidewell.lab;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.checker.PoolScore;
import tidewell.common.InputException;
import tidewell.common.Subcommand;
import tidewell.common.Words;
import tidewell.planner.Planner;
import tidewell.planner.figures.Proposal;
import tidewell.planner.tuning.SteeringRule;
import tidewell.protocol.Baselines;
import tidewell.protocol.Findings;
import tidewell.protocol.Shards;
import tidewell.scenario.Hardware;
import tidewell.simulator.AgentLog;

@Command(name = "lab", description = "Try planners against simulated fleets in virtual time, and print their scores.")
public final class LabCommand implements Subcommand, Runnable {
    private static final int MAX_SEEDS = 1_000;
    private static final int EARLIER_SEEDS = 3;
    static final int MAX_THREADS = 256;
    private static final Hardware.Counter LATE_COUNTER = new Hardware.Counter(2_000, 2_000, 1);

    @Spec
    CommandSpec spec;

    @Parameters(
            paramLabel = "FAMILY",
            description = "Built-in families of faults, recipe files or scenario files. The default is every family.")
    List<String> names = new ArrayList<>();

    @Option(
            names = "--planners",
            split = ",",
            paramLabel = "NAME",
            description = "Any of first, proportional, at_once, no_reserve and tidewell (the default).")
    List<String> plannerNames = List.of("tidewell");

    @Mixin
    RulesOption rules = new RulesOption();

    @Option(names = "--seed", paramLabel = "N", description = "The first seed. Default: ${DEFAULT-VALUE}.")
    long firstSeed = 1;

    @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run. Default: ${DEFAULT-VALUE}.")
    int seeds = 1;

    @Option(names = "--units", paramLabel = "N", description = "Units in a family's fleet. Default: ${DEFAULT-VALUE}.")
    int units = 6_000;

    @Option(names = "--pools", paramLabel = "N", description = "Pools in a family's fleet. Default: ${DEFAULT-VALUE}.")
    int pools = 6;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "Shards of each pool, on as many nodes. Default: as the family says.")
    @Nullable
    Integer shards;

    // Tries a split under load; there is no gain to measure. Off by default, since a split disturbs the family's own
    // figures. Turn it on after a change to shards. See journal/bugs/P2-same-power-twice.md.
    @Option(
            names = "--split-at",
            paramLabel = "SECONDS",
            description = "Start with one log, and split it into --shards at this time.")
    double splitAtSeconds = -1;

    @Option(names = "--signal", paramLabel = "FILE", description = "A t_s,signal table, in place of smooth targets.")
    @Nullable
    Path signal;

    // Raised a day of RegA from 49% delivered to over 99.9%, at 30 minutes' notice. Off by default, since it assumes
    // a desk that trades every proposal. Turn it on for runs of hours, in which charge drifts. See
    // journal/decisions/energy-schedule.md.
    @Option(
            names = "--trade",
            paramLabel = "MINUTES",
            description = "Accept every proposed energy schedule, at this notice.")
    @Nullable
    Integer tradeNoticeMinutes;

    // Shows what alarms lose without prompt energy counters. Off by default, since the families say which counters
    // they have. Turn it on after a change to the estimate. See journal/decisions/lab-gate.md.
    @Option(
            names = "--late-counters",
            description = "Give every unit an energy counter of whole Wh, refreshed every 2 s and shown 2 s late.")
    boolean lateCounters;

    // Gains about 5 points in pools of 40 real units. Off by default, since a fleet's first pools must do without. Turn
    // it on to try a fleet that has worked before. See journal/decisions/kinds-in-the-catalog.md.
    @Option(
            names = "--known-kinds",
            description = "Start the product's planner from what it measures of the hardware on three other seeds.")
    boolean knownKinds;

    // Shows what a declared baseline costs. Off by default, as the pool setting is. Turn it on after a change to the
    // forecast or the verdicts. See journal/decisions/declared-baseline.md.
    @Option(
            names = "--baseline-lead",
            paramLabel = "SECONDS",
            description = "Declare the baseline this far ahead, and score true total power against it.")
    int baselineLeadSeconds;

    @Option(
            names = "--series",
            paramLabel = "DIR",
            description =
                    "Write here what each pool whose houses have a day could hold, for `tidewell offer --series`.")
    @Nullable
    Path seriesFolder;

    @Option(names = "--threads", paramLabel = "N", description = "Pools tried at once. Default: one for each core.")
    int threads = defaultThreads();

    @Option(names = "--trace", paramLabel = "DIR", description = "Write each trial's power and verdicts here.")
    @Nullable
    Path traceFolder;

    @Override
    public void run() {
        AgentLog.dropWarnings();
        requireWithin("--seeds", seeds, MAX_SEEDS);
        requireWithin("--threads", threads, MAX_THREADS);
        if (tradeNoticeMinutes != null) {
            requireWithin("--trade", tradeNoticeMinutes, Proposal.MAX_NOTICE_MINUTES);
        }
        if (baselineLeadSeconds != 0) {
            requireWithin("--baseline-lead", baselineLeadSeconds, Baselines.LONGEST_LEAD_SECONDS);
        }
        if (shards != null) {
            requireWithin("--shards", shards, Shards.MAX_AT_ONCE);
        } else if (splitAtSeconds >= 0) {
            throw new InputException("--split-at needs --shards.");
        }
        List<Contender> contenders =
                plannerNames.stream().map(LabCommand::contender).toList();
        Set<SteeringRule> leftOut = rules.leftOut();
        List<String> chosen = Families.chosen(names);
        var families = new Families(units, pools, signal);
        chosen.forEach(name -> families.cases(name, firstSeed));
        PrintWriter out = spec.commandLine().getOut();
        out.println("| family | planner " + ScoreTally.HEADER);
        out.println("| --- ".repeat(ScoreTally.HEADER.split("\\|").length + 1) + "|");
        Map<Contender, ScoreTally> totals = new EnumMap<>(Contender.class);
        try (var workers = new ForkJoinPool(threads)) {
            List<ForkJoinTask<String>> rows = new ArrayList<>();
            for (String name : chosen) {
                for (Contender contender : contenders) {
                    ScoreTally total = totals.computeIfAbsent(contender, _ -> new ScoreTally());
                    rows.add(workers.submit(
                            () -> row(name, contender, tally(families, name, contender, leftOut, total))));
                }
            }
            for (ForkJoinTask<String> row : rows) {
                out.println(row.join());
                out.flush();
            }
        }
        totals.forEach((contender, total) -> out.println(row("all", contender, total)));
    }

    private ScoreTally tally(
            Families families, String name, Contender contender, Set<SteeringRule> leftOut, ScoreTally total) {
        var tally = new ScoreTally();
        Findings known = knownKinds && contender == Contender.TIDEWELL ? measured(families, name) : Findings.NONE;
        Supplier<Planner> planners = () -> contender.create(leftOut, EarlierPools.exchangeWith(known));
        LongStream.range(0, seeds)
                .map(run -> firstSeed + run)
                .parallel()
                .forEach(seed -> families.cases(name, seed).parallelStream()
                        .map(this::sharded)
                        .map(pool -> lateCounters ? pool.with(LATE_COUNTER) : pool)
                        .forEach(pool -> {
                            Recording recording = Trial.run(
                                    pool,
                                    pool.settings().toBuilder()
                                            .setBaselineLeadS(baselineLeadSeconds)
                                            .build(),
                                    planners,
                                    Optional.ofNullable(tradeNoticeMinutes).map(Duration::ofMinutes));
                            PoolScore score = pool.judge(recording);
                            tally.add(pool, recording, score);
                            total.add(pool, recording, score);
                            String file = String.join(
                                    "-",
                                    Path.of(name).getFileName().toString(),
                                    Words.of(contender),
                                    "" + seed,
                                    pool.pool().name());
                            if (seriesFolder != null) {
                                recording.cover.write(
                                        seriesFolder.resolve(file + ".csv"),
                                        pool.units().getFirst().day().startHour());
                            }
                            if (traceFolder != null) {
                                Trace.write(traceFolder.resolve(file + ".csv"), pool, recording, score);
                            }
                        }));
        return tally;
    }

    private Findings measured(Families families, String name) {
        return EarlierPools.measure(LongStream.range(0, EARLIER_SEEDS)
                .mapToObj(run -> families.cases(name, firstSeed + seeds + run))
                .flatMap(List::stream)
                .toList());
    }

    private PoolCase sharded(PoolCase pool) {
        return shards == null ? pool : pool.with(Sharding.of(shards, shards, splitAtSeconds));
    }

    private static String row(String family, Contender contender, ScoreTally tally) {
        return String.format("| %-24s | %-12s %s", family, Words.of(contender), tally.row());
    }

    private static Contender contender(String name) {
        return Arrays.stream(Contender.values())
                .filter(contender -> Words.of(contender).equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new InputException("--planners: " + name
                        + " is not a planner. Use first, proportional, at_once, no_reserve or tidewell."));
    }

    static int defaultThreads() {
        return Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors());
    }

    static void requireWithin(String option, int value, int most) {
        if (value < 1 || value > most) {
            throw new InputException(option + ": " + value + " is out of range. Use 1 to " + most + ".");
        }
    }
}
