package tidewell.planner.survey;

import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.Trajectory;
import tidewell.planner.tuning.BoundTuning;
import tidewell.planner.tuning.SteeringTuning;

/**
 * The power beyond the forecast that orders which still stand may bring. A unit that has fallen short may have followed
 * again since its last reading, and a command that is taken for lost may land. Such power is given to others only as
 * those orders are withdrawn.
 */
final class StandingOrders {

    /** A unit that is told to stop may do so this many steps of the forecast late, by its inverter's cycle. */
    private static final int TOLD_LATE_STEPS = 2;

    /** Many such units stop at once, so this share of a large load counts. */
    private static final double DISMISSED_SHARE = 0.3;

    private final Forecast beyond = new Forecast();

    /** The power of retired and suspended units with a large load. Errors in timing small ones cancel. */
    private final Forecast dismissed = new Forecast();

    private final Trajectory trajectory = new Trajectory();
    private double nowSeconds;
    private int sign;

    /** Only power in the direction of the sign can overshoot. */
    void clear(double nowSeconds, int sign) {
        this.sign = sign;
        this.nowSeconds = nowSeconds;
        beyond.clear(nowSeconds);
        dismissed.clear(nowSeconds);
    }

    /** The next revision takes back what it is asked beyond its usable power, and renews the rest. */
    void addSteered(TrackedUnit unit) {
        double leavesSeconds = nowSeconds + CommitTime.USUAL_SECONDS;
        double arrivesSeconds = leavesSeconds + unit.link.latencySeconds();
        unit.commands.write(trajectory.schedule, Double.POSITIVE_INFINITY, arrivesSeconds);
        takeBack(unit, arrivesSeconds);
        addBelieved(unit);
        unit.commands.writeFurthest(trajectory.schedule, sign, unit.link, arrivesSeconds);
        takeBack(unit, leavesSeconds + unit.link.slowestSeconds());
        addFollowed(unit);
    }

    void addDeaf(TrackedUnit unit) {
        unit.commands.write(trajectory.schedule, unit.cutSeconds, Double.POSITIVE_INFINITY);
        addBelieved(unit);
        unit.commands.writeFurthest(trajectory.schedule, sign, unit.link, Double.POSITIVE_INFINITY);
        addFollowed(unit);
    }

    /**
     * A command that left as the silence began may have got through, and then most likely to all who fell silent
     * together. Only the renewals of small loads that were dated one by one err both ways, and so cancel. A large cut that
     * is taken to have come may just as well have been lost.
     */
    void addSilent(TrackedUnit unit, double largeWatts) {
        boolean together = unit.maker.fellSilentWith(unit.link);
        double latestSeconds = Math.max(
                unit.cutSeconds,
                together
                        ? unit.link.cutSeconds(unit.maker.silentBySeconds() + BoundTuning.EARLY_COMMAND_SECONDS)
                        : unit.link.latestCutSeconds());
        int believed = unit.commands.lastAppliedBefore(unit.cutSeconds);
        int latest = unit.commands.lastAppliedBefore(latestSeconds);
        double latestWatts = sign * unit.commands.watts(latest);
        boolean moved =
                latestWatts > sign * unit.commands.watts(believed) + SteeringTuning.STRIDE * unit.nameplateWatts;
        double earliestSeconds = unit.link.cutSeconds(unit.link.heardSeconds());
        double uncutWatts = sign * unit.commands.watts(unit.commands.lastAppliedBefore(earliestSeconds));
        boolean mayBeUncut = uncutWatts > Math.max(latestWatts, sign * unit.commands.watts(believed)) + largeWatts;
        if (mayBeUncut || (latest != believed && (moved || together || latestWatts > largeWatts))) {
            unit.commands.write(trajectory.schedule, unit.cutSeconds, Double.POSITIVE_INFINITY);
            addBelieved(unit);
            unit.commands.write(
                    trajectory.schedule, mayBeUncut ? earliestSeconds : latestSeconds, Double.POSITIVE_INFINITY);
            addFollowed(unit);
        }
    }

    void addSetAside(TrackedUnit unit, double largeWatts) {
        if (!unit.isActive() && sign * unit.watts() > DISMISSED_SHARE * largeWatts) {
            unit.commands.write(trajectory.schedule, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
            unit.limit(trajectory);
            dismissed.add(unit.response, trajectory, unit.watts(), unit.link.reportSeconds());
        }
    }

    private void takeBack(TrackedUnit unit, double atSeconds) {
        double gain = unit.response.gain();
        trajectory.schedule.step(
                atSeconds,
                Math.clamp(trajectory.schedule.lastWatts(), -unit.usableWatts(-1) / gain, unit.usableWatts(1) / gain));
    }

    private void addBelieved(TrackedUnit unit) {
        unit.limit(trajectory);
        beyond.subtract(unit.response, trajectory, unit.watts(), unit.link.reportSeconds());
    }

    private void addFollowed(TrackedUnit unit) {
        if (unit.hasFallenShort()) {
            unit.limitToNameplate(trajectory);
            // A mean tells of the middle of its span.
            double readSeconds = unit.delivery.seconds() - unit.meterSpanSeconds() / 2;
            beyond.add(unit.response, trajectory, unit.delivery.watts(), readSeconds);
        } else {
            unit.limit(trajectory);
            beyond.add(unit.response, trajectory, unit.watts(), unit.link.reportSeconds());
        }
    }

    /** At each step of the forecast. */
    double[] watts() {
        double[] watts = beyond.watts();
        double[] dismissedWatts = dismissed.watts();
        for (int step = 0; step < watts.length; step++) {
            double lateWatts = dismissedWatts[Math.max(0, step - TOLD_LATE_STEPS)] - dismissedWatts[step];
            watts[step] = sign * (Math.max(0, sign * watts[step]) + Math.max(0, sign * lateWatts));
        }
        return watts;
    }
}
