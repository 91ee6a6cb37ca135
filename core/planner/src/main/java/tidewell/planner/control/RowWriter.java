package tidewell.planner.control;

import tidewell.planner.estimate.Meter;
import tidewell.planner.estimate.Response;
import tidewell.planner.estimate.Schedule;
import tidewell.planner.estimate.Stagger;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.Trajectory;
import tidewell.planner.estimate.UnitLink;

/** Works out a unit's row of the {@link UnitTable} from all that is believed of the unit. */
final class RowWriter {
    /** A setpoint this share of nameplate beyond usable power is taken back at once: the limit may lift again. */
    private static final double OVERCOMMITTED = 0.03;

    /** An idle unit is sent a zero this often, to learn whether and how fast commands get through. */
    private static final double IDLE_CHECK_SECONDS = 15;

    /** A unit that can keep up its full power this long is loaded in full before the emptier ones are. */
    private static final double AMPLE_SECONDS = 1.5 * 3600;

    /** A large unit is a failure domain by itself. Up to this share of the sold power, losing it stays in the band. */
    private static final double LARGEST_SHARE = 0.015;

    private final UnitTable table;
    private final Trajectory trajectory = new Trajectory();
    private double largestWatts;

    RowWriter(UnitTable table) {
        this.table = table;
    }

    void sold(long watts) {
        largestWatts = LARGEST_SHARE * (double) watts;
    }

    void write(TrackedUnit unit, double nowSeconds) {
        writeHardware(unit);
        writeAbilities(unit);
        writeOrders(unit, nowSeconds);
    }

    /** Writes the part of a row that commands change, and the passing of time. */
    Trajectory writeOrders(TrackedUnit unit, double nowSeconds) {
        UnitLink link = unit.link;
        Schedule schedule = trajectory.schedule;
        double wayThereSeconds = CommitTime.USUAL_SECONDS + link.latencySeconds();
        double endSeconds = unit.commands.write(schedule, Double.POSITIVE_INFINITY, nowSeconds + wayThereSeconds);
        unit.limit(trajectory);
        int reported = schedule.stepAt(link.reportSeconds() - unit.response.deadSeconds());
        boolean enough = writePath(unit, reported, nowSeconds) && !Forecast.isSwinging(unit, trajectory);
        table.put(unit.slot, UnitTable.WAKE_SECONDS, unit.wakeSeconds(nowSeconds + link.latencySeconds()));
        table.putSeconds(unit.slot, UnitTable.CHANGE_FROM, unit.commands.changeFromSeconds());
        writeLink(unit, schedule.lastWatts(), nowSeconds);
        double lapsesSeconds = schedule.lastWatts() == 0 ? Double.POSITIVE_INFINITY : endSeconds - wayThereSeconds;
        table.putSeconds(unit.slot, UnitTable.ENOUGH_UNTIL, enough ? lapsesSeconds : Double.NEGATIVE_INFINITY);
        table.putSeconds(unit.slot, UnitTable.RENEW_BY, renewBySeconds(unit, schedule.lastWatts(), endSeconds));
        return trajectory;
    }

    /** A row has room for one change of setpoint. Says whether no more than that are still to take effect. */
    private boolean writePath(TrackedUnit unit, int reportedStep, double nowSeconds) {
        Response response = unit.response;
        Schedule schedule = trajectory.schedule;
        int last = schedule.steps() - 1;
        int first = reportedStep;
        double startSeconds = unit.link.reportSeconds();
        double startWatts = unit.watts();
        if (last - first > 1 && nowSeconds > startSeconds) {
            // A silent unit is reckoned on from where the last reckoning got to.
            if (table.seconds(unit.slot, UnitTable.REPORTED) == startSeconds
                    && table.seconds(unit.slot, UnitTable.START) > startSeconds) {
                startSeconds = table.seconds(unit.slot, UnitTable.START);
                startWatts = table.value(unit.slot, UnitTable.START_WATTS);
            }
            trajectory.span(startWatts, startSeconds, nowSeconds);
            startWatts = response.follow(trajectory);
            startSeconds = nowSeconds;
            first = schedule.stepAt(startSeconds - response.deadSeconds());
        }

        table.put(unit.slot, UnitTable.START_WATTS, startWatts);
        table.put(unit.slot, UnitTable.FIRST_GOAL_WATTS, trajectory.goalWatts(first, response.gain()));
        table.put(unit.slot, UnitTable.GOAL_WATTS, trajectory.goalWatts(last, response.gain()));
        table.put(unit.slot, UnitTable.SETPOINT_WATTS, schedule.lastWatts());
        table.putSeconds(unit.slot, UnitTable.START, startSeconds);
        table.putSeconds(unit.slot, UnitTable.TURNS_TO_GOAL, schedule.untilSeconds(first) + response.deadSeconds());
        return last - first <= 1;
    }

    private void writeHardware(TrackedUnit unit) {
        int flags = (unit.link.isDeaf() ? UnitTable.DEAF : 0)
                | (unit.link.isClosed() ? UnitTable.CLOSED : 0)
                | (unit.hasFallenShort() ? UnitTable.FELL_SHORT : 0)
                | (unit.isSetAside() ? UnitTable.SET_ASIDE : 0)
                | (unit.isRetired() ? UnitTable.RETIRED : 0);
        table.putTraits(unit.slot, flags, Tier.classOf(unit), unit.response.tauClass());
        table.put(unit.slot, UnitTable.MAKER, unit.maker.number);
        table.put(unit.slot, UnitTable.METERED_WATTS, unit.watts());
        table.put(unit.slot, UnitTable.READ_WATTS, readWatts(unit));
        table.put(unit.slot, UnitTable.COUNTED_OFF_WATTS, unit.countedOffWatts());
        table.put(unit.slot, UnitTable.BASELINE_WATTS, unit.charge.baselineWatts());
        table.put(unit.slot, UnitTable.MIN_WATTS, unit.minWatts());
        table.put(unit.slot, UnitTable.GAP_SECONDS, unit.commands.gapSeconds());
        table.put(unit.slot, UnitTable.STALE_SECONDS, unit.staleSeconds());
        table.put(unit.slot, UnitTable.REST_SECONDS, unit.restSeconds());

        table.put(unit.slot, UnitTable.PERIOD_SECONDS, unit.link.periodSeconds());
        table.putSeconds(unit.slot, UnitTable.HEARD, unit.link.heardSeconds());
        table.putSeconds(unit.slot, UnitTable.ANSWERS_UNTIL, unit.link.answersUntilSeconds());
        table.putSeconds(unit.slot, UnitTable.TRUSTED_FROM, unit.link.trustedFromSeconds());
    }

    /** Delivery counts from a baseline, which may be at the other limit. */
    private static double readWatts(TrackedUnit unit) {
        boolean possible = Math.abs(unit.meterWatts()) <= 2 * unit.nameplateWatts;
        return possible && unit.meter.health() == Meter.Health.SOUND ? unit.meterWatts() : Double.NaN;
    }

    private void writeAbilities(TrackedUnit unit) {
        Response response = unit.response;
        double upWatts = unit.usableWatts(1);
        double downWatts = unit.usableWatts(-1);
        table.put(unit.slot, UnitTable.UP_WATTS, upWatts);
        table.put(unit.slot, UnitTable.DOWN_WATTS, downWatts);
        table.put(unit.slot, UnitTable.UP_DOUBTED_WATTS, unit.doubtedWatts(1, upWatts));
        table.put(unit.slot, UnitTable.DOWN_DOUBTED_WATTS, unit.doubtedWatts(-1, downWatts));
        table.put(unit.slot, UnitTable.UP_PREFERRED_WATTS, preferredWatts(upWatts, unit.charge.joules(1)));
        table.put(unit.slot, UnitTable.DOWN_PREFERRED_WATTS, preferredWatts(downWatts, unit.charge.joules(-1)));
        table.put(unit.slot, UnitTable.NAMEPLATE_WATTS, unit.nameplateWatts);
        table.put(unit.slot, UnitTable.OVERSHOOT, unit.kind.overshootShare());
        table.put(unit.slot, UnitTable.GAIN, response.gain());
        table.put(unit.slot, UnitTable.DELAY_SECONDS, unit.link.latencySeconds() + response.deadSeconds());
        table.put(unit.slot, UnitTable.TAU_SECONDS, response.tauSeconds());
        table.put(unit.slot, UnitTable.RAMP_WATTS_PER_SECOND, response.rampWattsPerSecond());
    }

    /** The part of its usable power that a unit's energy makes it fair to use, so that all run empty together. */
    private double preferredWatts(double usableWatts, double joules) {
        return Math.min(Math.min(usableWatts, largestWatts), joules * (1 / AMPLE_SECONDS));
    }

    private void writeLink(TrackedUnit unit, double setpointWatts, double nowSeconds) {
        UnitLink link = unit.link;
        boolean lapsing = setpointWatts == 0 && unit.commands.expectedWatts(nowSeconds) != 0;
        int flags = (unit.isWorthTrying(link.reportSeconds()) ? UnitTable.UNTRIED : 0)
                | (lapsing ? UnitTable.LAPSING : 0)
                | examFlag(unit, setpointWatts);
        int held = unit.commands.lastAppliedBefore(
                link.cutSeconds(Silences.beganAloneSeconds(link.heardSeconds(), link.periodSeconds())));
        table.putOrderFlags(unit.slot, flags | Leeway.flags(table, unit.slot));
        table.put(unit.slot, UnitTable.HELD_WATTS, unit.presumedTripped ? 0 : unit.commands.watts(held));
        table.putSeconds(unit.slot, UnitTable.HELD_UNTIL, unit.commands.endSeconds(held));
        table.putSeconds(unit.slot, UnitTable.REPORTED, link.reportSeconds());

        table.putSeconds(unit.slot, UnitTable.COMMANDS_PAID_UNTIL, link.paidUntilSeconds());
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
        if (setpointWatts == 0) {
            return unit.isActive()
                    ? unit.link.sentSeconds() + IDLE_CHECK_SECONDS * (1 + Stagger.phase(unit.slot))
                    : Double.POSITIVE_INFINITY;
        }
        double usableWatts = table.value(unit.slot, setpointWatts > 0 ? UnitTable.UP_WATTS : UnitTable.DOWN_WATTS);
        double excessWatts = Math.abs(setpointWatts) * unit.response.gain() - usableWatts;
        double bearableShare =
                unit.commands.gapSeconds() > Holds.ROUND_SECONDS ? Tuning.RATIONED_EXCESS_SHARE : OVERCOMMITTED;
        double bearableWatts = unit.isOverrated() ? 1 : bearableShare * unit.nameplateWatts;
        return excessWatts > bearableWatts && !table.is(unit.slot, UnitTable.EXAMINED)
                ? Double.NEGATIVE_INFINITY
                : Holds.renewBySeconds(unit.link, holdEndSeconds);
    }
}
