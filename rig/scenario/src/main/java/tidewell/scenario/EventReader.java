package tidewell.scenario;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.common.Default;
import tidewell.common.FleetRow;
import tidewell.common.Range;
import tidewell.common.TextFiles;
import tidewell.common.Words;
import tidewell.common.Yaml;

/** Reads a scenario's events, and checks that the nodes, pools and makers which they name exist. */
final class EventReader {
    private static final int MAX_NAMES_SHOWN = 20;
    private static final Map<String, Class<?>> FAULTS = Stream.of(UnitFault.class, NodeFault.class)
            .flatMap(family -> Stream.of(family.getPermittedSubclasses()))
            .collect(Collectors.toMap(
                    fault -> Words.key(fault.getSimpleName()),
                    fault -> fault,
                    (first, _) -> first,
                    LinkedHashMap::new));

    private record Selection(
            @Default("[]") List<Yaml> maker,
            @Default("[]") List<Yaml> pool,
            @Default("[]") List<FleetRow.Link> link,
            @Default("1") @Range(max = 1) double share,
            @Default("0") long draw) {}

    private record Coordinator(Yaml coordinatorOf) {}

    private record Site(Yaml site) {}

    private final long seed;
    private final int nodes;
    private final int sites;
    private final Set<String> pools;
    private final Set<String> makers;

    EventReader(long seed, int nodes, int sites, Set<String> pools, Set<String> makers) {
        this.seed = seed;
        this.nodes = nodes;
        this.sites = sites;
        this.pools = pools;
        this.makers = makers;
    }

    Event read(Yaml event) {
        Yaml action = event.get("do");
        Class<?> type = FAULTS.get(action.text());
        if (type == null) {
            throw action.error("unknown event " + TextFiles.quote(action.text()) + ". Use one of: "
                    + String.join(", ", FAULTS.keySet()) + ".");
        }
        Object fault = event.as(type, "at_s", "do", "for_s", UnitFault.class.isAssignableFrom(type) ? "units" : "node");
        double atSeconds = event.get("at_s").number(0, ScenarioReader.MAX_SECONDS);
        double forSeconds = event.find("for_s")
                .map(length -> length.number(0, ScenarioReader.MAX_SECONDS))
                .orElse(Double.POSITIVE_INFINITY);
        if (fault instanceof UnitFault onUnits) {
            UnitSelector units = event.find("units")
                    .map(this::units)
                    .orElse(new UnitSelector(List.of(), List.of(), List.of(), 1, seed));
            return new Event.OnUnits(atSeconds, onUnits.isInstant() ? 0 : forSeconds, units, onUnits);
        }
        return new Event.OnNodes(atSeconds, forSeconds, nodes(event.get("node")), (NodeFault) fault);
    }

    /** Equal selections draw the same share, so that a freeze can hide a drain of the same units. */
    private UnitSelector units(Yaml yaml) {
        Selection given = yaml.as(Selection.class);
        List<String> ofMakers =
                given.maker.stream().map(name -> known(name, makers, "maker")).toList();
        List<String> inPools =
                given.pool.stream().map(name -> known(name, pools, "pool")).toList();
        long salt = Seeds.derive(
                seed,
                List.of(ofMakers, inPools, given.link, given.share, given.draw).toString());
        return new UnitSelector(ofMakers, inPools, given.link, given.share, salt);
    }

    private NodeSelector nodes(Yaml yaml) {
        if (yaml.isMapping() && yaml.find("site").isPresent()) {
            int site = (int) yaml.as(Site.class).site.whole(0, sites - 1);
            return new NodeSelector.Numbered(Stream.iterate(site, node -> node < nodes, node -> node + sites)
                    .toList());
        }
        if (yaml.isMapping()) {
            return new NodeSelector.CoordinatorOf(known(yaml.as(Coordinator.class).coordinatorOf, pools, "pool"));
        }
        List<Integer> numbers = yaml.items().stream()
                .map(node -> (int) node.whole(0, nodes - 1))
                .toList();
        if (numbers.isEmpty() || Set.copyOf(numbers).size() < numbers.size()) {
            throw yaml.error("the list is empty or repeats a node. Name each node once.");
        }
        return new NodeSelector.Numbered(numbers);
    }

    private static String known(Yaml name, Set<String> names, String what) {
        if (!names.contains(name.text())) {
            throw name.error(TextFiles.quote(name.text()) + " is an unknown " + what + ". The scenario has: "
                    + names.stream().limit(MAX_NAMES_SHOWN).collect(Collectors.joining(", "))
                    + (names.size() > MAX_NAMES_SHOWN ? ", ..." : "."));
        }
        return name.text();
    }
}
