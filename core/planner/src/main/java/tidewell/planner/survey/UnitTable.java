package tidewell.planner.survey;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import tidewell.planner.estimate.KeptLoads;
import tidewell.planner.estimate.Makers;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.UnitPrefetch;
import tidewell.planner.estimate.UnreadTails;
import tidewell.planner.tuning.PoolSizes;
import tidewell.protocol.log.Unit;

/**
 * A short row for each unit, with what a survey needs of it. A row is written when the unit reports or is commanded,
 * while its state is in the processor's cache anyway, and the {@link Totals} change with it.
 */
public final class UnitTable {
    // What no split reads.
    public static final int DELAY_SECONDS = 0;
    public static final int TAU_SECONDS = 1;
    public static final int RAMP_WATTS_PER_SECOND = 2;

    /** The share of a step by which it swings past a new setpoint. */
    public static final int OVERSHOOT = 3;

    /** How long total power rests at zero before it changes its sign. */
    static final int REST_SECONDS = 4;

    /** How much later than {@link #DELAY_SECONDS} a command takes effect now, since the unit sleeps, wakes or rests. */
    static final int WAKE_SECONDS = 5;

    /** What it states beyond what may be asked of it. */
    static final int UP_DOUBTED_WATTS = 6;

    static final int DOWN_DOUBTED_WATTS = 7;
    private static final int PATH_START = 8;
    private static final int PATH_STEPS = 9;

    /** While the unit is steered, a total power (baseline and delivery) under this is zero. */
    public static final int MIN_WATTS = 10;

    public static final int UP_PREFERRED_WATTS = 11;
    public static final int DOWN_PREFERRED_WATTS = 12;
    static final int UP_WATTS = 13;
    static final int DOWN_WATTS = 14;
    public static final int NAMEPLATE_WATTS = 15;
    public static final int GAIN = 16;
    public static final int SETPOINT_WATTS = 17;

    /** Where power will settle. */
    public static final int GOAL_WATTS = 18;

    static final int MAKER = 19;
    private static final int FLAGS = 20;

    /** A byte each for the class of lag, the class of settling time, and one more than the tier. */
    private static final int CLASSES = 21;

    // What the newest report said.
    static final int BASELINE_WATTS = 22;
    public static final int METERED_WATTS = 23;

    /** The newest reading, from which {@link #METERED_WATTS} is carried on to the newest report. */
    static final int ANCHOR_WATTS = 24;

    /** How much more than {@link #METERED_WATTS} its energy counter shows. */
    static final int COUNTED_OFF_WATTS = 25;

    /** The time between its reports. */
    static final int PERIOD_SECONDS = 26;

    /** What its meter last showed, with nothing predicted since. It is not a number if that cannot be true. */
    static final int READ_WATTS = 27;

    // Times, of two cells each.
    static final int REPORTED = 28;
    static final int HEARD = 30;
    static final int ANSWERS_UNTIL = 32;

    /** Until this time the row tells where power is going. After it, the survey goes back to the unit. */
    static final int ENOUGH_UNTIL = 34;

    static final int COMMANDS_PAID_UNTIL = 36;
    static final int TRUSTED_FROM = 38;

    /** When its maker allows the next change to a setpoint other than zero. */
    static final int CHANGE_FROM = 40;

    // See Unasked: what it gives at rest, the variance of that, and what it may give whatever it is told.
    static final int REST_WATTS = 42;
    static final int REST_VARIANCE = 43;
    static final int UP_STRAY_WATTS = 44;
    static final int DOWN_STRAY_WATTS = 45;
    static final int OWN_WATTS = 46;

    /** How long before the newest report the oldest power flowed that {@link #BASELINE_WATTS} may describe. NaN if unknown. */
    static final int BASELINE_AGE_SECONDS = 47;

    private static final int CELLS = 48;

    public static final int DEAF = 1;
    static final int CLOSED = 1 << 1;
    static final int FELL_SHORT = 1 << 2;
    static final int SET_ASIDE = 1 << 3;
    public static final int RETIRED = 1 << 4;

    // See Tier.Kind.
    static final int SELDOM_HEARD = 1 << 5;
    static final int RATIONED = 1 << 6;
    static final int ON_PROBATION = 1 << 7;

    // See Sparing.
    static final int UNPROVABLE = 1 << 8;
    static final int SPARED = 1 << 9;

    /** It is idle, and a small load would show whether its like sleep. */
    public static final int UNTRIED = 1 << 10;

    /** It needs a load that shows whether it follows at all. */
    public static final int UNEXAMINED = 1 << 11;

    /** It has that load, which is left as it is. */
    public static final int EXAMINED = 1 << 12;

    /** Its setpoint counts as zero, since it ends before a renewal could arrive. */
    public static final int LAPSING = 1 << 13;

    // See Leeway.
    public static final int WAITING = 1 << 14;
    public static final int UNREADY_UP = 1 << 15;
    public static final int UNREADY_DOWN = 1 << 16;

    /** It is waking, at a time that nothing foretells. */
    static final int UNFORESEEN = 1 << 17;

    /** Its power does more than settle: a change of setpoint is still to show in its reports, or it ramps or swings. */
    static final int MOVING = 1 << 18;

    /** Its setpoint is not zero. */
    public static final int LOADED = 1 << 19;

    /** Its goal is zero. */
    public static final int IDLE = 1 << 20;

    /** The last survey found it within reach, or steers it blind. */
    public static final int STEERED = 1 << 21;

    /** Its budget of commands allows a renewal. */
    public static final int RENEWABLE = 1 << 22;

    /** It allows a move too. */
    public static final int IN_BUDGET = 1 << 23;

    /** Its maker allows it no setpoint now but the one in force, and zero. */
    public static final int LOCKED = 1 << 24;

    /** It is silent, all that it was told has run out, and its power has died away. */
    public static final int SPENT = 1 << 25;

    /** It cuts setpoints down to a step. */
    static final int STEPPED = 1 << 26;

    /** No reading has shown it to be past its newest occasion for a sleep or a rest. */
    static final int PAUSING = 1 << 27;

    /** It is settled, so no order but {@link #SETPOINT_WATTS} can be in force, whichever commands got through. */
    public static final int SOLE_ORDER = 1 << 28;

    static final int NO_TIER = -1;

    /** Rows from this slot on are never put off, which bounds the work that a new coordinator finds waiting. */
    private static final int MOST_PUT_OFF = 60_000;

    private static final double FEW_DIRECT_SHARE = 0.1;

    /** The proof's rows, which change whenever these do. */
    public final UnreadTails tails;

    public final KeptLoads kept;

    private final List<TrackedUnit> units;
    private final Makers makers;
    private final RowWriter writer = new RowWriter(this);
    public final Totals totals = new Totals(this);
    public final Renewals renewals = new Renewals(this);
    public final RowPlacing placing;

    /** For each flag, the slots that have it. */
    private final BitSet[] flagged = new BitSet[Integer.SIZE];

    private final BitSet outdated = new BitSet();
    private final BitSet direct = new BitSet();
    private final UnitPrefetch fetch;
    private int directUnits;
    private int[] cells = {};

    private boolean inUse;

    public UnitTable(List<TrackedUnit> units, Makers makers) {
        this.units = units;
        this.makers = makers;
        fetch = new UnitPrefetch(units);
        tails = new UnreadTails(units, fetch);
        kept = new KeptLoads(units, this::outdate);
        placing = new RowPlacing(this, makers);
        Arrays.setAll(flagged, _ -> new BitSet());
    }

    /** A unit with more load than this is a failure domain by itself. */
    double largeWatts() {
        return writer.largestWatts();
    }

    /** Makes room for all the units. */
    public void enrolled(long soldWatts, List<Unit> changed) {
        changed.forEach(unit -> direct.set(unit.getSlot(), unit.getDirect()));
        directUnits = direct.cardinality();
        writer.sold(soldWatts);
        if (room() < units.size()) {
            int room = Math.max(units.size(), room() + room() / 4);
            cells = Arrays.copyOf(cells, room * CELLS);
            placing.grow(room);
            renewals.grow(room);
            tails.grow(room);
        }
    }

    /** Whether the unit has a link of its own, and so few have that they carry little of the pool's load. */
    boolean isAmongFewDirect(int slot) {
        return direct.get(slot) && directUnits <= FEW_DIRECT_SHARE * rows();
    }

    public int rows() {
        return units.size();
    }

    public boolean isLarge() {
        return rows() > PoolSizes.LARGE;
    }

    public int room() {
        return cells.length / CELLS;
    }

    public TrackedUnit unit(int slot) {
        return units.get(slot);
    }

    public float value(int slot, int column) {
        return Float.intBitsToFloat(cells[slot * CELLS + column]);
    }

    double seconds(int slot, int column) {
        int at = slot * CELLS + column;
        return Double.longBitsToDouble((cells[at] & 0xffff_ffffL) | ((long) cells[at + 1] << Integer.SIZE));
    }

    /** Whether it has any of these flags. */
    public boolean is(int slot, int flags) {
        return (cells[slot * CELLS + FLAGS] & flags) != 0;
    }

    int flags(int slot) {
        return cells[slot * CELLS + FLAGS];
    }

    /** The slots that have this flag. The set changes with the rows, and is only to be read. */
    public BitSet with(int flag) {
        return flagged[Integer.numberOfTrailingZeros(flag)];
    }

    /** Those of the slots that have any of these flags, as a new set. */
    public BitSet among(BitSet slots, int flags) {
        return among(slots, flags, new BitSet());
    }

    /** The same, in place of what a set had. */
    public BitSet among(BitSet slots, int flags, BitSet found) {
        found.clear();
        for (int left = flags; left != 0; left &= left - 1) {
            found.or(with(Integer.lowestOneBit(left)));
        }
        found.and(slots);
        return found;
    }

    public int lagClass(int slot) {
        return cells[slot * CELLS + CLASSES] & 0xff;
    }

    int tauClass(int slot) {
        return (cells[slot * CELLS + CLASSES] >> 8) & 0xff;
    }

    /** The place of its tier among all, or {@link #NO_TIER}. */
    int tier(int slot) {
        return (cells[slot * CELLS + CLASSES] >> 16) - 1;
    }

    /** The low bits of the step at which its path begins. See {@link PowerPaths}. */
    int pathStart(int slot) {
        return cells[slot * CELLS + PATH_START];
    }

    int pathSteps(int slot) {
        return cells[slot * CELLS + PATH_STEPS];
    }

    public boolean isAnswering(int slot, double listenedSeconds) {
        return listenedSeconds <= seconds(slot, ANSWERS_UNTIL) && !isQuiet(slot);
    }

    /** Whether the unit's maker is. */
    public boolean isQuiet(int slot) {
        return makers.isAnyQuiet() && makers.isQuiet((int) value(slot, MAKER));
    }

    /** A replica that does not plan seldom reads its rows, so it writes them only then. */
    public void inUse(boolean inUse) {
        this.inUse = inUse;
    }

    public boolean isInUse() {
        return inUse;
    }

    private boolean isPutOff(int slot) {
        return !inUse && slot < MOST_PUT_OFF;
    }

    /** Reads a little from each part of a row that is about to be written, for the {@code ReportBatch}. */
    public double touch(int slot) {
        return isPutOff(slot)
                ? 0
                : value(slot, 0)
                        + value(slot, CELLS / 3)
                        + value(slot, 2 * CELLS / 3 - 1)
                        + cells[(slot + 1) * CELLS - 1]
                        + (with(MOVING).get(slot) ? totals.paths.touch(slot) : 0)
                        + placing.touch(slot)
                        + renewals.bySeconds(slot)
                        + tails.touch(slot);
    }

    /** Fetches what a split reads of these rows, so that it waits for all at once. */
    public void fetchForSplit(BitSet slots) {
        double sum = 0;
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            sum += value(slot, UP_PREFERRED_WATTS) + flags(slot);
        }
        fetch.keep(sum);
    }

    public void changed(TrackedUnit unit, double nowSeconds) {
        if (isPutOff(unit.slot)) {
            outdate(unit.slot);
        } else {
            write(unit, nowSeconds);
        }
    }

    /** The same, when only a command has changed it. */
    public void commanded(TrackedUnit unit, double nowSeconds) {
        if (isPutOff(unit.slot)) {
            outdate(unit.slot);
        } else {
            if (writer.writeRenewal(unit, nowSeconds)) {
                placing.retime(unit.slot, nowSeconds);
            } else {
                follow(unit, nowSeconds);
            }
            tails.commanded(unit);
        }
    }

    boolean isOutdated(int slot) {
        return outdated.get(slot);
    }

    public void outdate(int slot) {
        tails.outdate(slot);
        outdated.set(slot);
    }

    /** Comes before any reading of rows. */
    public void bringUpToDate(double nowSeconds) {
        fetch.forEach(outdated, unit -> write(unit, nowSeconds));
        outdated.clear();
    }

    private void write(TrackedUnit unit, double nowSeconds) {
        totals.countReadings(unit.slot, -1);
        writer.writeReadings(unit);
        boolean settled = writer.isOtherwiseAsWritten(unit);
        if (settled && isLarge() && writer.hasLimitsAsWritten(unit)) {
            writer.writeSettledHold(unit, nowSeconds);
            totals.countReadings(unit.slot, 1);
            placing.retime(unit.slot, nowSeconds);
        } else {
            totals.countReach(unit.slot, -1);
            writer.writeRest(unit, settled, nowSeconds);
            placing.place(unit.slot, nowSeconds);
            totals.putIn(unit.slot);
        }
        tails.write(unit);
    }

    /** Passes on the units of these slots, quicker than one by one. */
    public void forEach(BitSet slots, Consumer<TrackedUnit> action) {
        fetch.forEach(slots, action);
    }

    /** The same, to an action that reads only their commands. */
    public void readCommands(BitSet slots, Consumer<TrackedUnit> action) {
        fetch.forTheirCommands(slots, action);
    }

    /** Brings a row up to this time, and to the unit's commands. */
    void follow(TrackedUnit unit, double nowSeconds) {
        totals.takeOut(unit.slot);
        writer.writeOrders(unit, nowSeconds);
        placing.place(unit.slot, nowSeconds);
        totals.putIn(unit.slot);
    }

    void put(int slot, int column, double value) {
        cells[slot * CELLS + column] = Float.floatToRawIntBits((float) value);
    }

    void putSeconds(int slot, int column, double seconds) {
        long bits = Double.doubleToRawLongBits(seconds);
        cells[slot * CELLS + column] = (int) bits;
        cells[slot * CELLS + column + 1] = (int) (bits >> Integer.SIZE);
    }

    void putClasses(int slot, int lagClass, int tauClass) {
        cells[slot * CELLS + CLASSES] = lagClass | (tauClass << 8) | ((tier(slot) + 1) << 16);
    }

    void putTier(int slot, int tier) {
        cells[slot * CELLS + CLASSES] += (tier - tier(slot)) << 16;
    }

    void putPath(int slot, long startStep, int steps) {
        cells[slot * CELLS + PATH_START] = (int) startStep;
        cells[slot * CELLS + PATH_STEPS] = steps;
    }

    /** Of the flags in the mask, sets these and clears the rest. */
    void putFlags(int slot, int mask, int flags) {
        int flipped = (flags(slot) & mask) ^ flags;
        cells[slot * CELLS + FLAGS] ^= flipped;
        for (; flipped != 0; flipped &= flipped - 1) {
            with(Integer.lowestOneBit(flipped)).flip(slot);
        }
    }

    /** The same for a row that is in the totals. */
    void reflag(int slot, int mask, int flags) {
        if ((flags(slot) & mask) != flags) {
            totals.takeOut(slot);
            putFlags(slot, mask, flags);
            totals.putIn(slot);
        }
    }
}
