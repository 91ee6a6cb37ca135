package tidewell.scenario;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import tidewell.input.PoolRow;

/** Everything that a drill needs. Pools, fleet and events are in file order, and targets in time order. */
public record Scenario(
        String name,
        long seed,
        double durationSeconds,
        int nodes,
        int replicas,
        List<PoolRow> pools,
        List<SimUnit> fleet,
        List<Target> targets,
        List<Event> events) {

    /** Reads and validates a scenario file and the tables that it names. */
    public static Scenario load(Path file) {
        return load(file, _ -> true);
    }

    /** The same, but keeps only some units. The test is put to each unit once, in file order. */
    public static Scenario load(Path file, Predicate<SimUnit> keep) {
        return ScenarioReader.read(file, keep);
    }

    public double firstTargetSeconds() {
        return targets.getFirst().atSeconds();
    }

    public double lastTargetSeconds() {
        return targets.getLast().atSeconds();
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
