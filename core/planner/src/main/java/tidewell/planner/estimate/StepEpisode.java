package tidewell.planner.estimate;

import static tidewell.planner.tuning.EstimateTuning.EPISODE_MISFIT_SHARE;
import static tidewell.planner.tuning.EstimateTuning.EPISODE_SECONDS;
import static tidewell.planner.tuning.EstimateTuning.NOISE_DEVIATIONS;
import static tidewell.planner.tuning.EstimateTuning.OUTLYING_MISFIT;

import org.jspecify.annotations.Nullable;

/**
 * What one unit was asked, and what it metered, in the seconds after it was moved from rest. It holds no belief about the
 * unit, so it can be explained anew as often as the guess at a response changes.
 */
final class StepEpisode {
    private static final int MOST_STEPS = 12;
    private static final int MOST_READINGS = 12;

    /** Twelve readings of a prompt meter take a little longer. */
    private static final double WHOLE_SECONDS = 4.5;

    private final double beganSeconds;
    private final Start start;

    // Times count from the beginning.
    private final float[] stepSeconds = new float[MOST_STEPS];
    private final float[] stepWatts = new float[MOST_STEPS];
    private final float[] readingSeconds = new float[MOST_READINGS];
    private final float[] readingWatts = new float[MOST_READINGS];
    private double spanSeconds;
    private int steps;
    private int readings;
    private double furthestWatts;

    /** The step that takes total power across zero, or -1. */
    private int reversal = -1;

    private int side;

    /** It began idle and has not yet moved, which says nothing of its dead time. */
    private boolean mayBeAsleep;

    private boolean open = true;

    // The kind's fit as it was last tried on these readings, and its cost.
    private @Nullable KindShape fitted;
    private double fittedCost;

    /** Where the unit stood. */
    record Start(double nameplateWatts, double noiseWatts, double baselineWatts, double watts, double setpointWatts) {
        static Start of(TrackedUnit unit, double atSeconds) {
            return new Start(
                    unit.nameplateWatts,
                    unit.response.noiseWatts(),
                    unit.charge.baselineWatts(),
                    unit.watts(),
                    unit.commands.newestWatts(atSeconds));
        }
    }

    StepEpisode(Start start, double askedWatts, double atSeconds) {
        this.start = start;
        beganSeconds = atSeconds;
        furthestWatts = Math.abs(askedWatts - start.setpointWatts);
        side = sideOf(start.watts);
        mayBeAsleep = side == 0;
    }

    /** Whether a unit stands still, with nothing known that would hold it back. */
    static boolean mayBegin(TrackedUnit unit, double atSeconds) {
        return unit.link.answering(atSeconds)
                && unit.isSteady(atSeconds + unit.link.latencySeconds())
                && isFree(unit, 0)
                && unit.wakeSeconds(atSeconds) == 0;
    }

    /** Whether only its response stands between a unit and this setpoint, as far as its reports show. */
    static boolean isFree(TrackedUnit unit, double setpointWatts) {
        return unit.delivery.isUnbroken()
                && unit.link.ageSeconds() < LinkEstimate.REPORT_PERIOD_SECONDS
                && !unit.link.isDeaf()
                && !unit.isSetAside()
                && !unit.meter.hasCeiling()
                && unit.charge.allows(0.97 * setpointWatts)
                && (setpointWatts == 0 || Math.abs(setpointWatts + unit.charge.baselineWatts()) >= unit.minWatts());
    }

    private int sideOf(double watts) {
        return Math.abs(watts + start.baselineWatts) < Stalls.IDLE_WATTS ? 0 : watts + start.baselineWatts > 0 ? 1 : -1;
    }

    /** Takes a reading that describes a span up to a time, and the commands that were applied before it. */
    void read(Schedule past, double watts, double atSeconds, double span) {
        fitted = null;
        double ageSeconds = atSeconds - beganSeconds;
        copySteps(past, ageSeconds);
        if (!open || ageSeconds <= 0) {
            return;
        }
        double nearWatts = NOISE_DEVIATIONS * start.noiseWatts;
        boolean stalled = steps > 0
                && ageSeconds - span / 2 > stepSeconds[0] + KindShape.LONGEST_DEAD_SECONDS
                && Math.abs(watts + start.baselineWatts) < nearWatts
                && Math.abs(stepWatts[0] + start.baselineWatts) > nearWatts;
        if (stalled) {
            // It sleeps, rests or is under its minimum, and has shown nothing of its response.
            readings = 0;
            furthestWatts = 0;
            open = false;
            return;
        }
        spanSeconds = span;
        mayBeAsleep &= Math.abs(watts + start.baselineWatts) < 2 * nearWatts;
        readingSeconds[readings] = (float) ageSeconds;
        readingWatts[readings++] = (float) watts;
        open = readings < MOST_READINGS && ageSeconds < EPISODE_SECONDS;
    }

    private void copySteps(Schedule schedule, double ageSeconds) {
        for (int step = 1; step < schedule.steps() && open; step++) {
            double seconds = schedule.untilSeconds(step - 1) - beganSeconds;
            double watts = schedule.watts(step);
            boolean isNew = steps == 0
                    ? watts != start.setpointWatts && seconds > -LinkEstimate.REPORT_PERIOD_SECONDS
                    : watts != stepWatts[steps - 1] && seconds >= stepSeconds[steps - 1];
            if (isNew && seconds < ageSeconds) {
                boolean reverses = side * sideOf(watts) < 0;
                open = steps < MOST_STEPS && !(reverses && reversal >= 0);
                if (open) {
                    reversal = reverses ? steps : reversal;
                    side = sideOf(watts) == 0 ? side : sideOf(watts);
                    furthestWatts = Math.max(furthestWatts, Math.abs(watts - start.setpointWatts));
                    stepSeconds[steps] = (float) seconds;
                    stepWatts[steps++] = (float) watts;
                }
            }
        }
    }

    /** Whether it has followed its move for long enough to show any swing or tail. */
    boolean showsWholeMove() {
        return !mayBeAsleep && readings > 0 && readingSeconds[readings - 1] > WHOLE_SECONDS;
    }

    void close() {
        open = false;
    }

    boolean isOpen(double nowSeconds) {
        return open && nowSeconds < beganSeconds + 2 * EPISODE_SECONDS;
    }

    double beganSeconds() {
        return beganSeconds;
    }

    /** The furthest that the unit was moved, as a share of its nameplate. */
    double size() {
        return furthestWatts / start.nameplateWatts;
    }

    private void writeSchedule(KindShape shape, Trajectory trajectory) {
        trajectory.schedule.clear();
        trajectory.schedule.step(Double.NEGATIVE_INFINITY, start.setpointWatts);
        for (int step = 0; step < steps; step++) {
            trajectory.schedule.step(stepSeconds[step], stepWatts[step]);
        }
        trajectory.limit(Double.MAX_VALUE, Double.MAX_VALUE);
        trajectory.minimum(start.baselineWatts, 0);
        if (reversal >= 0 && shape.restSeconds() > 0) {
            double fromWatts = reversal == 0 ? start.watts : stepWatts[reversal - 1];
            double zeroSeconds = stepSeconds[reversal]
                    + UnitResponse.secondsToZero(
                            fromWatts + start.baselineWatts,
                            stepWatts[reversal] + start.baselineWatts,
                            shape.tauSeconds(),
                            shape.rampWattsPerSecond(start.nameplateWatts));
            trajectory.pause(zeroSeconds, zeroSeconds + shape.restSeconds());
        }
    }

    /** What it adds to the cost of a trial near the fit. Its tails are heavy, since some units are unlike their kind, or broken. */
    double cost(KindShape trial, KindShape fit, Trajectory scratch) {
        if (tellsApart(trial, fit)) {
            return cost(trial, scratch);
        }
        if (fitted == null || tellsApart(fit, fitted)) {
            fitted = fit;
            fittedCost = cost(fit, scratch);
        }
        return fittedCost;
    }

    private double cost(KindShape shape, Trajectory scratch) {
        return OUTLYING_MISFIT * Math.log1p(misfit(shape, scratch) / OUTLYING_MISFIT);
    }

    /** Only a reversal shows a rest, and only a large step or a swing can meet the ramp limit. */
    private boolean tellsApart(KindShape one, KindShape other) {
        return one.deadSeconds() != other.deadSeconds()
                || one.tauSeconds() != other.tauSeconds()
                || one.gain() != other.gain()
                || one.damping() != other.damping()
                || (one.restSeconds() != other.restSeconds() && reversal >= 0)
                || (one.linearShare() != other.linearShare() && (mayRamp(one) || mayRamp(other)));
    }

    private boolean mayRamp(KindShape shape) {
        double lowWatts = start.setpointWatts;
        double highWatts = start.setpointWatts;
        for (int step = 0; step < steps; step++) {
            lowWatts = Math.min(lowWatts, stepWatts[step]);
            highWatts = Math.max(highWatts, stepWatts[step]);
        }
        return reversal >= 0
                || Damping.rings(shape.damping())
                || shape.gain() * (highWatts - lowWatts) > shape.linearShare() * start.nameplateWatts;
    }

    /** The sum of the squared errors, in deviations, with which a response explains the readings. */
    double misfit(KindShape shape, Trajectory trajectory) {
        if (mayBeAsleep) {
            return 0;
        }
        double rampWattsPerSecond = shape.rampWattsPerSecond(start.nameplateWatts);
        writeSchedule(shape, trajectory);
        double watts = shape.gain() * start.setpointWatts;
        double wattsPerSecond = 0;
        double fromSeconds = -spanSeconds;
        double squares = 0;
        for (int reading = 0; reading < readings; reading++) {
            trajectory.span(watts, fromSeconds, readingSeconds[reading]);
            trajectory.moving(wattsPerSecond);
            trajectory.average(spanSeconds);
            double errorWatts = readingWatts[reading]
                    - trajectory.follow(
                            shape.deadSeconds(), shape.tauSeconds(), rampWattsPerSecond, shape.gain(), shape.damping());
            squares += errorWatts * errorWatts;
            watts = trajectory.endWatts();
            wattsPerSecond = trajectory.endWattsPerSecond();
            fromSeconds = readingSeconds[reading];
        }
        return squares / (start.noiseWatts * start.noiseWatts + Math.pow(EPISODE_MISFIT_SHARE * furthestWatts, 2));
    }
}
