package tidewell.verification.node;

import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** True power over true time. */
final class Curve {
    private final NavigableMap<Long, Long> wattsFromMicros = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    void change(long byWatts, long nowMicros) {
        wattsFromMicros.put(nowMicros, wattsFromMicros.lastEntry().getValue() + byWatts);
    }

    /** The least and the most that it was. */
    LongSummaryStatistics between(long fromMicros, long toMicros) {
        return wattsFromMicros.subMap(wattsFromMicros.floorKey(fromMicros), true, toMicros, true).values().stream()
                .mapToLong(Long::longValue)
                .summaryStatistics();
    }

    /** The energy in one direction, 1 for up or -1 for down, of those stretches of steady power that have ended. */
    double kilowattHours(int sign, Predicate<Spell> counts) {
        double wattMicros = 0;
        for (var step : wattsFromMicros.tailMap(0L, true).entrySet()) {
            var before = wattsFromMicros.lowerEntry(step.getKey());
            if (sign * before.getValue() > 0 && counts.test(new Spell(before.getKey(), step.getKey()))) {
                wattMicros += sign * before.getValue() * ((double) step.getKey() - before.getKey());
            }
        }
        return wattMicros / 3.6e12;
    }
}
