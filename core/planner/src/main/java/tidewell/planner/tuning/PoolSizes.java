package tidewell.planner.tuning;

/**
 * Every number of units at which steering or the estimate's doubt changes. A pool or shard is {@link #TINY} or
 * {@link #SMALL} up to these sizes, and each other size is named for the one rule that it serves.
 */
public final class PoolSizes {
    /** Fewer units are never learned well, and err together. So the estimate's doubt grows as their number falls, up to twice. */
    public static final int ERR_TOGETHER = 30;

    /**
     * Up to here the errors in what was measured of the units do not cancel. Overdrive gets no extra room, and unread
     * orders are held back even behind prompt meters.
     */
    public static final int TINY = 60;

    /**
     * Up to here one unit's step is several bands, and too few units would carry an opposed load for their holds to end
     * in step. So almost none may stand, and it comes off slowly.
     */
    public static final int SMALL = 150;

    /** In a log of more units the errors of a fall cancel, and the slowest keep their load. The margin fades by the square. */
    public static final int FULL_FALL_MARGIN = 300;

    /** Up to here a few quick units may have to make every move. A larger log has slow units enough to take turns. */
    public static final int RESTS_ON_QUICK_UNITS = 400;

    /** Up to here the forecast errs by more than may come unasked, when many loads end or links fail at once. */
    public static final int LOSSES_ERR_TOGETHER = 400;

    /** Among so many, what their counters dispute beyond its noise is seldom a band. */
    public static final int COUNTERS_AGREE = 400;

    /** Among so many the units' own errors cancel, and what is left fits into the band. */
    public static final int ERRORS_FIT_THE_BAND = 1_000;

    /**
     * Beyond this no single unit shows in the sums, and their number is what costs. So moves go to few units in whole
     * steps, and limits that only wander are followed less closely. See journal/decisions/fewer-moves.md.
     */
    public static final int LARGE = 2_500;

    private PoolSizes() {}
}
