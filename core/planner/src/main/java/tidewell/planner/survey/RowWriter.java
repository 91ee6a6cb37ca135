package tidewell.planner.survey;

import tidewell.planner.estimate.LinkEstimate;
import tidewell.planner.estimate.Schedule;
import tidewell.planner.estimate.Stagger;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.Trajectory;
import tidewell.planner.estimate.UnitResponse;
import tidewell.planner.tuning.SteeringTuning;

/** Works out a unit's row of the {@link UnitTable} from all that is believed of the unit. */
final class RowWriter {
    /** A setpoint this share of nameplate beyond usable power is taken back at once: the limit may lift again. */
    private static final double OVERCOMMITTED = 0.03;

    /** A settled unit of a large log keeps the limits of its row while its usable power is within this share of them. */
    private static final double WANDERED_SHARE = 0.02;

    /** An idle unit is sent a zero this often, to learn whether and how fast commands get through. */
    private static final double IDLE_CHECK_SECONDS = 15;

    /** Counters run for only 10 s after a hold. What a unit gives unasked is in its records if a zero comes before that. */
    private static final double ASTRAY_CHECK_SECONDS = 8;

    /** A unit that can keep up its full power this long is loaded in full before the emptier ones are. */
    private static final double AMPLE_SECONDS = 1.5 * 3600;

    /** A large unit is a failure domain by itself. Up to this share of the sold power, losing it stays in the band. */
    private static final double LARGEST_SHARE = 0.015;

    /** A unit is seldom heard if a change of its power takes longer than this to show in its reports. */
    private static final double SELDOM_HEARD_SECONDS = 1.2;

    private static final int LINK_FLAGS =
            UnitTable.DEAF | UnitTable.CLOSED | UnitTable.SELDOM_HEARD | UnitTable.UNPROVABLE;
    private static final int HARDWARE_FLAGS = LINK_FLAGS
            | UnitTable.FELL_SHORT
            | UnitTable.SET_ASIDE
            | UnitTable.RETIRED
            | UnitTable.RATIONED
            | UnitTable.STEPPED;
    private static final int UNDER_WAY_FLAGS =
            UnitTable.MOVING | UnitTable.LAPSING | UnitTable.WAITING | UnitTable.UNREADY_UP | UnitTable.UNREADY_DOWN;
    private static final int ORDER_FLAGS = UNDER_WAY_FLAGS
            | UnitTable.UNTRIED
            | UnitTable.UNEXAMINED
            | UnitTable.EXAMINED
            | UnitTable.UNFORESEEN
            | UnitTable.PAUSING
            | UnitTable.SOLE_ORDER
            | UnitTable.LOADED
            | UnitTable.IDLE;

    private final UnitTable table;
    private final Trajectory trajectory = new Trajectory();
    private double largestWatts;

    RowWriter(UnitTable table) {
        this.table = table;
    }

    void sold(long watts) {
        largestWatts = LARGEST_SHARE * (double) watts;
    }

    double largestWatts() {
        return largestWatts;
    }

    /**
     * Writes all but the readings, which come first.
     *
     * @param settled the row {@link #isOtherwiseAsWritten}
     */
    void writeRest(TrackedUnit unit, boolean settled, double nowSeconds) {
        writeLimits(unit);
        if (settled) {
            writeSettledHold(unit, nowSeconds);
        } else {
            writeHardware(unit);
            writeResponse(unit);
            writeOrders(unit, nowSeconds);
        }
    }

    /** A report may have confirmed a renewal. */
    void writeSettledHold(TrackedUnit unit, double nowSeconds) {
        double setpointWatts = table.value(unit.slot, UnitTable.SETPOINT_WATTS);
        // An earlier order may still be on its way to an inverter that gets them late.
        boolean sole = unit.kept == null && unit.commands.newestWatts(nowSeconds) == setpointWatts;
        table.putFlags(unit.slot, UnitTable.SOLE_ORDER, sole ? UnitTable.SOLE_ORDER : 0);
        writeHold(unit, setpointWatts, unit.commands.newestEndSeconds(), Double.POSITIVE_INFINITY);
    }

    /** Whether its usable power has only wandered with its baseline. Among many units that cancels. */
    boolean hasLimitsAsWritten(TrackedUnit unit) {
        double upWatts = table.value(unit.slot, UnitTable.UP_WATTS);
        double downWatts = table.value(unit.slot, UnitTable.DOWN_WATTS);
        return Math.abs(unit.usableWatts(1) - upWatts) <= WANDERED_SHARE * upWatts
                && Math.abs(unit.usableWatts(-1) - downWatts) <= WANDERED_SHARE * downWatts;
    }

    /** Most reports are of a settled unit, and change only its readings and limits. */
    boolean isOtherwiseAsWritten(TrackedUnit unit) {
        return unit.isUnchanged()
                && !table.isOutdated(unit.slot)
                && (table.flags(unit.slot) & (LINK_FLAGS | UNDER_WAY_FLAGS))
                        == (SetpointLeeway.flags(table, unit.slot) | linkFlags(unit))
                && table.seconds(unit.slot, UnitTable.TRUSTED_FROM) == unit.link.trustedFromSeconds()
                && table.seconds(unit.slot, UnitTable.CHANGE_FROM) == unit.commands.changeFromSeconds();
    }

    /** Those that any report may change. */
    static boolean isSeldomHeard(TrackedUnit unit) {
        return unit.staleSeconds() > SELDOM_HEARD_SECONDS;
    }

    private static int linkFlags(TrackedUnit unit) {
        return (unit.link.isDeaf() ? UnitTable.DEAF : 0)
                | (unit.link.isClosed() ? UnitTable.CLOSED : 0)
                | (isSeldomHeard(unit) ? UnitTable.SELDOM_HEARD : 0)
                | (unit.statedDoubt != null && unit.statedDoubt.isLargeUnderLoad() ? UnitTable.UNPROVABLE : 0);
    }

    /** Writes the part of a row that commands change, and the passing of time. */
    void writeOrders(TrackedUnit unit, double nowSeconds) {
        LinkEstimate link = unit.link;
        Schedule schedule = trajectory.schedule;

        double endSeconds = unit.commands.write(schedule, Double.POSITIVE_INFINITY, nowSeconds + wayThereSeconds(link));
        unit.limit(trajectory);
        double setpointWatts = schedule.lastWatts();
        double goalWatts = trajectory.goalWatts(schedule.steps() - 1, unit.response.gain());
        table.put(unit.slot, UnitTable.GOAL_WATTS, goalWatts);
        table.put(unit.slot, UnitTable.SETPOINT_WATTS, setpointWatts);
        table.put(unit.slot, UnitTable.WAKE_SECONDS, unit.wakeSeconds(nowSeconds + link.latencySeconds()));
        table.putSeconds(unit.slot, UnitTable.CHANGE_FROM, unit.commands.changeFromSeconds());
        boolean moving = isMoving(unit, goalWatts);
        boolean lapsing = setpointWatts == 0 && unit.commands.expectedWatts(nowSeconds) != 0;
        int flags = (unit.isWorthTrying(link.reportSeconds()) ? UnitTable.UNTRIED : 0)
                | (unit.wakesUnforeseen() ? UnitTable.UNFORESEEN : 0)
                | (unit.hasOpenPause() ? UnitTable.PAUSING : 0)
                | (lapsing ? UnitTable.LAPSING : 0)
                | (moving ? UnitTable.MOVING : 0)
                | (setpointWatts != 0 ? UnitTable.LOADED : 0)
                | (goalWatts == 0 ? UnitTable.IDLE : 0)
                | examFlag(unit, setpointWatts)
                | SetpointLeeway.flags(table, unit.slot);
        table.putFlags(unit.slot, ORDER_FLAGS, flags);
        double pathSeconds = moving ? drawPath(unit, nowSeconds) : Double.POSITIVE_INFINITY;
        writeHold(unit, setpointWatts, endSeconds, pathSeconds);
    }

    /** Most commands only make the setpoint in force last longer. Says whether the newest is such, and so is written. */
    boolean writeRenewal(TrackedUnit unit, double nowSeconds) {
        int order = unit.commands.lastAppliedBefore(Double.POSITIVE_INFINITY);
        double setpointWatts = unit.commands.watts(order);
        if (setpointWatts != table.value(unit.slot, UnitTable.SETPOINT_WATTS)
                || nowSeconds >= table.seconds(unit.slot, UnitTable.ENOUGH_UNTIL)
                || table.is(unit.slot, UnitTable.LAPSING | UnitTable.WAITING)) {
            return false;
        }
        double pathSeconds = table.is(unit.slot, UnitTable.MOVING)
                ? table.totals.paths.lastsUntilSeconds(unit.slot)
                : Double.POSITIVE_INFINITY;
        table.putFlags(unit.slot, unit.isUnchanged() ? 0 : UnitTable.SOLE_ORDER, 0);
        writeHold(unit, setpointWatts, unit.commands.endSeconds(order), pathSeconds);
        return true;
    }

    private void writeHold(TrackedUnit unit, double setpointWatts, double endSeconds, double pathUntilSeconds) {
        double lapsesSeconds = setpointWatts == 0 ? Double.POSITIVE_INFINITY : endSeconds - wayThereSeconds(unit.link);
        table.putSeconds(unit.slot, UnitTable.ENOUGH_UNTIL, Math.min(lapsesSeconds, pathUntilSeconds));
        table.putSeconds(unit.slot, UnitTable.COMMANDS_PAID_UNTIL, unit.link.paidUntilSeconds());
        table.putFlags(unit.slot, UnitTable.SPENT, 0);
        table.renewals.by(unit.slot, renewBySeconds(unit, setpointWatts, endSeconds));
    }

    private static double wayThereSeconds(LinkEstimate link) {
        return CommitTime.USUAL_SECONDS + link.latencySeconds();
    }

    private boolean isMoving(TrackedUnit unit, double goalWatts) {
        UnitResponse response = unit.response;
        Schedule schedule = trajectory.schedule;
        return schedule.stepAt(unit.link.reportSeconds() - response.deadSeconds()) < schedule.steps() - 1
                || Math.abs(goalWatts - unit.watts()) > response.rampWattsPerSecond() * response.tauSeconds()
                || Forecast.isSwinging(unit, trajectory);
    }

    /** Returns until when it lasts, or the unit's wait is no longer a long one. One that is not steered needs none yet. */
    private double drawPath(TrackedUnit unit, double nowSeconds) {
        if (!table.is(unit.slot, UnitTable.STEERED)) {
            table.totals.paths.drop(unit.slot);
            return Double.NEGATIVE_INFINITY;
        }
        table.totals.paths.draw(unit, trajectory, nowSeconds);
        double untilSeconds = table.totals.paths.lastsUntilSeconds(unit.slot);
        double waitSeconds = table.value(unit.slot, UnitTable.WAKE_SECONDS) - SteeringTuning.LONGEST_WAIT_SECONDS;
        return waitSeconds > 0 ? Math.min(untilSeconds, nowSeconds + waitSeconds) : untilSeconds;
    }

    void writeReadings(TrackedUnit unit) {
        table.put(unit.slot, UnitTable.BASELINE_WATTS, unit.charge.baselineWatts());
        table.put(unit.slot, UnitTable.METERED_WATTS, unit.watts());
        table.put(unit.slot, UnitTable.ANCHOR_WATTS, unit.delivery.watts());
        double readWatts = readWatts(unit);
        table.put(unit.slot, UnitTable.READ_WATTS, readWatts);
        // A value may be a mean, and stands until the next. A meter that cannot be believed shows no house either.
        double lateSeconds = Double.isNaN(readWatts)
                ? Double.POSITIVE_INFINITY
                : unit.meterLagSeconds() + 2 * unit.meterSpanSeconds();
        table.put(unit.slot, UnitTable.BASELINE_AGE_SECONDS, unit.charge.baselineAgeSeconds() + lateSeconds);
        table.put(unit.slot, UnitTable.COUNTED_OFF_WATTS, unit.countedOffWatts());
        table.put(unit.slot, UnitTable.REST_WATTS, unit.unasked.restWatts());
        table.put(unit.slot, UnitTable.REST_VARIANCE, unit.unasked.restVariance());
        table.put(unit.slot, UnitTable.UP_STRAY_WATTS, unit.unasked.doubtfulWatts(1));
        table.put(unit.slot, UnitTable.DOWN_STRAY_WATTS, unit.unasked.doubtfulWatts(-1));
        table.put(unit.slot, UnitTable.OWN_WATTS, unit.unasked.ownWatts());
        table.put(unit.slot, UnitTable.PERIOD_SECONDS, unit.link.periodSeconds());
        table.putSeconds(unit.slot, UnitTable.REPORTED, unit.link.reportSeconds());
        table.putSeconds(unit.slot, UnitTable.HEARD, unit.link.heardSeconds());
        table.putSeconds(unit.slot, UnitTable.ANSWERS_UNTIL, unit.link.answersUntilSeconds());
    }

    private void writeHardware(TrackedUnit unit) {
        int flags = linkFlags(unit)
                | (unit.hasFallenShort() ? UnitTable.FELL_SHORT : 0)
                | (unit.isSetAside() ? UnitTable.SET_ASIDE : 0)
                | (unit.stepWatts() > 0 ? UnitTable.STEPPED : 0)
                | (unit.isRetired() ? UnitTable.RETIRED : 0)
                | (unit.commands.gapSeconds() > Holds.ROUND_SECONDS ? UnitTable.RATIONED : 0);
        table.putFlags(unit.slot, HARDWARE_FLAGS, flags);
        table.putClasses(unit.slot, Tier.classOf(unit), unit.response.tauClass());
        table.put(unit.slot, UnitTable.MAKER, unit.maker.number);
        table.put(unit.slot, UnitTable.MIN_WATTS, unit.minWatts());

        table.put(unit.slot, UnitTable.REST_SECONDS, unit.restSeconds());
        table.putSeconds(unit.slot, UnitTable.TRUSTED_FROM, unit.link.trustedFromSeconds());
    }

    /** Delivery counts from a baseline, which may be at the other limit. */
    private static double readWatts(TrackedUnit unit) {
        boolean possible = Math.abs(unit.meterWatts()) <= 2 * unit.nameplateWatts;
        return possible && unit.hasSoundMeter() ? unit.meterWatts() : Double.NaN;
    }

    private void writeLimits(TrackedUnit unit) {
        double upWatts = unit.usableWatts(1);
        double downWatts = unit.usableWatts(-1);
        table.put(unit.slot, UnitTable.UP_WATTS, upWatts);
        table.put(unit.slot, UnitTable.DOWN_WATTS, downWatts);
        table.put(unit.slot, UnitTable.UP_DOUBTED_WATTS, unit.doubtedWatts(1, upWatts));
        table.put(unit.slot, UnitTable.DOWN_DOUBTED_WATTS, unit.doubtedWatts(-1, downWatts));
        table.put(unit.slot, UnitTable.UP_PREFERRED_WATTS, preferredWatts(upWatts, unit.charge.joules(1)));
        table.put(unit.slot, UnitTable.DOWN_PREFERRED_WATTS, preferredWatts(downWatts, unit.charge.joules(-1)));
    }

    private void writeResponse(TrackedUnit unit) {
        UnitResponse response = unit.response;
        table.put(unit.slot, UnitTable.NAMEPLATE_WATTS, unit.nameplateWatts);
        table.put(unit.slot, UnitTable.OVERSHOOT, unit.kind.recentOvershootShare());
        table.put(unit.slot, UnitTable.GAIN, response.gain());
        table.put(unit.slot, UnitTable.DELAY_SECONDS, unit.link.latencySeconds() + response.deadSeconds());
        table.put(unit.slot, UnitTable.TAU_SECONDS, response.tauSeconds());
        table.put(unit.slot, UnitTable.RAMP_WATTS_PER_SECOND, response.rampWattsPerSecond());
    }

    /** The part of its usable power that a unit's energy makes it fair to use, so that all run empty together. */
    private double preferredWatts(double usableWatts, double joules) {
        return Math.min(Math.min(usableWatts, largestWatts), joules * (1 / AMPLE_SECONDS));
    }

    private static int examFlag(TrackedUnit unit, double setpointWatts) {
        double examWatts = unit.examWatts();
        if (examWatts == 0) {
            return 0;
        }
        return unit.isExaminedBy(setpointWatts)
                ? UnitTable.EXAMINED
                : Math.abs(setpointWatts) < Math.abs(examWatts) ? UnitTable.UNEXAMINED : 0;
    }

    private double renewBySeconds(TrackedUnit unit, double setpointWatts, double holdEndSeconds) {
        if (setpointWatts == 0 && unit.isActive() && unit.unasked.awaitsCounter()) {
            return unit.link.sentSeconds() + unit.link.fenceSeconds();
        }
        if (setpointWatts == 0) {
            double checkSeconds =
                    unit.unasked.isShown() ? ASTRAY_CHECK_SECONDS : IDLE_CHECK_SECONDS * (1 + Stagger.phase(unit.slot));
            return unit.isActive() ? unit.link.sentSeconds() + checkSeconds : Double.POSITIVE_INFINITY;
        }
        double usableWatts = table.value(unit.slot, setpointWatts > 0 ? UnitTable.UP_WATTS : UnitTable.DOWN_WATTS);
        double excessWatts = Math.abs(setpointWatts) * table.value(unit.slot, UnitTable.GAIN) - usableWatts;
        double bearableShare =
                unit.commands.gapSeconds() > Holds.ROUND_SECONDS ? SteeringTuning.RATIONED_EXCESS_SHARE : OVERCOMMITTED;
        double bearableWatts = !unit.isActive() ? 0 : unit.isOverrated() ? 1 : bearableShare * unit.nameplateWatts;
        return excessWatts > bearableWatts && !table.is(unit.slot, UnitTable.EXAMINED)
                ? Double.NEGATIVE_INFINITY
                : Holds.renewBySeconds(unit.link, holdEndSeconds);
    }
}
