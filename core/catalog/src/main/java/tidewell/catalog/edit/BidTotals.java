package tidewell.catalog.edit;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.wire.ScheduleEdit;

/** Adds up the rows of one pool and column. Only those of different bids may overlap, since any other may be a repeat. A row of zero
 * with no bid adds nothing, and says that all which is loaded there goes. */
final class BidTotals {
    /** A time in which the same rows hold. Its line is that of the last to begin, and a row with no bid has the empty name. */
    record Block(int line, long fromSecond, long untilSecond, SortedMap<String, Long> wattsByBid) {
        long watts() {
            return wattsByBid.values().stream().mapToLong(Long::longValue).sum();
        }
    }

    /** In one column of a pool, counting each bid once for each block. Every node copies them. */
    private static final int MAX_NAMES = 20_000;

    private BidTotals() {}

    static List<Block> sum(List<ScheduleEdit> byStart, String column, ToLongFunction<ScheduleEdit> watts) {
        Predicate<ScheduleEdit> clears = row -> row.getBid().isEmpty() && watts.applyAsLong(row) == 0;
        refuseRepeats(byStart.stream().filter(clears.negate()).toList(), column);
        refuseRepeats(byStart.stream().filter(row -> row.getBid().isEmpty()).toList(), column);
        Map<Long, List<ScheduleEdit>> beginning = byStart.stream().collect(groupingBy(ScheduleEdit::getFromS));
        Map<Long, List<ScheduleEdit>> ending = byStart.stream().collect(groupingBy(ScheduleEdit::getUntilS));
        var borders = new TreeSet<>(beginning.keySet());
        borders.addAll(ending.keySet());
        var blocks = new ArrayList<Block>();
        var holding = new TreeMap<String, Long>();
        int line = 0;
        int names = 0;
        for (long from : borders) {
            ending.getOrDefault(from, List.of()).forEach(row -> holding.remove(row.getBid()));
            for (ScheduleEdit row : beginning.getOrDefault(from, List.of())) {
                holding.put(row.getBid(), watts.applyAsLong(row));
                line = row.getLine();
            }
            if (!holding.isEmpty()) {
                blocks.add(new Block(line, from, Objects.requireNonNull(borders.higher(from)), new TreeMap<>(holding)));
                names += holding.tailMap("", false).size();
                refuseTooMany(names, column);
            }
        }
        return blocks;
    }

    static void refuseTooMany(int names, String column) {
        if (names > MAX_NAMES) {
            throw RequestTally.refusal(
                    0,
                    "a pool's %s would have over %d bids, counting each again where another begins or ends. Load the later days later."
                            .formatted(column, MAX_NAMES));
        }
    }

    private static void refuseRepeats(List<ScheduleEdit> byStart, String column) {
        ScheduleEdit none = ScheduleEdit.newBuilder().setUntilS(Long.MIN_VALUE).build();
        var lastOfBid = new HashMap<String, ScheduleEdit>();
        ScheduleEdit lastToEnd = none;
        for (ScheduleEdit row : byStart) {
            ScheduleEdit own = row.getBid().isEmpty() ? lastToEnd : lastOfBid.getOrDefault(row.getBid(), none);
            for (ScheduleEdit other : List.of(own, lastOfBid.getOrDefault("", none))) {
                if (other.getUntilS() > row.getFromS()) {
                    throw RequestTally.refusal(
                            row.getLine(),
                            "%s overlaps line %d. Remove one, or to add them up, give each its own bid."
                                    .formatted(column, other.getLine()));
                }
            }
            lastOfBid.put(row.getBid(), row);
            lastToEnd = row.getUntilS() > lastToEnd.getUntilS() ? row : lastToEnd;
        }
    }
}
