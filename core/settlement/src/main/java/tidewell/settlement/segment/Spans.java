package tidewell.settlement.segment;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.Terms;

/** Each slot's nameplate from full charge to full discharge, through the changes that a segment or a tail knows of. */
public final class Spans {
    private final IntUnaryOperator newestWatts;
    /** By slot, and then by the last stamp that it held for. Nearly always empty. */
    private final Map<Integer, NavigableMap<Long, Integer>> formerWatts = new HashMap<>();

    public Spans(IntUnaryOperator newestWatts, List<Terms> earlier) {
        this.newestWatts = newestWatts;
        for (Terms terms : earlier) {
            for (int i = 0; i < terms.getReratedSlotsCount(); i++) {
                formerWatts
                        .computeIfAbsent(terms.getReratedSlots(i), _ -> new TreeMap<>())
                        .putIfAbsent(terms.getThroughStamp(), terms.getFormerSpanW(i));
            }
        }
    }

    /** Format 1 has none, and gives zero. */
    public static Spans of(Contents contents) {
        return new Spans(
                slot -> slot < contents.getSpanWCount() ? contents.getSpanW(slot) : 0, contents.getEarlierTermsList());
    }

    public int wattsAt(int slot, long stamp) {
        var former = formerWatts.isEmpty() ? null : formerWatts.get(slot);
        var then = former == null ? null : former.ceilingEntry(stamp);
        return then == null ? newestWatts.applyAsInt(slot) : then.getValue();
    }

    public int largestWatts(int slot) {
        var former = formerWatts.get(slot);
        int watts = newestWatts.applyAsInt(slot);
        return former == null ? watts : former.values().stream().reduce(watts, Math::max);
    }
}
