package tidewell.planner.survey;

import tidewell.planner.model.HouseTally;
import tidewell.planner.model.UnheardBaseline;

/** Who answers, and what they give: the figures that one pass over the {@link UnitTable} tells. */
public final class Headcount {
    /** Usable power that differs by less than this share is alike. Baselines wander by as much. */
    private static final double ALIKE_SHARE = 0.005;

    /** Longer than from one status to the next. */
    private static final double JUST_NOW_SECONDS = 2;

    // By the number of the maker.
    public final int[] answering;
    public final int[] silent;
    public final int[] setAside;

    private int outOfReach;
    private int unread;
    private double unreadUpWatts;
    private double unreadDownWatts;
    private double readWatts;
    private double movedOnWatts;
    private double mayHaveRisenWatts;
    private double mayHaveFallenWatts;
    private double deliveredWatts;
    private double lostFromSightWatts;
    private double baselineWatts;
    private final HouseTally houses = new HouseTally();
    private double upWatts;
    private double downWatts;

    public Headcount(UnitTable table, int makers, double listenedSeconds) {
        answering = new int[makers];
        silent = new int[makers];
        setAside = new int[makers];
        for (int slot = 0; slot < table.rows(); slot++) {
            if (!table.is(slot, UnitTable.RETIRED)) {
                add(table, slot, listenedSeconds);
            }
        }
    }

    private void add(UnitTable table, int slot, double listenedSeconds) {
        int maker = (int) table.value(slot, UnitTable.MAKER);
        boolean answers = table.isAnswering(slot, listenedSeconds);
        addHouse(table, slot, answers, listenedSeconds);
        if (!answers) {
            silent[maker]++;
            leaveOut(table, slot, 0);
            if (table.seconds(slot, UnitTable.ANSWERS_UNTIL) > listenedSeconds - JUST_NOW_SECONDS) {
                lostFromSightWatts += table.value(slot, UnitTable.METERED_WATTS);
            }
            outOfReach++;
            return;
        }
        answering[maker]++;
        setAside[maker] += table.is(slot, UnitTable.SET_ASIDE | UnitTable.DEAF) ? 1 : 0;
        double reading = table.value(slot, UnitTable.READ_WATTS);
        if (Double.isNaN(reading)) {
            unread++;
            leaveOut(table, slot, table.value(slot, UnitTable.METERED_WATTS));
        } else {
            readWatts += reading;
            movedOnWatts += table.value(slot, UnitTable.METERED_WATTS) - reading;
            if (table.is(slot, UnitTable.SELDOM_HEARD)) {
                allowForAge(table, slot, reading);
            }
        }
        deliveredWatts += table.value(slot, UnitTable.METERED_WATTS);
        baselineWatts += table.value(slot, UnitTable.BASELINE_WATTS);
        if (table.is(slot, UnitTable.DEAF)) {
            outOfReach++;
        } else {
            upWatts += table.value(slot, UnitTable.UP_WATTS);
            downWatts += table.value(slot, UnitTable.DOWN_WATTS);
        }
    }

    private void addHouse(UnitTable table, int slot, boolean answers, double listenedSeconds) {
        double watts = table.value(slot, UnitTable.BASELINE_WATTS);
        double ageSeconds = table.value(slot, UnitTable.BASELINE_AGE_SECONDS);
        double nameplateWatts = table.value(slot, UnitTable.NAMEPLATE_WATTS);
        double sinceSeconds = listenedSeconds - table.seconds(slot, UnitTable.REPORTED);
        houses.member(slot);
        if (answers) {
            houses.answering(watts, ageSeconds + sinceSeconds, nameplateWatts);
        } else {
            houses.silent(Double.isNaN(ageSeconds) ? Double.NaN : watts, sinceSeconds, nameplateWatts);
        }
    }

    /** A unit between two logs is retired in both, and reports to the first until the second has it. */
    public void addLeavingHouse(UnitTable table, int slot, double listenedSeconds) {
        double ageSeconds = table.value(slot, UnitTable.BASELINE_AGE_SECONDS)
                + listenedSeconds
                - table.seconds(slot, UnitTable.REPORTED);
        if (!Double.isNaN(ageSeconds)) {
            houses.leaving(
                    table.value(slot, UnitTable.BASELINE_WATTS),
                    ageSeconds,
                    table.value(slot, UnitTable.NAMEPLATE_WATTS));
        }
    }

    public UnheardBaseline unheardBaseline() {
        return houses.sum();
    }

    private void allowForAge(UnitTable table, int slot, double reading) {
        double believedWatts = table.value(slot, UnitTable.METERED_WATTS);
        double goalWatts = table.value(slot, UnitTable.GOAL_WATTS);
        if (believedWatts != 0 || goalWatts != 0 || table.value(slot, UnitTable.ANCHOR_WATTS) != 0) {
            mayHaveRisenWatts += Math.max(0, Math.max(believedWatts, goalWatts) - reading);
            mayHaveFallenWatts += Math.max(0, reading - Math.min(believedWatts, goalWatts));
        }
    }

    private void leaveOut(UnitTable table, int slot, double believedWatts) {
        unreadUpWatts += Math.max(believedWatts, table.value(slot, UnitTable.UP_STRAY_WATTS));
        unreadDownWatts += Math.max(-believedWatts, table.value(slot, UnitTable.DOWN_STRAY_WATTS));
    }

    public boolean isLike(Headcount other) {
        return Math.abs(upWatts - other.upWatts) <= ALIKE_SHARE * upWatts
                && Math.abs(downWatts - other.downWatts) <= ALIKE_SHARE * downWatts;
    }

    /** How many units are silent or deaf. */
    public int outOfReach() {
        return outOfReach;
    }

    /** How many answer with a reading that cannot be true. */
    public int unread() {
        return unread;
    }

    /** See {@link tidewell.planner.model.Figures#unreadWatts}. */
    public double unreadWatts() {
        return Math.max(unreadUpWatts, unreadDownWatts);
    }

    /** The sum of the other readings. */
    public double readWatts() {
        return readWatts;
    }

    /** By how much their units are believed to give more than that, at the times of their reports. */
    public double movedOnWatts() {
        return movedOnWatts;
    }

    /** How far the units whose readings are old may have moved since, if they follow their setpoints. */
    public double mayHaveRisenWatts() {
        return mayHaveRisenWatts;
    }

    public double mayHaveFallenWatts() {
        return mayHaveFallenWatts;
    }

    /** A belief: readings, carried on to their reports as if the units followed their setpoints. */
    public double deliveredWatts() {
        return deliveredWatts;
    }

    /** What the units that have just fallen silent gave last. It has left the sums, and may still flow. */
    public double lostFromSightWatts() {
        return lostFromSightWatts;
    }

    public double baselineWatts() {
        return baselineWatts;
    }
}
