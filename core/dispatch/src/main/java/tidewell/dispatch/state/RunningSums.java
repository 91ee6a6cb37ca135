package tidewell.dispatch.state;

/** The sum of the newest so many values of a series, at the same cost however many that is. */
final class RunningSums {
    /** Each is of all values so far. They may overflow, since only their differences count. */
    private final long[] totals;

    private long added;

    RunningSums(int mostValues) {
        totals = new long[mostValues + 1];
    }

    void add(long value) {
        totals[Math.floorMod(added + 1, totals.length)] = totalOf(added) + value;
        added++;
    }

    /** @param count no more than have been added, or than the most */
    long ofNewest(int count) {
        return totalOf(added) - totalOf(added - count);
    }

    private long totalOf(long values) {
        return totals[Math.floorMod(values, totals.length)];
    }
}
