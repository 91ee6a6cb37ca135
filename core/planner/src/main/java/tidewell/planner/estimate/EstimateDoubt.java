package tidewell.planner.estimate;

import java.util.List;
import tidewell.planner.tuning.PoolSizes;

/**
 * How far the estimate of a pool's power may be off. Each unit has errors of its own, and each maker some that its units
 * share. All add as squares. See journal/decisions/on-track.md.
 */
public final class EstimateDoubt {

    /** Of the move that a unit is believed to have made since its newest reading. */
    private static final double UNREAD_SHARE = 1.0 / 3;
    /** A counter shows the mean of an error that was growing, and only up to the last report. */
    private static final double COUNTED_TIMES = 1.5;
    /** Of what a unit was told that is out of reach, or may be in a pause whose length nobody knows. */
    private static final double UNKNOWN_SHARE = 0.5;
    /** A planner has learned little of its units in its first seconds, and is so much less sure. */
    private static final double LEARNING_SECONDS = 30;

    private static final double LEARNING_TIMES = 1.5;

    private final List<TrackedUnit> units;
    private final Makers makers;
    private final UnitPrefetch fetch;
    private final Trajectory trajectory = new Trajectory();
    private long watts;
    private double countedOffWatts;

    public EstimateDoubt(List<TrackedUnit> units, Makers makers) {
        this.units = units;
        this.makers = makers;
        fetch = new UnitPrefetch(units);
    }

    /**
     * Reads every unit of a small pool, and so belongs with each survey.
     *
     * @param blind the silent units are steered as if they heard, which is right for all of them or for none
     */
    public void take(double atSeconds, double listenedSeconds, boolean blind) {
        double ownWatts = units.size() < PoolSizes.ERRORS_FIT_THE_BAND
                ? Math.max(1, PoolSizes.ERR_TOGETHER / Math.max(PoolSizes.ERR_TOGETHER / 2.0, units.size()))
                        * Math.sqrt(squares(atSeconds, listenedSeconds))
                : 0;
        watts = Math.round((atSeconds < LEARNING_SECONDS ? LEARNING_TIMES : 1) * ownWatts
                + (blind ? blindWatts(listenedSeconds) : 0));
    }

    /** As it was last taken. */
    public long watts() {
        return watts;
    }

    /** How much more than is believed the counters showed in all, when the doubt was last taken. */
    public long disputedWatts() {
        return units.size() < PoolSizes.COUNTERS_AGREE ? Math.round(countedOffWatts) : 0;
    }

    private double squares(double atSeconds, double listenedSeconds) {
        double[] countedWatts = new double[makers.count()];
        double[] pausedWatts = new double[makers.count()];
        double squares = 0;
        for (int slot = 0; slot < units.size(); slot++) {
            if (slot % UnitPrefetch.MOST == 0) {
                fetchFrom(slot);
            }
            TrackedUnit unit = units.get(slot);
            if (unit.isAnswering(listenedSeconds) && !unit.link.isDeaf()) {
                double unreadWatts = unreadWatts(unit, atSeconds);
                squares +=
                        Math.pow(UNREAD_SHARE * unreadWatts, 2) + Math.pow(COUNTED_TIMES * unit.countedOffWatts(), 2);
                countedWatts[unit.maker.number] += unit.countedOffWatts();
                pausedWatts[unit.maker.number] += unreadWatts != 0 && unit.stalls.mayBePaused() ? unreadWatts : 0;
            } else {
                squares += Math.pow(UNKNOWN_SHARE * toldWatts(unit, listenedSeconds), 2);
            }
        }
        countedOffWatts = 0;
        for (int maker = 0; maker < makers.count(); maker++) {
            countedOffWatts += countedWatts[maker];
            squares += Math.pow(countedWatts[maker], 2) + Math.pow(UNKNOWN_SHARE * pausedWatts[maker], 2);
        }
        return squares;
    }

    private void fetchFrom(int firstSlot) {
        fetch.clear();
        for (int slot = firstSlot; slot < Math.min(units.size(), firstSlot + UnitPrefetch.MOST); slot++) {
            fetch.add(slot);
        }
        fetch.forPaths();
    }

    private double blindWatts(double listenedSeconds) {
        return Math.abs(units.stream()
                .filter(unit -> !unit.isAnswering(listenedSeconds))
                .mapToDouble(unit -> unit.commands.newestWatts(listenedSeconds))
                .sum());
    }

    private static double toldWatts(TrackedUnit unit, double listenedSeconds) {
        double sinceSeconds = listenedSeconds - unit.response.deadSeconds() - 3 * unit.response.tauSeconds();
        return unit.commands.furthestWatts(1, sinceSeconds) + unit.commands.furthestWatts(-1, sinceSeconds);
    }

    private double unreadWatts(TrackedUnit unit, double atSeconds) {
        if (unit.isSteady(atSeconds)) {
            return 0;
        }
        double fromSeconds = unit.link.reportSeconds();
        // The forecast counts on the commands since its last report too.
        unit.commands.write(trajectory.schedule, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
        unit.limit(trajectory);
        trajectory.span(unit.watts(), fromSeconds, Math.max(fromSeconds, atSeconds));
        trajectory.moving(unit.wattsPerSecond());
        return unit.response.follow(trajectory) - unit.delivery.watts();
    }
}
