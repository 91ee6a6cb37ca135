package tidewell.planner.control;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import tidewell.planner.estimate.Fetch;
import tidewell.planner.estimate.Makers;
import tidewell.planner.estimate.Tails;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.Trajectory;
import tidewell.protocol.log.Unit;

/**
 * A short row for each unit, with what a survey needs of it. A row is written when the unit reports or is commanded,
 * while its state is in the processor's cache anyway, so that a survey reads two flat arrays from end to end.
 */
public final class UnitTable {
    static final int SETPOINT_WATTS = 0;

    /** Where power will settle. */
    static final int GOAL_WATTS = 1;

    static final int UP_WATTS = 2;
    static final int DOWN_WATTS = 3;
    static final int UP_PREFERRED_WATTS = 4;
    static final int DOWN_PREFERRED_WATTS = 5;
    static final int NAMEPLATE_WATTS = 6;
    static final int GAIN = 7;
    static final int METERED_WATTS = 8;

    /** Power at {@link #START}, and where it is heading until {@link #TURNS_TO_GOAL}. */
    static final int START_WATTS = 9;

    static final int FIRST_GOAL_WATTS = 10;
    static final int DELAY_SECONDS = 11;
    static final int TAU_SECONDS = 12;
    static final int RAMP_WATTS_PER_SECOND = 13;

    static final int BASELINE_WATTS = 14;

    /** While the unit is steered, a total power (baseline and delivery) under this is zero. */
    static final int MIN_WATTS = 15;

    /** The setpoint until {@link #HELD_UNTIL}, if the link failed just after the newest report. */
    static final int HELD_WATTS = 16;

    static final int MAKER = 17;

    /** The least time between two changes to a setpoint other than zero. The next may leave at {@link #CHANGE_FROM}. */
    static final int GAP_SECONDS = 18;

    /** How long a change of power takes to show in the reports. */
    static final int STALE_SECONDS = 19;

    /** How long total power rests at zero before it changes its sign. */
    static final int REST_SECONDS = 20;

    /** How much later than {@link #DELAY_SECONDS} a command takes effect now, since the unit sleeps, wakes or rests. */
    static final int WAKE_SECONDS = 21;

    /** The time between its reports. */
    static final int PERIOD_SECONDS = 22;

    /** The share of a step by which it swings past a new setpoint. */
    static final int OVERSHOOT = 23;

    /** How much more than {@link #METERED_WATTS} its energy counter shows. */
    static final int COUNTED_OFF_WATTS = 24;

    /** What it states beyond what may be asked of it. */
    static final int UP_DOUBTED_WATTS = 25;

    static final int DOWN_DOUBTED_WATTS = 26;

    /** What its meter last showed, with nothing predicted since. It is not a number if that cannot be true. */
    static final int READ_WATTS = 27;

    private static final int VALUES = 28;

    public static final int DEAF = 1;
    static final int CLOSED = 2;

    /** It is idle, and a small load would show whether its like sleep. */
    static final int UNTRIED = 4;

    static final int FELL_SHORT = 8;

    /** It needs a load that shows whether it follows at all. */
    static final int UNEXAMINED = 16;

    /** It has that load, which is left as it is. */
    static final int EXAMINED = 32;

    /** Its setpoint counts as zero, since it ends before a renewal could arrive. */
    static final int LAPSING = 64;

    // See Leeway.
    static final int WAITING = 128;
    static final int UNREADY_UP = 256;
    static final int UNREADY_DOWN = 512;

    static final int SET_ASIDE = 1024;
    static final int RETIRED = 2048;

    private static final int ORDER_FLAGS =
            UNTRIED | UNEXAMINED | EXAMINED | LAPSING | WAITING | UNREADY_UP | UNREADY_DOWN;

    static final int FLAG_BITS = 12;
    private static final int TAU_SHIFT = FLAG_BITS + 3;

    /** Until this time the row tells where power is going. After it, the survey goes back to the unit. */
    static final int ENOUGH_UNTIL = 0;

    public static final int REPORTED = 1;
    static final int HEARD = 2;
    static final int START = 3;
    static final int TURNS_TO_GOAL = 4;
    static final int RENEW_BY = 5;
    static final int COMMANDS_PAID_UNTIL = 6;
    static final int TRUSTED_FROM = 7;
    static final int HELD_UNTIL = 8;
    static final int ANSWERS_UNTIL = 9;
    static final int CHANGE_FROM = 10;
    private static final int TIMES = 11;

    /** Rows from this slot on are never put off, which bounds the work that a new coordinator finds waiting. */
    private static final int MOST_PUT_OFF = 60_000;

    private static final double FEW_DIRECT_SHARE = 0.1;

    /** The proof's rows, which change whenever these do. */
    public final Tails tails;

    private final List<TrackedUnit> units;
    private final Makers makers;
    private final RowWriter writer = new RowWriter(this);
    final Sparing sparing = new Sparing();
    private final BitSet outdated = new BitSet();
    private final BitSet direct = new BitSet();
    private final Fetch fetch;
    private int directUnits;
    private float[] values = {};
    private double[] times = {};

    /** The flags, the class of lag above them, and the class of settling time above that. */
    private int[] traits = {};

    private boolean inUse;

    public UnitTable(List<TrackedUnit> units, Makers makers) {
        this.units = units;
        this.makers = makers;
        fetch = new Fetch(units);
        tails = new Tails(units, fetch);
    }

    /** Makes room for all the units. */
    public void enrolled(long soldWatts, List<Unit> changed) {
        changed.forEach(unit -> direct.set(unit.getSlot(), unit.getDirect()));
        directUnits = direct.cardinality();
        writer.sold(soldWatts);
        int room = times.length / TIMES;
        if (room < units.size()) {
            room = Math.max(units.size(), room + room / 4);
            values = Arrays.copyOf(values, room * VALUES);
            times = Arrays.copyOf(times, room * TIMES);
            traits = Arrays.copyOf(traits, room);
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

    public TrackedUnit unit(int slot) {
        return units.get(slot);
    }

    public float value(int slot, int column) {
        return values[slot * VALUES + column];
    }

    public double seconds(int slot, int column) {
        return times[slot * TIMES + column];
    }

    public boolean is(int slot, int flag) {
        return (traits[slot] & flag) != 0;
    }

    int flags(int slot) {
        return traits[slot] & ((1 << FLAG_BITS) - 1);
    }

    int lagClass(int slot) {
        return (traits[slot] & ((1 << TAU_SHIFT) - 1)) >> FLAG_BITS;
    }

    int tauClass(int slot) {
        return traits[slot] >> TAU_SHIFT;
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
                        + value(slot, VALUES - 1)
                        + seconds(slot, 0)
                        + seconds(slot, TIMES - 1)
                        + traits[slot]
                        + tails.touch(slot);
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
            writer.writeOrders(unit, nowSeconds);
            tails.write(unit);
        }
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
        sparing.note(unit);
        writer.write(unit, nowSeconds);
        tails.write(unit);
    }

    /** Fetches the next units that answer, and that a survey will have to go back to. */
    void fetchUnfinished(int firstSlot, double nowSeconds, double listenedSeconds) {
        fetch.clear();
        for (int slot = firstSlot; slot < Math.min(rows(), firstSlot + Fetch.MOST); slot++) {
            boolean unfinished = nowSeconds >= seconds(slot, ENOUGH_UNTIL)
                    || nowSeconds < seconds(slot, TRUSTED_FROM)
                    || is(slot, FELL_SHORT);
            if (unfinished && listenedSeconds <= seconds(slot, ANSWERS_UNTIL)) {
                fetch.add(slot);
            }
        }
        fetch.links();
        fetch.parts(false);
    }

    /** Passes on the units of these slots, quicker than one by one. */
    public void forEach(BitSet slots, Consumer<TrackedUnit> action) {
        fetch.forEach(slots, action);
    }

    /** Brings a row up to this time. Returns the unit's limits, and its schedule if its hold is renewed in time. */
    Trajectory follow(TrackedUnit unit, double nowSeconds) {
        return writer.writeOrders(unit, nowSeconds);
    }

    void put(int slot, int column, double value) {
        values[slot * VALUES + column] = (float) value;
    }

    void putSeconds(int slot, int column, double seconds) {
        times[slot * TIMES + column] = seconds;
    }

    void putTraits(int slot, int flags, int lagClass, int tauClass) {
        traits[slot] = flags | (lagClass << FLAG_BITS) | (tauClass << TAU_SHIFT);
    }

    void putOrderFlags(int slot, int flags) {
        traits[slot] = (traits[slot] & ~ORDER_FLAGS) | flags;
    }
}
