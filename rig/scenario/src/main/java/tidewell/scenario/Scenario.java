package tidewell.scenario;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tidewell.common.PoolRow;

/**
 * Everything that a drill needs. Pools, fleet and events are in file order, and targets in time order.
 *
 * @param sites node n stands at site n modulo this
 * @param deadlinesMillis of the pools that state one
 * @param shards of every pool, or 0 for as many as its size calls for
 */
public record Scenario(
        String name,
        long seed,
        double durationSeconds,
        int nodes,
        int replicas,
        List<PoolRow> pools,
        List<SimUnit> fleet,
        List<Target> targets,
        List<Event> events,
        int sites,
        Map<String, Integer> deadlinesMillis,
        int shards,
        List<GridLimit> limits,
        List<PoolSplit> splits) {
    private static final int COLD_SECONDS = 30;

    public static final int USUAL_DEADLINE_MILLIS = 4_000;

    private static final int USUAL_PERIOD_MILLIS = 2_000;
    private static final int MIN_PERIOD_MILLIS = 500;
    private static final int MAX_PERIOD_MILLIS = 60_000;

    /** At one site, and with the usual deadline in every pool. */
    public Scenario(
            String name,
            long seed,
            double durationSeconds,
            int nodes,
            int replicas,
            List<PoolRow> pools,
            List<SimUnit> fleet,
            List<Target> targets,
            List<Event> events) {
        this(
                name,
                seed,
                durationSeconds,
                nodes,
                replicas,
                pools,
                fleet,
                targets,
                events,
                1,
                Map.of(),
                0,
                List.of(),
                List.of());
    }

    /** Reads and validates a scenario file and the tables that it names. */
    public static Scenario load(Path file) {
        return load(file, _ -> true);
    }

    /** The same, but keeps only some units. The test is put to each unit once, in file order. */
    public static Scenario load(Path file, Predicate<SimUnit> keep) {
        return ScenarioReader.read(file, keep);
    }

    public int deadlineMillis(String pool) {
        return deadlinesMillis.getOrDefault(pool, USUAL_DEADLINE_MILLIS);
    }

    /** What a pool with these targets is told of their period: the median time between them. */
    public static int periodMillis(List<Target> targetsOfPool) {
        long[] gaps = Target.sortedGapsMillis(targetsOfPool);
        return gaps.length == 0
                ? USUAL_PERIOD_MILLIS
                : Math.clamp(gaps[gaps.length / 2], MIN_PERIOD_MILLIS, MAX_PERIOD_MILLIS);
    }

    public double firstTargetSeconds() {
        return targets.getFirst().atSeconds();
    }

    /** Costs are also given from this time on, when most code has been compiled. */
    public double warmSeconds() {
        return firstTargetSeconds() + COLD_SECONDS;
    }

    public double lastTargetSeconds() {
        return targets.getLast().atSeconds();
    }

    /** When the last notice is due, and a run may end. A deadline counts as at least the usual one. */
    public double lastDeadlineSeconds() {
        return targets.stream()
                .mapToDouble(target ->
                        target.atSeconds() + Math.max(deadlineMillis(target.pool()), USUAL_DEADLINE_MILLIS) / 1e3)
                .max()
                .orElseThrow();
    }

    public List<Event.OnUnits> unitEvents() {
        return eventsOf(Event.OnUnits.class);
    }

    public List<Event.OnNodes> nodeEvents() {
        return eventsOf(Event.OnNodes.class);
    }

    private <E extends Event> List<E> eventsOf(Class<E> kind) {
        return events.stream().filter(kind::isInstance).map(kind::cast).toList();
    }
}
