package tidewell.iec104;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tidewell.common.Headings;
import tidewell.common.InputException;
import tidewell.common.PoolRow;
import tidewell.common.Table;
import tidewell.common.TextFiles;
import tidewell.common.Words;

/** Where a grid operator wants each point of each pool. */
public final class PointTable {
    public static final PointTable STANDARD = new PointTable();

    static final List<String> COLUMNS = List.of(
            "pool",
            "common_address",
            "object_address",
            "name",
            "direction",
            "type",
            "timed_type",
            "unit",
            "meaning",
            "scale",
            "hold");

    private static final List<Binding> STANDARD_BINDINGS =
            Arrays.stream(Point.values()).map(Binding::standard).toList();
    private static final String OTHER_POOLS = "";
    private static final int POOLS_OWN_ADDRESS = 0;
    private static final int MAX_OBJECT_ADDRESS = 0xFF_FFFF;
    private static final double MAX_SCALE = 1e12;

    private record Section(int commonAddress, List<Binding> bindings) {}

    private record Place(int commonAddress, int objectAddress) {}

    private final Map<String, Section> sections = new HashMap<>();

    private PointTable() {}

    public static PointTable read(Path file) {
        var table = new PointTable();
        var lines = new HashMap<Place, Long>();
        Table.read(file, List.of("name", "object_address"), row -> table.add(row, lines));
        if (table.sections.isEmpty()) {
            throw new InputException(file + ": it has a header and no rows. Add one.");
        }
        return table;
    }

    private void add(Table row, Map<Place, Long> lines) {
        if (sections.isEmpty()) {
            Headings.refuseUnread(row, COLUMNS, List.of(), _ -> "To keep it, begin its heading with note_.");
        }
        String pool = row.has("pool") ? PoolRow.nameIn(row) : OTHER_POOLS;
        int commonAddress = row.has("common_address")
                ? (int) row.whole("common_address", 1, Asdu.GLOBAL_ADDRESS - 1)
                : POOLS_OWN_ADDRESS;
        Section section = sections.computeIfAbsent(pool, _ -> new Section(commonAddress, new ArrayList<>()));
        if (commonAddress != (pool.equals(OTHER_POOLS) ? POOLS_OWN_ADDRESS : section.commonAddress())) {
            throw row.error("common_address", "give all rows of a pool the same, and none to a row without a pool.");
        }
        Binding binding = binding(row);
        Long earlier = commonAddress == POOLS_OWN_ADDRESS
                ? null
                : lines.put(new Place(commonAddress, binding.address()), row.line());
        if (earlier != null || section.bindings().stream().anyMatch(other -> other.address() == binding.address())) {
            throw row.error(
                    "object_address", binding.address() + " is taken by an earlier row. Give each object its own.");
        }
        section.bindings().add(binding);
    }

    private static Binding binding(Table row) {
        Point point = row.choice("name", Point.class);
        Coding coding = coding(row, Binding.standard(point).coding());
        if (coding.normalised() && !row.has("scale")) {
            throw row.error("scale", "a normalised value is a fraction of its full scale. Give that.");
        }
        double scale = row.number("scale", -MAX_SCALE, MAX_SCALE, 1);
        if (scale == 0 || (coding.use == Coding.Use.STATUS && scale != 1)) {
            throw row.error("scale", "it cannot be 0, and a status has none. Correct it, or leave it empty.");
        }
        // With `hold`, a setpoint stays in force while its master lives, and does not ramp to zero after
        // keep_target_ms. The gain was not measured. Off by default, since a master whose link answers while its
        // control has stopped would be followed for ever. Turn it on for a master that sends only on a change. See
        // journal/decisions/iec104-setpoints.md.
        boolean hold = row.has("hold") && row.flag("hold");
        if (hold && coding.use != Coding.Use.COMMAND) {
            throw row.error("hold", "only a setpoint can be held. Leave it empty.");
        }
        return new Binding(
                point, (int) row.whole("object_address", 1, MAX_OBJECT_ADDRESS), coding, unit(row, point), scale, hold);
    }

    private static Coding coding(Table row, Coding standard) {
        var fitting = Arrays.stream(Coding.values())
                .filter(coding -> coding.use == standard.use)
                .toList();
        var given = Stream.of("type", "timed_type")
                .filter(row::has)
                .map(column -> Coding.of((int) row.whole(column, 1, 255))
                        .filter(fitting::contains)
                        .orElseThrow(() -> row.error(
                                column,
                                "a " + Words.of(standard.use) + " has one of the types "
                                        + fitting.stream()
                                                .flatMap(coding -> Stream.of(coding.type, coding.timedType))
                                                .toList()
                                        + ". Use one.")))
                .distinct()
                .toList();
        if (given.size() > 1) {
            throw row.error(
                    "timed_type",
                    "type " + given.getFirst().type + " goes with " + given.getFirst().timedType
                            + ". Correct it, or leave it empty.");
        }
        return given.isEmpty() ? standard : given.getFirst();
    }

    private static String unit(Table row, Point point) {
        String given = row.text("unit", point.unit);
        var units = point.unit.startsWith("k")
                ? List.of(point.unit.substring(1), point.unit, "M" + point.unit.substring(1))
                : List.of(point.unit);
        return units.stream()
                .filter(given::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() -> row.error(
                        "unit",
                        TextFiles.quote(given) + " is no unit of " + Words.of(point)
                                + ". Leave it empty, or use one of " + units + "."));
    }

    /** The pools that the table names and the cluster lacks. */
    List<String> unknownPools(List<Plant.Pool> pools) {
        var names = new HashSet<>(sections.keySet());
        names.remove(OTHER_POOLS);
        pools.forEach(pool -> names.remove(pool.name()));
        return names.stream().sorted().toList();
    }

    /** A pool's own common address can change at any time. If its objects then meet another's, it is left out. */
    List<Outstation> place(List<Plant.Pool> pools, Consumer<String> complaints) {
        Set<Integer> pinned = new HashSet<>();
        sections.values().forEach(section -> pinned.add(section.commonAddress()));
        var taken = new HashSet<Place>();
        var placed = new ArrayList<Outstation>();
        for (Plant.Pool pool : pools.stream()
                .sorted(Comparator.comparing(each -> section(each).commonAddress() == POOLS_OWN_ADDRESS))
                .toList()) {
            Section section = section(pool);
            int address = section.commonAddress() == POOLS_OWN_ADDRESS ? pool.commonAddress() : section.commonAddress();
            if (!pinned.contains(address)
                    || section.bindings().stream()
                            .allMatch(binding -> taken.add(new Place(address, binding.address())))) {
                placed.add(new Outstation(pool, address, section.bindings()));
            } else {
                complaints.accept(
                        "pool " + pool.name() + " is not served: the point table gives its objects at common address "
                                + address + " to another pool");
            }
        }
        return placed;
    }

    private Section section(Plant.Pool pool) {
        return Optional.ofNullable(sections.getOrDefault(pool.name(), sections.get(OTHER_POOLS)))
                .orElseGet(() -> new Section(POOLS_OWN_ADDRESS, STANDARD_BINDINGS));
    }
}
