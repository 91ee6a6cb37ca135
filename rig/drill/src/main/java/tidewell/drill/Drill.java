package tidewell.drill;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidewell.checker.Checker;
import tidewell.checker.Result;
import tidewell.drill.client.Export;
import tidewell.drill.client.NodeCosts;
import tidewell.drill.client.Operator;
import tidewell.drill.client.SecondOperator;
import tidewell.drill.local.Cut;
import tidewell.drill.local.Jvms;
import tidewell.drill.local.NodeEvents;
import tidewell.drill.local.Ports;
import tidewell.drill.local.Simulators;
import tidewell.drill.local.Sizing;
import tidewell.drill.local.Supervisor;
import tidewell.drill.profile.Profiler;
import tidewell.drill.profile.Stages;
import tidewell.drill.support.Describe;
import tidewell.drill.support.DrillFailure;
import tidewell.drill.support.EventLog;
import tidewell.drill.support.Progress;
import tidewell.drill.support.Tasks;
import tidewell.drill.support.Timetable;
import tidewell.drill.support.WallClock;
import tidewell.scenario.Event;
import tidewell.scenario.Scenario;

/** Takes real processes on this machine through a scenario, and leaves its history. */
final class Drill {
    /** The simulators need a moment to learn of time 0, and the operator to open its connections. */
    private static final Duration LEAD_IN = Duration.ofSeconds(2);

    enum Extra {
        /** Shows a table of the pools as the drill runs. */
        LIVE_POOLS,
        /** Keeps the nodes' disks. */
        KEEP_DATA,
        /** See {@link SecondOperator}. */
        SECOND_OPERATOR,
        /** The nodes first start without a warm-up, whatever the fleet. */
        QUICK_START,
        /** Prints the cost of each stage. */
        PROFILE
    }

    private final Rig rig;
    private final Timetable times;
    private final Progress progress;
    private final EventLog events = new EventLog();
    private final NodeCosts costs;

    private Drill(Rig rig, Scenario scenario, Progress progress) {
        this.rig = rig;
        this.progress = progress;
        costs = new NodeCosts(
                rig.remote(), node -> rig.local().nodes().get(node).usage());
        times = new Timetable(scenario, WallClock.after(LEAD_IN));
    }

    /** Runs a scenario, scores its history, and prints the scores and verdicts. */
    static Result run(Path scenarioFile, Path out, Set<Extra> extras, Progress progress)
            throws IOException, InterruptedException {
        Scenario scenario = Scenario.load(scenarioFile);
        Sizing sizing = Sizing.of(scenario);
        try (var folder = HistoryFolder.claim(out)) {
            List<String> simulatorOptions =
                    List.of("--out", out.toAbsolutePath().toString());
            Profiler profiler = extras.contains(Extra.PROFILE) ? new Profiler(folder.path()) : null;
            Jvms jvms = profiler == null ? new Jvms(sizing) : new Jvms(sizing, profiler::jvmOptions);
            var plan = new Rig.Plan(
                    scenarioFile,
                    scenario,
                    jvms,
                    folder.cluster(),
                    _ -> Ports.anyFree(),
                    simulatorOptions,
                    sizing.paysToWarmUp() && !extras.contains(Extra.QUICK_START));
            Timetable times;
            try (var rig = Rig.start(plan, progress)) {
                var drill = new Drill(rig, scenario, progress);
                times = drill.times;
                drill.record(folder.path(), extras);
                if (!extras.contains(Extra.KEEP_DATA)) {
                    rig.local().discardData();
                }
            }
            progress.say("Scoring the history");
            Result result = Checker.check(scenario, out);
            progress.say("\n" + result.text() + "\nReport: " + out.resolve(Checker.REPORT));
            if (profiler != null) {
                Double perCore = result.unitsPerCoreWarm();
                progress.say(cost("Nodes", perCore == null ? null : 1e9 / perCore, profiler.warm("node", times)));
                progress.say(
                        cost("Simulators", result.simulatorNanosPerUnitSecond(), profiler.warm("simulate", times)));
            }
            return result;
        }
    }

    private static String cost(String who, @Nullable Double nanos, Stages stages) {
        return nanos == null
                ? who + " have no profile: the drill ended before they were warm."
                : String.format(
                        Locale.ROOT, "%n%s, once warm: %.0f ns a unit-second%n%s", who, nanos, stages.table(nanos));
    }

    private void record(Path folder, Set<Extra> extras) throws IOException, InterruptedException {
        try (var _ = new Supervisor(rig.local(), events, progress::warn);
                var operator = new Operator(rig.remote().nodes(), rig.remote().watch(), this::reachableCutOffSides);
                var second = new SecondOperator(
                        operator, rig.remote().nodes(), times.scenario().seed())) {
            try {
                play(operator, second, extras);
                operator.firstMistake().ifPresent(progress::warn);
                drain();
            } finally {
                operator.writeHistory(folder);
                second.writeHistory(folder);
                events.write(folder);
                costs.write(folder);
            }
            progress.say("Exporting the settlement record");
            var export = new Export(rig.remote(), 0, progress::warn);
            export.all(folder);
            if (extras.contains(Extra.KEEP_DATA)) {
                export.seal(folder);
            }
            second.breach().ifPresent(breach -> {
                throw new DrillFailure("promise 1 is broken: " + breach + ". See conflicts.csv");
            });
        }
    }

    private List<Set<Integer>> reachableCutOffSides() {
        return rig.local().cuts().stream()
                .filter(cut -> !cut.clients())
                .map(Cut::side)
                .toList();
    }

    private void play(Operator operator, SecondOperator second, Set<Extra> extras) throws InterruptedException {
        Scenario scenario = times.scenario();
        progress.say("Running %s: %,d targets and %d events in %d s"
                .formatted(
                        scenario.name(),
                        scenario.targets().size(),
                        scenario.events().size(),
                        (int) times.endSeconds()));
        rig.local().simulators().start(times.zeroMicros());
        try (var tasks = Tasks.dedicated("drill");
                var display = Tasks.light("display")) {
            if (extras.contains(Extra.LIVE_POOLS)) {
                display.start(() -> PoolBoard.keepShowing(rig.remote(), times, progress));
            }
            rig.remote().runDesk(times, tasks);
            tasks.start(() -> operator.send(scenario.targets(), times.zeroMicros()));
            if (extras.contains(Extra.SECOND_OPERATOR)) {
                tasks.start(() -> second.meddle(scenario.targets(), times.zeroMicros()));
            }
            tasks.start(() -> costs.measure(times));
            new NodeEvents(rig.local(), rig.remote().watch(), times, events, this::announce).schedule(tasks);
            scenario.unitEvents().forEach(event -> tasks.start(() -> note(event)));
            WallClock.sleepUntil(times.at(times.endSeconds()));
            rig.local().simulators().finish();
            tasks.finish();
        } catch (IOException problem) {
            // The rest of the history is still worth having, and the checker will doubt an event that is missing.
            progress.warn("an event could not be carried out: " + problem);
        }
    }

    private void note(Event.OnUnits event) throws InterruptedException {
        WallClock.sleepUntil(times.startMicros(event));
        events.onUnits(event, times);
        announce(event.action() + " " + Describe.units(event) + Describe.length(event));
    }

    private void announce(String event) {
        progress.say(String.format(Locale.ROOT, "%7.1f s  %s", times.secondsNow(), event));
    }

    private void drain() throws InterruptedException {
        progress.say("Waiting for the last setpoints to run out, and for their records");
        Simulators simulators = rig.local().simulators();
        rig.remote().enrolment().standDown().ifPresent(progress::warn);
        new Drain(rig.remote()::lackOfRest, simulators::finish, simulators::lackOfReceipts)
                .await(times.at(times.endSeconds()))
                .ifPresent(progress::warn);
        simulators.stop().ifPresent(progress::warn);
    }
}
