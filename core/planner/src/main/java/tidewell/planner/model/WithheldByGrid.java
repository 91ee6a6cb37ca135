package tidewell.planner.model;

import static java.util.stream.Collectors.joining;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The usable power that the grid's limits keep from a pool, one way.
 *
 * @param largest the few areas that keep most, with the largest first
 */
public record WithheldByGrid(long watts, List<Area> largest) {
    public static final WithheldByGrid NONE = new WithheldByGrid(0, List.of());

    private static final int MOST_NAMED = 5;

    /** One area's part of it. */
    public record Area(String name, long watts) {}

    public static WithheldByGrid of(List<Area> areas) {
        return new WithheldByGrid(areas.stream().mapToLong(Area::watts).sum(), largestOf(areas.stream()));
    }

    /** With that of another shard. */
    public WithheldByGrid plus(WithheldByGrid other) {
        return other.watts == 0
                ? this
                : new WithheldByGrid(
                        watts + other.watts, largestOf(Stream.concat(largest.stream(), other.largest.stream())));
    }

    private static List<Area> largestOf(Stream<Area> areas) {
        Map<String, Long> wattsByName = new TreeMap<>();
        areas.forEach(area -> wattsByName.merge(area.name, area.watts, Long::sum));
        return wattsByName.entrySet().stream()
                .map(area -> new Area(area.getKey(), area.getValue()))
                .sorted(Comparator.comparingLong(Area::watts).reversed())
                .limit(MOST_NAMED)
                .toList();
    }

    public List<String> names() {
        return largest.stream().map(Area::name).toList();
    }

    /** As the cause of a notice. */
    public String words() {
        boolean more = largest.stream().mapToLong(Area::watts).sum() < watts;
        return "the grid limits " + (largest.size() == 1 ? "area " : "areas ")
                + names().stream().sorted().collect(joining(", "))
                + (more ? " and others" : "");
    }
}
