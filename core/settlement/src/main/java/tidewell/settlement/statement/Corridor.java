package tidewell.settlement.statement;

/** The power that counts as following: from the lowest to the highest recent request, each widened by its band. */
record Corridor(double lowWatts, double highWatts) {
    boolean contains(double watts) {
        return watts >= lowWatts && watts <= highWatts;
    }

    /** 1 for power that it contains: surely, by the best figure, and possibly. Otherwise 0. */
    Bounds holds(Bounds watts) {
        return new Bounds(
                contains(watts.low()) && contains(watts.high()) ? 1 : 0,
                contains(watts.best()) ? 1 : 0,
                watts.high() >= lowWatts && watts.low() <= highWatts ? 1 : 0);
    }

    Bounds shortWatts(Bounds watts) {
        double one = shortWatts(watts.low());
        double other = shortWatts(watts.high());
        return new Bounds(Math.min(one, other), shortWatts(watts.best()), Math.max(one, other));
    }

    /** How far the power falls short of the corridor's edge that is nearer to zero. */
    double shortWatts(double watts) {
        return lowWatts > 0 ? Math.max(0, lowWatts - watts) : highWatts < 0 ? Math.max(0, watts - highWatts) : 0;
    }
}
