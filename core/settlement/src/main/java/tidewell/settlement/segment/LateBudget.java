package tidewell.settlement.segment;

import tidewell.common.InputException;

/** Bounds the late records that one query holds at once. Units decide how many there are, so the query fails and not its node. */
public final class LateBudget {
    /** An eighth of the heap, at 64 bytes each. */
    private static final long MAX_RECORDS = Runtime.getRuntime().maxMemory() / 8 / 64;

    /** What a scan may keep from one segment to the next. */
    public static final long MOST_KEPT = MAX_RECORDS / 2;

    private LateBudget() {}

    public static void check(long records) {
        if (records > MAX_RECORDS) {
            throw new InputException(
                    "this period has over " + MAX_RECORDS
                            + " late records, which is all that this heap allows a query: ask for a shorter one, or read a backup with a larger heap");
        }
    }
}
