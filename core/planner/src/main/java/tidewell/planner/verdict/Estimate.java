package tidewell.planner.verdict;

import java.util.Arrays;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.StrayPower;

/**
 * The best guess of the pool's power, now and at each step of the forecast. It raises and clears alarms, and proves
 * nothing.
 */
final class Estimate {
    /** While power moves, counters differ from the forecast by mere timing: by up to its move in so many steps. */
    private static final int TIMING_STEPS = 5;

    private final double doubtWatts;
    private final double leanWatts;
    private final StrayPower stray;
    private final double[] watts;
    private final double[] withoutSilentWatts;

    Estimate(Aggregate sums) {
        watts = new double[Math.max(1, sums.forecastWatts().size())];
        withoutSilentWatts = new double[watts.length];
        doubtWatts = (double) sums.doubtWatts();
        stray = sums.stray();
        long moveWatts =
                Math.abs(Aggregate.at(sums.forecastWatts(), TIMING_STEPS) - Aggregate.at(sums.forecastWatts(), 0));
        long offWatts = sums.countedOffWatts() - Math.clamp(sums.countedOffWatts(), -moveWatts, moveWatts);
        long disputedWatts = sums.disputedWatts();
        leanWatts =
                (double) (disputedWatts - Math.clamp(offWatts, Math.min(0, disputedWatts), Math.max(0, disputedWatts)));
        Arrays.setAll(watts, step -> (double) (Aggregate.at(sums.forecastWatts(), step) + offWatts));
        Arrays.setAll(withoutSilentWatts, step -> watts[step] - (double) Aggregate.at(sums.unexplainedWatts(), step));
    }

    /** The forecast, corrected by the energy counters. Silent units deliver until their holds end. */
    double[] watts() {
        return watts;
    }

    /** How far that may be off. */
    double doubtWatts() {
        return doubtWatts;
    }

    /** How much further it may be off one way: what the counters show, and was taken for noise or timing. */
    double leanWatts() {
        return leanWatts;
    }

    /** What may flow besides. */
    StrayPower stray() {
        return stray;
    }

    /** The estimate if those whose silence nothing explains have tripped. */
    double[] withoutSilentWatts() {
        return withoutSilentWatts;
    }
}
