package tidewell.settlement.query;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** A log can hold one record several times, and as it was while open. Of each, the first of the longest copies counts. */
final class BestCopies {
    private static final int TAKEN = -1;

    /** By rising stamp. */
    private static final class OfUnit {
        long[] stamps = new long[4];
        int[] longestMillis = new int[stamps.length];
        int count;

        int find(long stamp) {
            return Arrays.binarySearch(stamps, 0, count, stamp);
        }

        void insert(int at, long stamp, int millis) {
            if (count == stamps.length) {
                stamps = Arrays.copyOf(stamps, 2 * count);
                longestMillis = Arrays.copyOf(longestMillis, stamps.length);
            }
            System.arraycopy(stamps, at, stamps, at + 1, count - at);
            System.arraycopy(longestMillis, at, longestMillis, at + 1, count++ - at);
            stamps[at] = stamp;
            longestMillis[at] = millis;
        }
    }

    private final Map<String, OfUnit> units = new HashMap<>();

    /** Takes every copy, before any is {@linkplain #take taken}. */
    void see(Unmatched.Row row) {
        OfUnit unit = units.computeIfAbsent(row.unit(), _ -> new OfUnit());
        int at = unit.find(row.stamp());
        if (at < 0) {
            unit.insert(-at - 1, row.stamp(), millis(row));
        } else {
            unit.longestMillis[at] = Math.max(unit.longestMillis[at], millis(row));
        }
    }

    boolean isEmpty() {
        return units.isEmpty();
    }

    /** True once for each record. */
    boolean take(Unmatched.Row row) {
        OfUnit unit = units.computeIfAbsent(row.unit(), _ -> new OfUnit());
        int at = unit.find(row.stamp());
        if (at < 0 || unit.longestMillis[at] != millis(row)) {
            return false;
        }
        unit.longestMillis[at] = TAKEN;
        return true;
    }

    private static int millis(Unmatched.Row row) {
        return Math.max(0, row.inForceMillis());
    }
}
