package tidewell.scenario;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidewell.common.FleetRow;
import tidewell.common.InputException;

/**
 * One simulator's equal share of a fleet. Cloud units and direct units are each lined up by pool and maker, and the
 * lines are cut evenly. So every share has as many sockets as the others, and few of a cloud's batches are split.
 */
public record Share(int index, int count) {
    private static final Pattern SYNTAX = Pattern.compile("([0-9]{1,6})/([0-9]{1,6})");

    private record Group(boolean direct, String pool, String maker) {
        static Group of(SimUnit unit) {
            FleetRow row = unit.nameplate();
            return new Group(row.direct(), row.pool(), row.maker());
        }
    }

    public static Share parse(String text) {
        Matcher numbers = SYNTAX.matcher(text);
        if (numbers.matches()) {
            var share = new Share(Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2)));
            if (share.index < share.count) {
                return share;
            }
        }
        throw new InputException("--part " + text + " is not a part. Write I/N with I from 0 to N-1, such as 0/4.");
    }

    /** The index of each unit's share, in the fleet's order. */
    public static int[] deal(List<SimUnit> fleet, int count) {
        Map<Group, Long> sizes = new HashMap<>();
        fleet.forEach(unit -> sizes.merge(Group.of(unit), 1L, Long::sum));
        return fleet.stream().mapToInt(dealer(sizes, count)).toArray();
    }

    /** Reads the fleet twice, first to count it, so that it never holds the other shares' units. */
    public Scenario load(Path file) {
        if (count == 1) {
            return Scenario.load(file);
        }
        Map<Group, Long> sizes = new HashMap<>();
        Scenario.load(file, unit -> {
            sizes.merge(Group.of(unit), 1L, Long::sum);
            return false;
        });
        ToIntFunction<SimUnit> dealer = dealer(sizes, count);
        return Scenario.load(file, unit -> dealer.applyAsInt(unit) == index);
    }

    /** It must be given each unit once, in the fleet's order. */
    private static ToIntFunction<SimUnit> dealer(Map<Group, Long> sizes, int count) {
        Map<Boolean, Long> lineLengths = new HashMap<>();
        Map<Group, Long> lastPlaces = new HashMap<>();
        sizes.keySet().stream()
                .sorted(Comparator.comparing(Group::pool).thenComparing(Group::maker))
                .forEachOrdered(group -> lastPlaces.put(
                        group, lineLengths.merge(group.direct, sizes.getOrDefault(group, 0L), Long::sum)));
        return unit -> {
            Group group = Group.of(unit);
            long place = lastPlaces.merge(group, -1L, Long::sum);
            return (int) (place * count / lineLengths.getOrDefault(group.direct, 1L));
        };
    }

    @Override
    public String toString() {
        return index + "/" + count;
    }
}
