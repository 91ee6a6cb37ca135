package tidewell.desk.offer;

/**
 * What a pool covered one way at some past time.
 *
 * @param withoutLeavers the same less the units that have left since
 * @param allowedShare of its ratings, by the grid's limits of that time
 */
record Covered(Power power, Power withoutLeavers, double allowedShare) {
    /** A limit that stood then is in the figure already. Nothing shows what a higher one would have let the pool cover. */
    Power todayUnder(double share) {
        return share >= allowedShare - 1e-9
                ? withoutLeavers
                : new Power(withoutLeavers.kw() * share / allowedShare, Power.Cause.GRID_LIMIT);
    }

    /** Under no limit does it give more than either. */
    Covered atMost(Covered other) {
        return new Covered(
                power.atMost(other.power),
                withoutLeavers.atMost(other.withoutLeavers),
                Math.max(allowedShare, other.allowedShare));
    }
}
