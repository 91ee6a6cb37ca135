package tidewell.planner.estimate;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A short row for each unit, with what it may have done since its last reading. A row is written when its unit changes, so
 * that a proof reads one flat array, and goes back only to the few units that are silent or in doubt.
 */
public final class UnreadTails {
    /** Power lies between {@link #LEAST_WATTS} and {@link #MOST_WATTS} from this time on. */
    public static final int READ_SECONDS = 0;

    public static final int LEAST_WATTS = 1;
    public static final int MOST_WATTS = 2;

    /** From this time until then a repeated value stands, which is off by up to {@link #FROZEN_WATTS} if it was frozen. */
    public static final int VOUCHED_SECONDS = 3;

    public static final int FROZEN_WATTS = 4;

    /** By its energy counter it gives {@link #COUNTED_WATTS} from this time until {@link #ENDED_SECONDS}. */
    public static final int REPORT_SECONDS = 5;

    public static final int COUNTED_WATTS = 6;
    public static final int ENDED_SECONDS = 7;

    /** The row tells all that a proof needs until this time, unless the unit's maker has gone quiet. */
    public static final int ENOUGH_UNTIL = 8;

    // See Delivery.restWatts. It goes on from the last reading, and is not a number unless the unit is at rest.
    public static final int REST_WATTS = 9;
    public static final int REST_VARIANCE = 10;

    /** A target is not met after this time, since the unit's readings have yet to show that it gave only what it was told. */
    public static final int AWAITED_SECONDS = 11;

    private static final int COLUMNS = 12;

    private final List<TrackedUnit> units;
    private final UnitPrefetch fetch;
    private final BitSet outdated = new BitSet();
    private double[] rows = {};

    public UnreadTails(List<TrackedUnit> units, UnitPrefetch fetch) {
        this.fetch = fetch;
        this.units = units;
    }

    public void grow(int room) {
        rows = Arrays.copyOf(rows, room * COLUMNS);
    }

    public double get(int slot, int column) {
        return rows[slot * COLUMNS + column];
    }

    /** See {@link TrackedUnit#touch}. */
    public double touch(int slot) {
        return get(slot, 0) + get(slot, COLUMNS - 1);
    }

    public void outdate(int slot) {
        outdated.set(slot);
    }

    /** Comes before any reading of rows. */
    public void bringUpToDate() {
        fetch.forEach(outdated, this::write);
        assert units.stream().allMatch(this::isCurrent);
    }

    /** A row that missed a change could prove what is false. */
    private boolean isCurrent(TrackedUnit unit) {
        double[] fresh = new double[COLUMNS];
        write(unit, fresh, 0);
        return Arrays.equals(fresh, 0, COLUMNS, rows, unit.slot * COLUMNS, (unit.slot + 1) * COLUMNS);
    }

    public void write(TrackedUnit unit) {
        write(unit, rows, unit.slot * COLUMNS);
        outdated.clear(unit.slot);
    }

    /** The same, when only a command has changed it. */
    public void commanded(TrackedUnit unit) {
        if (unit.isUnchanged()) {
            rows[unit.slot * COLUMNS + ENDED_SECONDS] = endedSeconds(unit, get(unit.slot, COUNTED_WATTS));
        } else {
            write(unit);
        }
    }

    /** Whether its last reading and its commands bound it, for as long as it answers. */
    public static boolean isBounded(TrackedUnit unit) {
        Delivery delivery = unit.delivery;
        return delivery.isSure()
                && unit.link.isTimed()
                && delivery.isUnbroken()
                && !unit.link.isDeaf()
                && !unit.commands.mayLackLateOrders();
    }

    private static void write(TrackedUnit unit, double[] rows, int at) {
        Delivery delivery = unit.delivery;
        double readSeconds = delivery.seconds();
        double vouchedSeconds = delivery.isSure() ? delivery.vouchedSeconds() : readSeconds;
        rows[at + READ_SECONDS] = readSeconds;
        rows[at + AWAITED_SECONDS] = awaitedSeconds(unit);
        rows[at + LEAST_WATTS] = -furthestWatts(unit, -1, readSeconds);
        rows[at + MOST_WATTS] = furthestWatts(unit, 1, readSeconds);
        rows[at + REST_WATTS] = delivery.showsRest() ? delivery.restWatts() : Double.NaN;
        rows[at + REST_VARIANCE] = delivery.restVariance();
        rows[at + VOUCHED_SECONDS] = vouchedSeconds;
        rows[at + FROZEN_WATTS] = vouchedSeconds < readSeconds
                ? furthestWatts(unit, 1, vouchedSeconds) + furthestWatts(unit, -1, vouchedSeconds)
                : 0;
        rows[at + REPORT_SECONDS] = unit.link.reportSeconds();
        rows[at + COUNTED_WATTS] = unit.presumedTripped ? 0 : unit.countedWatts();
        rows[at + ENDED_SECONDS] = endedSeconds(unit, rows[at + COUNTED_WATTS]);
        rows[at + ENOUGH_UNTIL] = isBounded(unit) && unit.statedDoubt == null
                ? unit.link.answersUntilSeconds()
                : Double.NEGATIVE_INFINITY;
    }

    /** Orders the other way do not keep a silent unit where it last reported, however long they are renewed. */
    private static double endedSeconds(TrackedUnit unit, double countedWatts) {
        double turnedSeconds = Math.max(unit.link.answersUntilSeconds(), unit.commands.opposedSeconds(countedWatts));
        return Math.min(unit.commands.allEndedSeconds(0), turnedSeconds);
    }

    private static double awaitedSeconds(TrackedUnit unit) {
        return unit.isRetired() ? Double.POSITIVE_INFINITY : unit.delivery.seconds();
    }

    private static double furthestWatts(TrackedUnit unit, int sign, double sinceSeconds) {
        return Math.max(
                sign * unit.delivery.watts(),
                unit.commands.furthestWatts(sign, sinceSeconds - unit.response.deadSeconds()));
    }
}
