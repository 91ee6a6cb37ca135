package tidewell.planner.model;

import java.util.List;
import java.util.function.LongSupplier;

/**
 * What a group of units can do and is doing. Every figure is a sum over units, so the aggregates of shards add up.
 *
 * @param heldWatts what silent units are expected still to deliver
 * @param forecastWatts power now and at each step after it, if no setpoint changes
 * @param unexplainedWatts the part of that on units whose silence nothing explains, and that may have tripped
 * @param countedOffWatts how much more than the forecast's first step the units' energy counters show, beyond their noise
 * @param wantedFenceMillis the window that the units' links need, or 0 if the pool's own will do
 * @param doubtWatts how far the forecast's first step may be off. It alone adds as a square
 * @param disputedWatts all that the counters show beyond it, noise included. It is 0 but in a small pool with one log
 * @param stray what may flow besides the forecast
 */
public record Aggregate(
        Side up,
        Side down,
        long heldWatts,
        List<Long> forecastWatts,
        List<Long> unexplainedWatts,
        long countedOffWatts,
        int wantedFenceMillis,
        long doubtWatts,
        long disputedWatts,
        StrayPower stray) {
    public static final int FORECAST_STEP_MILLIS = 100;

    /** With no doubt. */
    public Aggregate(
            Side up,
            Side down,
            long heldWatts,
            List<Long> forecastWatts,
            List<Long> unexplainedWatts,
            long countedOffWatts,
            int wantedFenceMillis) {
        this(
                up,
                down,
                heldWatts,
                forecastWatts,
                unexplainedWatts,
                countedOffWatts,
                wantedFenceMillis,
                0,
                0,
                StrayPower.NONE);
    }

    public Aggregate withDoubt(long watts, long disputed) {
        return new Aggregate(
                up,
                down,
                heldWatts,
                forecastWatts,
                unexplainedWatts,
                countedOffWatts,
                wantedFenceMillis,
                watts,
                disputed,
                stray);
    }

    /** The same, if this much more may flow besides. */
    public Aggregate beside(StrayPower more) {
        return new Aggregate(
                up,
                down,
                heldWatts,
                forecastWatts,
                unexplainedWatts,
                countedOffWatts,
                wantedFenceMillis,
                doubtWatts,
                disputedWatts,
                stray.plus(more));
    }

    /** The same, with a forecast that begins so much later. */
    public Aggregate after(long millis) {
        return new Aggregate(
                up,
                down,
                heldWatts,
                after(forecastWatts, millis),
                after(unexplainedWatts, millis),
                countedOffWatts,
                wantedFenceMillis,
                doubtWatts,
                disputedWatts,
                stray);
    }

    public Aggregate withSides(Side newUp, Side newDown) {
        return new Aggregate(
                newUp,
                newDown,
                heldWatts,
                forecastWatts,
                unexplainedWatts,
                countedOffWatts,
                wantedFenceMillis,
                doubtWatts,
                disputedWatts,
                stray);
    }

    private static List<Long> after(List<Long> watts, long millis) {
        return watts.subList(Math.clamp(millis / FORECAST_STEP_MILLIS, 0, Math.max(0, watts.size() - 1)), watts.size());
    }

    /** A forecast stays where it ends, and an empty one is zero. */
    public static long at(List<Long> watts, int step) {
        return watts.isEmpty() ? 0 : watts.get(Math.min(step, watts.size() - 1));
    }

    public Side side(int sign) {
        return sign > 0 ? up : down;
    }

    /**
     * One direction. All are positive.
     *
     * @param usableWatts on the units that can be steered
     * @param lastingWatts the part of that which their energy makes it fair to use. Shares in proportion to it run
     *     empty together
     * @param availableWatts usable power, and what the others deliver while their holds last
     * @param absentWatts what the others could add, if they were within reach
     * @param doubtedWatts what any of them state beyond that, but are not asked for: above a ceiling or a low gain, or behind a suspect
     *     meter or charge
     * @param ratedWatts what all could deliver at their nameplates, whatever they state
     * @param reachable how much of the available power they can get to within a deadline. It alone may be negative. It takes
     *     a pass over all units and is seldom wanted, so a planner works it out for its own verdicts only when they ask
     */
    public record Side(
            long usableWatts,
            long lastingWatts,
            long availableWatts,
            long absentWatts,
            long doubtedWatts,
            long ratedWatts,
            LongSupplier reachable,
            WithheldByGrid withheld) {
        public static final Side NONE = new Side(0, 0, 0, 0, 0, 0, 0);
        /** Beyond any target, and still safe to add up. */
        public static final long UNKNOWN_RATED_WATTS = 1L << 48;

        private record Known(long getAsLong) implements LongSupplier {}

        public Side(
                long usableWatts,
                long lastingWatts,
                long availableWatts,
                long absentWatts,
                long doubtedWatts,
                long ratedWatts,
                long reachableWatts) {
            this(
                    usableWatts,
                    lastingWatts,
                    availableWatts,
                    absentWatts,
                    doubtedWatts,
                    ratedWatts,
                    new Known(reachableWatts),
                    WithheldByGrid.NONE);
        }

        public long reachableWatts() {
            return reachable.getAsLong();
        }

        public Side withReachable(long watts) {
            return new Side(
                    usableWatts,
                    lastingWatts,
                    availableWatts,
                    absentWatts,
                    doubtedWatts,
                    ratedWatts,
                    new Known(watts),
                    withheld);
        }

        public Side with(WithheldByGrid other) {
            return new Side(
                    usableWatts, lastingWatts, availableWatts, absentWatts, doubtedWatts, ratedWatts, reachable, other);
        }

        /** The most that the units' own limits allow. */
        public double statedWatts() {
            return (double) availableWatts + (double) absentWatts + (double) doubtedWatts;
        }
    }
}
