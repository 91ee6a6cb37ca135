package tidewell.simulator;

/** What a unit is really doing. {@code upWatts} and {@code downWatts} are its limits net of the baseline. {@code meteredJoules} is its energy counter, with the meter's errors. */
public record Truth(
        double deliveredWatts,
        double baselineWatts,
        double upWatts,
        double downWatts,
        double chargePercent,
        boolean steerable,
        boolean commanded,
        double meteredJoules) {}
