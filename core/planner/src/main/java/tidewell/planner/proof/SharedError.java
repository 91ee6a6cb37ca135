package tidewell.planner.proof;

import static tidewell.planner.proof.Margins.COMMON_SHARE;
import static tidewell.planner.proof.Margins.LAG_ERROR;
import static tidewell.planner.proof.Margins.SURPRISE_ERROR;
import static tidewell.planner.proof.Margins.TIMING_ERROR;
import static tidewell.planner.proof.Margins.TRUSTED_MISFIT;
import static tidewell.planner.proof.Ticks.index;

import java.util.Arrays;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.Trajectory;

/** The error that the responses of one kind's units may share at each tick, which no number of units averages out. */
@SuppressWarnings("EnumOrdinal") // The ordinals are only places in an array that lives as long as the process.
final class SharedError {
    /** Signed sums over the units whose response stands in for a reading. */
    private enum Column {
        /** How far the response is from what the meter shows, and from where it is heading. */
        UNSEEN,
        TO_GO,
        /** How far it is from the setpoint, which the quickest unit would have begun to follow. */
        UNFOLLOWED,
        /** What it was off by at the unit's reading. */
        SURPRISE,
        /** What a wrong lag in the data sheet would make it off by. */
        MISDATED
    }

    /** Hardly any unit sets out sooner than this after a command. */
    private static final double QUICKEST_SECONDS = 0.3;

    private static final int COLUMNS = Column.values().length;

    final Misfit misfit = new Misfit();

    /** For ticks between two of a unit's readings. These are kept, since each reading is seen once. */
    private final double[] between = new double[Ticks.KEPT * COLUMNS];

    /** For ticks after its newest. These are added anew for each proof. */
    private final double[] after = new double[Ticks.KEPT * COLUMNS];

    private double nameplateWatts;

    private static int at(long tick, Column column) {
        return index(tick) * COLUMNS + column.ordinal();
    }

    void begin(long tick) {
        Arrays.fill(between, index(tick) * COLUMNS, (index(tick) + 1) * COLUMNS, 0);
    }

    void clear() {
        Arrays.fill(after, 0);
        nameplateWatts = 0;
    }

    void count(TrackedUnit unit) {
        nameplateWatts += unit.nameplateWatts;
    }

    /** Its response, shifted to meet that reading, gives this power for a tick before it, after a move of so much. */
    void interpolated(long tick, TrackedUnit unit, Trajectory trajectory, double watts, double tickWatts) {
        add(between, tick, unit, trajectory, watts, tickWatts);
    }

    /** The same for a tick after its newest reading. */
    void predicted(long tick, TrackedUnit unit, Trajectory trajectory, double watts, double tickWatts) {
        add(after, tick, unit, trajectory, watts, tickWatts);
        int step = trajectory.schedule.stepAt(tick * Ticks.SECONDS - unit.response.deadSeconds() / 2);
        after[at(tick, Column.TO_GO)] += trajectory.goalWatts(step, unit.response.gain()) - watts;
    }

    private static void add(
            double[] sums, long tick, TrackedUnit unit, Trajectory trajectory, double watts, double tickWatts) {
        double setpointWatts = trajectory.schedule.wattsAt(tick * Ticks.SECONDS - QUICKEST_SECONDS);
        sums[at(tick, Column.UNFOLLOWED)] += unit.response.gain() * setpointWatts - watts;
        sums[at(tick, Column.UNSEEN)] += watts - unit.meterWatts();
        sums[at(tick, Column.SURPRISE)] += unit.delivery.surpriseWatts();
        sums[at(tick, Column.MISDATED)] += tickWatts * (LAG_ERROR / Ticks.SECONDS) * unit.meterLagSeconds();
    }

    double watts(long tick) {
        double share = misfitShare(tick);
        // A response that is far off may also be wrong in saying that nothing has happened yet.
        double distrust = Math.clamp(share / TRUSTED_MISFIT - 1, 0, 1);
        double shapeWatts = share * unseenWatts(tick) + distrust * Math.abs(sum(tick, Column.UNFOLLOWED));
        double timingWatts = TIMING_ERROR * after[at(tick, Column.TO_GO)];
        double surpriseWatts = SURPRISE_ERROR * sum(tick, Column.SURPRISE);
        return Math.hypot(Math.hypot(shapeWatts, surpriseWatts), Math.hypot(timingWatts, sum(tick, Column.MISDATED)));
    }

    /** The share of that which other kinds may have too. All start from one guess, so it is all until they have learned. */
    double commonShare(long tick) {
        return Math.max(COMMON_SHARE, misfitShare(tick));
    }

    private double misfitShare(long tick) {
        return misfit.share((unseenWatts(tick) + Math.abs(sum(tick, Column.UNFOLLOWED))) / Math.max(1, nameplateWatts));
    }

    private double unseenWatts(long tick) {
        return Math.abs(between[at(tick, Column.UNSEEN)]) + Math.abs(after[at(tick, Column.UNSEEN)]);
    }

    private double sum(long tick, Column column) {
        return between[at(tick, column)] + after[at(tick, column)];
    }
}
