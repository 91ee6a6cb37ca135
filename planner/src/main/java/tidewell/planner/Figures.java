package tidewell.planner;

import java.util.List;

/** A pool as the dispatcher believes it to be. Delivery and baseline are metered sums over answering units. */
public record Figures(
        int units,
        int answering,
        long deliveredWatts,
        long baselineWatts,
        long heldWatts,
        Direction up,
        Direction down,
        List<Maker> makers) {

    /**
     * What the pool can do one way. All are positive.
     *
     * @param firmWatts what is left after losing the worst failure domain and random dropouts
     * @param reserveWatts headroom beyond the target in force
     * @param covered whether the reserve is enough to lose the worst failure domain
     */
    public record Direction(
            long usableWatts,
            long firmWatts,
            long reserveWatts,
            boolean covered,
            long energyWattHours,
            long sellableQuarterHourWatts,
            long sellableFourHoursWatts) {}

    /** One maker's units, by state. Those set aside answer, but are given no load. */
    public record Maker(String name, int answering, int silent, int setAside) {}
}
