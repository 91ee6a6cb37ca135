package tidewell.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tidewell.scenario.SimulatorRun;

/** All that the verdicts need from some of a history's large tables. Summaries of different units add up. */
final class Summary {
    /** As many as one simulator writes. */
    static final int MAX_TRACES = 20;

    final Findings findings = new Findings();
    final Map<String, PoolSummary> pools = new TreeMap<>();
    final Map<String, PowerSums> areas = new TreeMap<>();
    final Map<String, List<TracePoint>> traces = new TreeMap<>();
    final List<SimulatorRun> simulators = new ArrayList<>();

    long commandedUnits;
    /** Copies and replays do not count. */
    long sentCommands;

    long appliedCommands;
    /** Applied sooner after arriving than the unit's simulated delay makes likely. */
    long hastyCommands;

    record TracePoint(double micros, double deliveredWatts, double chargePct) {}

    PoolSummary pool(String name) {
        return pools.computeIfAbsent(name, _ -> new PoolSummary());
    }

    PowerSums area(String name) {
        return areas.computeIfAbsent(name, _ -> new PowerSums());
    }

    void trace(String unit, TracePoint point) {
        if (traces.containsKey(unit) || traces.size() < MAX_TRACES) {
            traces.computeIfAbsent(unit, _ -> new ArrayList<>()).add(point);
        }
    }

    void add(Summary other) {
        findings.add(other.findings);
        other.pools.forEach((name, summary) -> pool(name).add(summary));
        other.areas.forEach((name, power) -> power.byTick.forEach(area(name)::add));
        other.traces.forEach((unit, points) -> points.forEach(point -> trace(unit, point)));
        simulators.addAll(other.simulators);
        commandedUnits += other.commandedUnits;
        sentCommands += other.sentCommands;
        appliedCommands += other.appliedCommands;
        hastyCommands += other.hastyCommands;
    }
}
