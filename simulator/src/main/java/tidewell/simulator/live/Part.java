package tidewell.simulator.live;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidewell.input.FleetRow;
import tidewell.input.InputException;
import tidewell.scenario.Scenario;
import tidewell.scenario.SimUnit;

/**
 * One of several equal shares of a fleet. Cloud units and direct units are each lined up by pool and maker, and the
 * lines are cut evenly. So every part has as many sockets as the others, and few of a cloud's batches are split.
 */
record Part(int index, int count) {
    private static final Pattern SYNTAX = Pattern.compile("([0-9]{1,6})/([0-9]{1,6})");

    private record Group(boolean direct, String pool, String maker) {
        static Group of(SimUnit unit) {
            FleetRow row = unit.nameplate();
            return new Group(row.direct(), row.pool(), row.maker());
        }
    }

    static Part parse(String text) {
        Matcher numbers = SYNTAX.matcher(text);
        if (numbers.matches()) {
            var part = new Part(Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2)));
            if (part.index < part.count) {
                return part;
            }
        }
        throw new InputException("--part " + text + " is not a part. Write I/N with I from 0 to N-1, such as 0/4.");
    }

    /** Reads the fleet twice, first to count it, so that it never holds the other parts' units. */
    Scenario load(Path file) {
        if (count == 1) {
            return Scenario.load(file);
        }
        Map<Group, Long> sizes = new HashMap<>();
        Scenario.load(file, unit -> {
            sizes.merge(Group.of(unit), 1L, Long::sum);
            return false;
        });
        Map<Boolean, Long> lineLengths = new HashMap<>();
        Map<Group, Long> lastPlaces = new HashMap<>();
        sizes.keySet().stream()
                .sorted(Comparator.comparing(Group::pool).thenComparing(Group::maker))
                .forEachOrdered(group -> lastPlaces.put(
                        group, lineLengths.merge(group.direct, sizes.getOrDefault(group, 0L), Long::sum)));
        return Scenario.load(file, unit -> {
            Group group = Group.of(unit);
            long place = lastPlaces.merge(group, -1L, Long::sum);
            return place * count / lineLengths.getOrDefault(group.direct, 1L) == index;
        });
    }
}
