package tidewell.planner.proof;

import static tidewell.planner.proof.Margins.CHANCE_REPEATS;
import static tidewell.planner.proof.Margins.SURPRISE_DEVIATIONS;
import static tidewell.planner.proof.Margins.SURPRISE_GROWTH;
import static tidewell.planner.proof.Margins.SURPRISE_GROWTH_PER_SECOND;
import static tidewell.planner.proof.Margins.UNSEEN_UNITS;
import static tidewell.planner.proof.Ticks.index;

import java.util.Arrays;
import tidewell.planner.estimate.Delivery;
import tidewell.planner.estimate.TrackedUnit;

/**
 * One kind of unit as a sample of itself. At a recent tick some of its units have reported since, and the rest are not
 * yet due. Those that were due bound how many of the rest can have failed: a missing one counts against them.
 *
 * <p>Each column holds its changes from tick to tick, until {@link #sumUp}.
 */
@SuppressWarnings("EnumOrdinal") // The ordinals are only places in an array that lives as long as the process.
final class Sample {

    enum Column {
        /** The load of units that reported after the tick, and were due to. */
        HEARD,
        /** Of those that are not yet due: their expected power, and the least and most that it may be. */
        PENDING,
        PENDING_LEAST,
        PENDING_MOST,
        /** The load of units with a reading from after the tick, and how far those readings were from predictions. */
        METERED,
        SURPRISE,
        SURPRISE_VARIANCE,
        /** The expected power of those without one. */
        UNMETERED
    }

    final SharedError sharedError = new SharedError();

    private final double[][] columns = new double[Column.values().length][Ticks.KEPT];
    private final Ticks ticks;

    private double loadWatts;
    private double loadSquares;
    private double missingWatts;
    private double lateWatts;
    private double surpriseShare;

    Sample(Ticks ticks) {
        this.ticks = ticks;
    }

    void clear() {
        Arrays.stream(columns).forEach(column -> Arrays.fill(column, 0));
        loadWatts = loadSquares = missingWatts = lateWatts = surpriseShare = 0;
        sharedError.clear();
    }

    void addFrom(Column column, long tick, double value) {
        if (tick <= ticks.newest()) {
            columns[column.ordinal()][index(tick)] += value;
        }
    }

    void addUpTo(Column column, double seconds, double value) {
        addFrom(column, ticks.oldest(), value);
        addFrom(column, ticks.after(seconds), -value);
    }

    void count(double watts, boolean readingLate) {
        loadWatts += watts;
        loadSquares += watts * watts;
        lateWatts += readingLate ? watts : 0;
    }

    /** Takes the newest reading of a unit with this load. */
    void read(TrackedUnit unit, double watts) {
        Delivery delivery = unit.delivery;
        double growth = SURPRISE_GROWTH + SURPRISE_GROWTH_PER_SECOND * unit.meterSpanSeconds();
        addUpTo(Column.METERED, delivery.seconds(), watts);
        addUpTo(Column.SURPRISE, delivery.seconds(), growth * delivery.surpriseWatts());
        addUpTo(Column.SURPRISE_VARIANCE, delivery.seconds(), growth * growth * delivery.surpriseVariance());
    }

    /** This much load has just fallen silent, deaf or under a limit. */
    void missing(double watts) {
        missingWatts += watts;
    }

    void sumUp() {
        for (double[] column : columns) {
            for (long tick = ticks.oldest() + 1; tick <= ticks.newest(); tick++) {
                column[index(tick)] += column[index(tick - 1)];
            }
        }
    }

    /** Takes in another kind's columns, once they are summed up. */
    void merge(Sample other) {
        for (int column = 0; column < columns.length; column++) {
            for (int index = 0; index < Ticks.KEPT; index++) {
                columns[column][index] += other.columns[column][index];
            }
        }
    }

    private double at(Column column, long tick) {
        return columns[column.ordinal()][index(tick)];
    }

    /** The share of the pending units that have failed if they are like the sample. With no sample, that is all. */
    double failedShare(long tick) {
        double heardWatts = at(Column.HEARD, tick);
        return heardWatts < 1 ? 1 : missingWatts / (missingWatts + heardWatts);
    }

    /** How much greater that share may be by the luck of the draw. */
    double unseenShare(long tick) {
        double unitWatts = loadSquares / Math.max(1, loadWatts);
        double share = (UNSEEN_UNITS * unitWatts + 2 * Math.sqrt(missingWatts * unitWatts))
                / Math.max(1, missingWatts + at(Column.HEARD, tick));
        return Math.min(share, 1 - failedShare(tick));
    }

    /** How far below their expected power the pending units are if all have failed. */
    double belowWatts(long tick) {
        return Math.max(0, at(Column.PENDING, tick) - at(Column.PENDING_LEAST, tick));
    }

    double aboveWatts(long tick) {
        return Math.max(0, at(Column.PENDING_MOST, tick) - at(Column.PENDING, tick));
    }

    /**
     * How much more than expected the units deliver whose meters have not got this far, if they are like those whose
     * meters have, or have frozen. It is asked for each tick in turn, since what was seen at one still holds at the next.
     */
    double surpriseWatts(long tick) {
        double surpriseWatts = at(Column.SURPRISE, tick);
        double sureWatts = Math.abs(surpriseWatts)
                - SURPRISE_DEVIATIONS * Math.sqrt(Math.max(0, at(Column.SURPRISE_VARIANCE, tick)));
        double share = Math.min(1, sureWatts / Math.max(1, at(Column.METERED, tick)));
        if (at(Column.METERED, tick) >= 1 && share > Math.abs(surpriseShare)) {
            surpriseShare = Math.copySign(share, surpriseWatts);
        }
        return surpriseShare * Math.abs(at(Column.UNMETERED, tick));
    }

    /** The expected power of units whose meters have stopped, which they may have lost. */
    double frozenWatts(long tick) {
        double share = lateWatts / Math.max(1, loadWatts);
        return share > CHANCE_REPEATS ? share * at(Column.UNMETERED, tick) : 0;
    }
}
