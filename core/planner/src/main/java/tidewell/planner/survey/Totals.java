package tidewell.planner.survey;

/**
 * The sums over the rows of a {@link UnitTable}, kept up as they change: a row is taken out before anything in it changes, and
 * put in again after. So a survey reads no row that has stayed as it was. See journal/decisions/running-survey.md.
 */
public final class Totals {
    // Over all units.
    static final int NAMEPLATE = 0;
    static final int BASELINE = 1;
    static final int UP_DOUBTED = 2;
    static final int DOWN_DOUBTED = 3;

    // Over those that are steered.
    static final int UP = 4;
    static final int DOWN = 5;
    public static final int ALLOCATED = 6;

    /** The usable power of the units that have been told to get ready. */
    static final int WAKING_UP = 7;

    static final int WAKING_DOWN = 8;

    /** The usable power, both ways, that may be asleep for all that is known. */
    static final int UNTRIED = 9;

    /** The setpoints that may take effect at any moment, as their units wake. */
    public static final int UNFORESEEN = 10;

    /** All load, of either sign, on units that are or may be asleep. */
    public static final int PENDING = 11;

    /** All load, of either sign, that is on units to show whether they follow. */
    public static final int EXAMS = 12;

    // Over the units whose power no reading shows: what they may give, whatever they are told.
    static final int UP_STRAY = 13;
    static final int DOWN_STRAY = 14;

    // See RestPower.
    static final int REST = 15;
    static final int REST_VARIANCE = 16;

    // How many idle units meter just 0, and how many anything else.
    static final int BLANK = 17;
    static final int TELLING = 18;

    /** What units that are out of reach last gave at rest. {@link #REST} leaves it out. */
    static final int ABSENT_REST = 19;

    /** The power that comes as units end their rest before a change of sign. */
    public static final int RESTING = 20;

    /** The readings of steered units that no order explains, and that have lasted. */
    static final int OWN = 21;

    // How many units wait, and how many of those wake at a time that nothing foretells.
    static final int WAITING_UNITS = 22;
    static final int UNFORESEEN_UNITS = 23;

    final Tier[] tiers = new Tier[Tier.Kind.values().length * Tier.CLASSES];
    final CountedSum counted = new CountedSum();
    final PowerPaths paths;

    private final UnitTable table;
    private final SetpointLeeway leeway;
    private final RunningTally sums = new RunningTally(UNFORESEEN_UNITS + 1);

    Totals(UnitTable table) {
        this.table = table;
        leeway = new SetpointLeeway(table);
        paths = new PowerPaths(table);
        for (Tier.Kind kind : Tier.Kind.values()) {
            for (int lagClass = 0; lagClass < Tier.CLASSES; lagClass++) {
                tiers[kind.rank * Tier.CLASSES + lagClass] = new Tier(kind, lagClass);
            }
        }
    }

    public double watts(int sum) {
        return sums.get(sum);
    }

    void takeOut(int slot) {
        count(slot, -1);
    }

    void putIn(int slot) {
        int former = table.tier(slot);
        int tier = table.is(slot, UnitTable.STEERED)
                ? Tier.kindOf(table.flags(slot)).rank * Tier.CLASSES + table.lagClass(slot)
                : UnitTable.NO_TIER;
        if (tier != former) {
            list(former, slot, false);
            list(tier, slot, true);
            table.putTier(slot, tier);
        }
        count(slot, 1);
    }

    private void list(int tier, int slot, boolean member) {
        if (tier != UnitTable.NO_TIER) {
            tiers[tier].slots.set(slot, member);
        }
    }

    private void count(int slot, int sign) {
        countReadings(slot, sign);
        countReach(slot, sign);
    }

    /** The sums that any report changes. With a sign of -1 it takes the row out of them. */
    void countReadings(int slot, int sign) {
        sums.add(BASELINE, sign, table.value(slot, UnitTable.BASELINE_WATTS));
        if (table.is(slot, UnitTable.IDLE)) {
            sums.add(table.value(slot, UnitTable.READ_WATTS) == 0 ? BLANK : TELLING, sign, 1);
        }
        sums.add(table.is(slot, UnitTable.STEERED) ? REST : ABSENT_REST, sign, table.value(slot, UnitTable.REST_WATTS));
        sums.add(REST_VARIANCE, sign, table.value(slot, UnitTable.REST_VARIANCE));
        if (!table.is(slot, UnitTable.STEERED)
                || (table.is(slot, UnitTable.SET_ASIDE) && Float.isNaN(table.value(slot, UnitTable.READ_WATTS)))) {
            sums.add(UP_STRAY, sign, table.value(slot, UnitTable.UP_STRAY_WATTS));
            sums.add(DOWN_STRAY, sign, table.value(slot, UnitTable.DOWN_STRAY_WATTS));
        } else {
            sums.add(OWN, sign, table.value(slot, UnitTable.OWN_WATTS));
        }
        if (table.is(slot, UnitTable.STEERED)) {
            counted.add(sign, table.value(slot, UnitTable.COUNTED_OFF_WATTS));
            tiers[table.tier(slot)].countReadings(table, slot, sign);
            paths.count(slot, sign);
            if (table.is(slot, UnitTable.WAITING | UnitTable.UNTRIED | UnitTable.EXAMINED)) {
                countUnready(slot, sign);
            }
        }
    }

    /** The others, which rest on no reading: what the unit may be asked for, and how it would follow. */
    void countReach(int slot, int sign) {
        sums.add(NAMEPLATE, sign, table.value(slot, UnitTable.NAMEPLATE_WATTS));
        sums.add(UP_DOUBTED, sign, table.value(slot, UnitTable.UP_DOUBTED_WATTS));
        sums.add(DOWN_DOUBTED, sign, table.value(slot, UnitTable.DOWN_DOUBTED_WATTS));
        if (table.is(slot, UnitTable.STEERED)) {
            sums.add(UP, sign, table.value(slot, UnitTable.UP_WATTS));
            sums.add(DOWN, sign, table.value(slot, UnitTable.DOWN_WATTS));
            sums.add(ALLOCATED, sign, table.value(slot, UnitTable.SETPOINT_WATTS));
            tiers[table.tier(slot)].countReach(table, leeway, slot, sign);
        }
    }

    private void countUnready(int slot, int sign) {
        double setpointWatts = table.value(slot, UnitTable.SETPOINT_WATTS);
        double upWatts = table.value(slot, UnitTable.UP_WATTS);
        double downWatts = table.value(slot, UnitTable.DOWN_WATTS);
        boolean waiting = leeway.isWaiting(slot);
        boolean untried = table.is(slot, UnitTable.UNTRIED);
        sums.add(WAKING_UP, sign, waiting && setpointWatts > 0 ? upWatts : 0);
        sums.add(WAKING_DOWN, sign, waiting && setpointWatts < 0 ? downWatts : 0);
        sums.add(UNTRIED, sign, untried ? upWatts + downWatts : 0);
        boolean unforeseen = waiting && table.is(slot, UnitTable.UNFORESEEN);
        sums.add(UNFORESEEN, sign, unforeseen ? setpointWatts : 0);
        sums.add(WAITING_UNITS, sign, waiting ? 1 : 0);
        sums.add(UNFORESEEN_UNITS, sign, unforeseen ? 1 : 0);
        boolean resting = waiting
                && !table.is(slot, UnitTable.UNFORESEEN)
                && SetpointLeeway.isLong(table.value(slot, UnitTable.REST_SECONDS));
        sums.add(RESTING, sign, resting ? setpointWatts + table.value(slot, UnitTable.BASELINE_WATTS) : 0);
        sums.add(PENDING, sign, waiting || untried ? Math.abs(setpointWatts) : 0);
        sums.add(EXAMS, sign, table.is(slot, UnitTable.EXAMINED) ? Math.abs(setpointWatts) : 0);
    }
}
