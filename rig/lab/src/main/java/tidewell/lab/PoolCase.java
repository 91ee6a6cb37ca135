package tidewell.lab;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import tidewell.checker.PoolScore;
import tidewell.common.PoolRow;
import tidewell.common.SlowLimits;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.scenario.Event;
import tidewell.scenario.Hardware;
import tidewell.scenario.Scenario;
import tidewell.scenario.Seeds;
import tidewell.scenario.SimColumn;
import tidewell.scenario.SimUnit;
import tidewell.scenario.Target;
import tidewell.simulator.Fleet;

/** One pool of a scenario. Pools share nothing, so each is tried alone. Its events come {@code shiftSeconds} late. */
record PoolCase(
        long seed,
        PoolRow pool,
        int deadlineMillis,
        List<SimUnit> units,
        List<Target> targets,
        List<Event> events,
        double shiftSeconds,
        Sharding sharding,
        PoolLimits limits) {

    /** With no grid limit. */
    PoolCase(
            long seed,
            PoolRow pool,
            int deadlineMillis,
            List<SimUnit> units,
            List<Target> targets,
            List<Event> events,
            double shiftSeconds,
            Sharding sharding) {
        this(seed, pool, deadlineMillis, units, targets, events, shiftSeconds, sharding, PoolLimits.NONE);
    }

    /**
     * The pools that have units and targets. Each one's events are moved by its own draw of up to
     * {@code spreadSeconds}.
     */
    static List<PoolCase> of(Scenario scenario, double spreadSeconds) {
        return scenario.pools().stream()
                .map(pool -> of(scenario, pool, spreadSeconds))
                .filter(pool -> !pool.units.isEmpty() && !pool.targets.isEmpty())
                .toList();
    }

    private static PoolCase of(Scenario scenario, PoolRow pool, double spreadSeconds) {
        long seed = Seeds.derive(scenario.seed(), pool.name());
        return new PoolCase(
                seed,
                pool,
                scenario.deadlineMillis(pool.name()),
                scenario.fleet().stream()
                        .filter(unit -> unit.nameplate().pool().equals(pool.name()))
                        .toList(),
                scenario.targets().stream()
                        .filter(target -> target.pool().equals(pool.name()))
                        .toList(),
                scenario.events(),
                spreadSeconds * new SplittableRandom(seed).nextDouble(),
                scenario.splits().stream()
                        .filter(split -> split.pool().equals(pool.name()))
                        .findFirst()
                        .map(split -> Sharding.of(split.shards(), scenario.nodes(), split.atSeconds()))
                        .orElse(Sharding.of(scenario.shards(), scenario.nodes(), -1)),
                new PoolLimits(scenario.limits(), scenario.fleet()));
    }

    PoolCase with(Sharding other) {
        return new PoolCase(seed, pool, deadlineMillis, units, targets, events, shiftSeconds, other, limits);
    }

    PoolCase with(Hardware.Counter counter) {
        Map<SimColumn, Double> columns = Map.of(
                SimColumn.COUNTER_MS, counter.refreshMillis(),
                SimColumn.COUNTER_LAG_MS, counter.lagMillis(),
                SimColumn.COUNTER_STEP_WH, counter.stepWattHours());
        List<SimUnit> fitted = units.stream().map(unit -> unit.with(columns)).toList();
        return new PoolCase(seed, pool, deadlineMillis, fitted, targets, events, shiftSeconds, sharding, limits);
    }

    <E extends Event> List<E> events(Class<E> kind) {
        return events.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    List<Unit> roster() {
        return Fleet.roster(units);
    }

    boolean hasSlowUnits() {
        return units.stream().anyMatch(unit -> !unit.nameplate().slow().equals(SlowLimits.NONE));
    }

    long longestReportMillis() {
        return Math.round(units.stream()
                .mapToDouble(unit -> unit.hardware().reportMillis())
                .max()
                .orElse(0));
    }

    PoolSettings settings() {
        return Pools.defaults(pool.name(), pool.soldWatts()).toBuilder()
                .setPeriodMs(Scenario.periodMillis(targets))
                .setDeadlineMs(deadlineMillis)
                .build();
    }

    PoolScore judge(Recording recording) {
        double[] scheduledKw = IntStream.range(0, targets.size())
                .mapToDouble(target -> recording.scheduledKw(dueMillis(target)))
                .toArray();
        return PoolScore.judge(
                (double) pool.soldWatts() / 1e3, deadlineMillis, targets, scheduledKw, recording.power());
    }

    /** How far the target moves in all, from rest and back to it. */
    double travelWatts() {
        double lastKw = 0;
        double travelKw = 0;
        for (Target target : targets) {
            travelKw += Math.abs(target.kw() - lastKw);
            lastKw = target.kw();
        }
        return 1000 * (travelKw + Math.abs(lastKw));
    }

    long dueMillis(int target) {
        return Math.round(targets.get(target).atSeconds() * 1000);
    }

    long startMillis(Event event) {
        return Math.round((event.atSeconds() + shiftSeconds) * 1000);
    }
}
