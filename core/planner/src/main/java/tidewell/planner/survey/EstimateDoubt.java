package tidewell.planner.survey;

import tidewell.planner.estimate.Makers;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.UnitResponse;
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

    /** A unit that is not on the move stands still if it is within this share of nameplate of its goal. */
    private static final double STILL_SHARE = 3 * UnitResponse.METER_NOISE;

    private final UnitTable table;
    private final Makers makers;
    private long watts;
    private double countedOffWatts;

    public EstimateDoubt(UnitTable table, Makers makers) {
        this.table = table;
        this.makers = makers;
    }

    /**
     * Reads every row of a small pool, as the survey of this time has left it.
     *
     * @param blind the silent units are steered as if they heard, which is right for all of them or for none
     */
    public void take(double atSeconds, double listenedSeconds, boolean blind) {
        double ownWatts = table.rows() < PoolSizes.ERRORS_FIT_THE_BAND
                ? Math.max(1, PoolSizes.ERR_TOGETHER / Math.max(PoolSizes.ERR_TOGETHER / 2.0, table.rows()))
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
        return table.rows() < PoolSizes.COUNTERS_AGREE ? Math.round(countedOffWatts) : 0;
    }

    private double squares(double atSeconds, double listenedSeconds) {
        double[] countedWatts = new double[makers.count()];
        double[] pausedWatts = new double[makers.count()];
        double squares = 0;
        for (int slot = 0; slot < table.rows(); slot++) {
            if (table.isAnswering(slot, listenedSeconds) && !table.is(slot, UnitTable.DEAF)) {
                double unreadWatts = unreadWatts(slot, atSeconds);
                double offWatts = table.value(slot, UnitTable.COUNTED_OFF_WATTS);
                int maker = (int) table.value(slot, UnitTable.MAKER);
                squares += Math.pow(UNREAD_SHARE * unreadWatts, 2) + Math.pow(COUNTED_TIMES * offWatts, 2);
                countedWatts[maker] += offWatts;
                pausedWatts[maker] += unreadWatts != 0 && mayBePaused(slot) ? unreadWatts : 0;
            } else {
                squares += Math.pow(UNKNOWN_SHARE * toldWatts(table.unit(slot), listenedSeconds), 2);
            }
        }
        countedOffWatts = 0;
        for (int maker = 0; maker < makers.count(); maker++) {
            countedOffWatts += countedWatts[maker];
            squares += Math.pow(countedWatts[maker], 2) + Math.pow(UNKNOWN_SHARE * pausedWatts[maker], 2);
        }
        return squares;
    }

    private boolean mayBePaused(int slot) {
        return table.is(slot, UnitTable.PAUSING) && table.unit(slot).mayBePaused();
    }

    private double blindWatts(double listenedSeconds) {
        double watts = 0;
        for (int slot = 0; slot < table.rows(); slot++) {
            if (!table.isAnswering(slot, listenedSeconds)) {
                watts += table.unit(slot).commands.newestWatts(listenedSeconds);
            }
        }
        return Math.abs(watts);
    }

    private static double toldWatts(TrackedUnit unit, double listenedSeconds) {
        double sinceSeconds = listenedSeconds - unit.response.deadSeconds() - 3 * unit.response.tauSeconds();
        return unit.commands.furthestWatts(1, sinceSeconds) + unit.commands.furthestWatts(-1, sinceSeconds);
    }

    /** The forecast counts on the commands since its last report too. */
    private double unreadWatts(int slot, double atSeconds) {
        double anchorWatts = table.value(slot, UnitTable.ANCHOR_WATTS);
        boolean still = !table.is(slot, UnitTable.MOVING)
                && Math.abs(table.value(slot, UnitTable.GOAL_WATTS) - anchorWatts)
                        <= STILL_SHARE * table.value(slot, UnitTable.NAMEPLATE_WATTS);
        return still ? 0 : table.totals.paths.wattsOf(slot, atSeconds) - anchorWatts;
    }
}
