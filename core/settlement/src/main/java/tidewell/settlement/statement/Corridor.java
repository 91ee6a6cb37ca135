package tidewell.settlement.statement;

/** The power that counts as following: from the lowest to the highest recent request, each widened by its band. */
record Corridor(double lowWatts, double highWatts) {
    boolean contains(double watts) {
        return watts >= lowWatts && watts <= highWatts;
    }

    /** How far the power falls short of the corridor's edge that is nearer to zero. */
    double shortWatts(double watts) {
        return lowWatts > 0 ? Math.max(0, lowWatts - watts) : highWatts < 0 ? Math.max(0, watts - highWatts) : 0;
    }
}
