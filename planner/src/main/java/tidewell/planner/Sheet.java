package tidewell.planner;

import java.util.Arrays;

/**
 * A short row for each unit, with what a survey needs of it. A row is written when the unit reports or is commanded,
 * while its state is in the processor's cache anyway, so that a survey reads two flat arrays from end to end.
 */
final class Sheet {
    static final int WATTS = 0;
    static final int LEAST_WATTS = 1;
    static final int MOST_WATTS = 2;
    static final int SETPOINT_WATTS = 3;

    /** Where power is heading at the report, and where it will settle. */
    static final int FIRST_GOAL_WATTS = 4;

    static final int GOAL_WATTS = 5;
    static final int UP_WATTS = 6;
    static final int DOWN_WATTS = 7;
    static final int UP_PREFERRED_WATTS = 8;
    static final int DOWN_PREFERRED_WATTS = 9;
    static final int NAMEPLATE_WATTS = 10;
    static final int GAIN = 11;
    static final int DELAY_SECONDS = 12;
    static final int TAU_SECONDS = 13;
    static final int RAMP_WATTS_PER_SECOND = 14;
    private static final int CLASSES = 15;
    private static final int VALUES = 16;

    /** Until this time the row says all that there is to say. After it, the survey goes back to the unit. */
    static final int ENOUGH_UNTIL = 0;

    static final int REPORTED = 1;
    static final int TURNS_TO_GOAL = 2;
    static final int RENEW_BY = 3;
    static final int COMMANDS_PAID_UNTIL = 4;
    static final int TRUSTED_FROM = 5;
    private static final int TIMES = 6;

    /** A setpoint this share of nameplate beyond usable power is taken back at once: the limit may lift again. */
    private static final double OVERCOMMITTED = 0.03;

    /** An idle unit is sent a zero this often, to learn whether and how fast commands get through. */
    private static final double IDLE_CHECK_SECONDS = 15;

    private float[] values = {};
    private double[] times = {};

    void grow(int units) {
        values = Arrays.copyOf(values, units * VALUES);
        times = Arrays.copyOf(times, units * TIMES);
    }

    float value(int slot, int column) {
        return values[slot * VALUES + column];
    }

    double seconds(int slot, int column) {
        return times[slot * TIMES + column];
    }

    double touch(int slot) {
        return value(slot, 0) + value(slot, VALUES - 1) + seconds(slot, 0) + seconds(slot, TIMES - 1);
    }

    int lagClass(int slot) {
        return (int) value(slot, CLASSES) % Tier.CLASSES;
    }

    int tauClass(int slot) {
        return (int) value(slot, CLASSES) / Tier.CLASSES;
    }

    void outdate(int slot) {
        times[slot * TIMES + ENOUGH_UNTIL] = Double.NEGATIVE_INFINITY;
    }

    /** Writes a unit's row. The stretch is left with its limits, and its schedule if its hold is renewed in time. */
    void write(TrackedUnit unit, Stretch stretch, double nowSeconds) {
        Link link = unit.link;
        Response response = unit.response;
        double wayThereSeconds = Survey.COMMIT_SECONDS + link.latencySeconds();
        double endSeconds = unit.orders.write(stretch.schedule, Double.POSITIVE_INFINITY, nowSeconds + wayThereSeconds);
        unit.limit(stretch);
        int first = stretch.schedule.stepAt(link.reportSeconds() - response.deadSeconds());
        int last = stretch.schedule.steps() - 1;
        double setpointWatts = stretch.schedule.watts(last);
        double firstGoalWatts = stretch.goalWatts(first, response.gain());
        double goalWatts = stretch.goalWatts(last, response.gain());
        writeValues(unit, setpointWatts, firstGoalWatts, goalWatts);
        writeBounds(unit, stretch.schedule, first);

        double wayWatts = Math.abs(firstGoalWatts - unit.watts()) + Math.abs(goalWatts - firstGoalWatts);
        boolean simple = last - first <= 1 && wayWatts <= response.rampWattsPerSecond() * response.tauSeconds();
        double lapsesSeconds = setpointWatts == 0 ? Double.POSITIVE_INFINITY : endSeconds - wayThereSeconds;
        int at = unit.slot * TIMES;
        times[at + ENOUGH_UNTIL] =
                simple ? Math.min(link.soundUntilSeconds(), lapsesSeconds) : Double.NEGATIVE_INFINITY;
        times[at + REPORTED] = link.reportSeconds();
        times[at + TURNS_TO_GOAL] = stretch.schedule.untilSeconds(first) + response.deadSeconds();
        times[at + RENEW_BY] = renewBySeconds(unit, setpointWatts, endSeconds);
        times[at + COMMANDS_PAID_UNTIL] = link.paidUntilSeconds();
        times[at + TRUSTED_FROM] = link.trustedFromSeconds();
    }

    private void writeValues(TrackedUnit unit, double setpointWatts, double firstGoalWatts, double goalWatts) {
        Response response = unit.response;
        int at = unit.slot * VALUES;
        values[at + WATTS] = (float) unit.watts();

        values[at + SETPOINT_WATTS] = (float) setpointWatts;
        values[at + FIRST_GOAL_WATTS] = (float) firstGoalWatts;
        values[at + GOAL_WATTS] = (float) goalWatts;
        values[at + UP_WATTS] = (float) unit.usableWatts(1);
        values[at + DOWN_WATTS] = (float) unit.usableWatts(-1);
        values[at + UP_PREFERRED_WATTS] = (float) unit.preferredWatts(1);
        values[at + DOWN_PREFERRED_WATTS] = (float) unit.preferredWatts(-1);
        values[at + NAMEPLATE_WATTS] = unit.nameplateWatts;
        values[at + GAIN] = (float) response.gain();
        values[at + DELAY_SECONDS] = (float) (unit.link.latencySeconds() + response.deadSeconds());
        values[at + TAU_SECONDS] = (float) response.tauSeconds();
        values[at + RAMP_WATTS_PER_SECOND] = (float) response.rampWattsPerSecond();
        values[at + CLASSES] = response.tauClass() * Tier.CLASSES + Tier.classOf(unit);
    }

    /** Until its next report a unit may trip, or be anywhere on the way to any of its setpoints. */
    private void writeBounds(TrackedUnit unit, Schedule schedule, int first) {
        double leastWatts = Math.min(0, unit.leastWatts());
        double mostWatts = Math.max(0, unit.mostWatts());
        for (int step = first; step < schedule.steps(); step++) {
            leastWatts = Math.min(leastWatts, schedule.watts(step));
            mostWatts = Math.max(mostWatts, schedule.watts(step));
        }
        values[unit.slot * VALUES + LEAST_WATTS] = (float) leastWatts;
        values[unit.slot * VALUES + MOST_WATTS] = (float) mostWatts;
    }

    private static double renewBySeconds(TrackedUnit unit, double setpointWatts, double holdEndSeconds) {
        if (setpointWatts == 0) {
            return unit.isActive()
                    ? unit.link.sentSeconds() + IDLE_CHECK_SECONDS * (1 + Holds.phase(unit.slot))
                    : Double.POSITIVE_INFINITY;
        }
        double usableWatts = unit.usableWatts(setpointWatts > 0 ? 1 : -1);
        double excessWatts = Math.abs(setpointWatts) * unit.response.gain() - usableWatts;
        return excessWatts > OVERCOMMITTED * unit.nameplateWatts
                ? Double.NEGATIVE_INFINITY
                : Holds.renewBySeconds(unit.link, holdEndSeconds);
    }
}
