package tidewell.planner;

import java.util.Arrays;

/**
 * The best guess of the pool's power, now and at each step of the forecast. It raises and clears alarms, and proves
 * nothing.
 */
final class Estimate {
    private final double[] watts;
    private final double[] withoutSilentWatts;

    Estimate(Aggregate sums) {
        watts = new double[Math.max(1, sums.forecastWatts().size())];
        withoutSilentWatts = new double[watts.length];
        Arrays.setAll(watts, step -> (double) (Aggregate.at(sums.forecastWatts(), step) + sums.countedOffWatts()));
        Arrays.setAll(withoutSilentWatts, step -> watts[step] - (double) Aggregate.at(sums.unexplainedWatts(), step));
    }

    /** The forecast, corrected by the energy counters. Silent units deliver until their holds end. */
    double[] watts() {
        return watts;
    }

    /** The same, if those whose silence nothing explains have tripped. */
    double[] withoutSilentWatts() {
        return withoutSilentWatts;
    }
}
