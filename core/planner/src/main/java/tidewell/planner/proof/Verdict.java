package tidewell.planner.proof;

import tidewell.planner.Outlook;
import tidewell.planner.Proof;
import tidewell.planner.control.Forecast;
import tidewell.planner.control.Survey;
import tidewell.planner.control.Targets;

/** Says of a target only what can be stood behind: it is met when the meters prove it, and never on a forecast. */
public final class Verdict {
    /** The meters must show power this far inside the band, for what reading between their samples gets wrong. */
    private static final double PROVED_BAND_SHARE = 0.95;

    /** At the last call a pool this near its limit is called short, since its limit is known no better than that. */
    private static final double NEAR_LIMIT_BAND_SHARE = 0.3;

    /** A proof that power is inside the corridor is sought in spans of this length, newest first. */
    private static final double SPAN_SECONDS = 3;

    private static final double SPAN_STEP_SECONDS = 0.25;
    private static final double OLDEST_SPAN_SECONDS = 4.5;

    private Verdict() {}

    public static Outlook of(Targets.Target target, Survey survey, Proof proof, boolean lastCall) {
        Proof.Extremes proved = proof.extremes(millis(target.dueSeconds), millis(target.deadlineSeconds));
        double belowWatts = target.watts - proved.highWatts();
        double aboveWatts = proved.lowWatts() - target.watts;
        if (Math.max(belowWatts, aboveWatts) <= PROVED_BAND_SHARE * target.bandWatts) {
            return new Outlook.Met();
        }
        int sign = target.watts > 0 ? 1 : -1;
        double missingWatts = Math.abs(target.watts) - survey.availableWatts(sign);
        int toGo = target.stillToGo(target.bandWatts);
        if (missingWatts > (lastCall ? NEAR_LIMIT_BAND_SHARE : 1) * target.bandWatts && (lastCall || toGo != 0)) {
            return new Outlook.Shortfall(Math.round(sign * missingWatts), shortCause(survey, sign, missingWatts));
        }
        if (!lastCall) {
            return new Outlook.Open();
        }
        int step = Math.clamp(
                Math.round((target.deadlineSeconds - survey.nowSeconds()) / Forecast.STEP_SECONDS), 0, Forecast.STEPS);
        double gapWatts = target.watts - survey.watts()[step];
        if (toGo * gapWatts > target.bandWatts) {
            return new Outlook.Shortfall(Math.round(gapWatts), "the units will not get there by the deadline");
        }
        double doubtWatts = belowWatts > aboveWatts ? belowWatts : -aboveWatts;
        return new Outlook.Unconfirmed(
                Math.round(Double.isFinite(doubtWatts) ? doubtWatts : target.watts),
                survey.absentees.usableWatts(sign) > target.bandWatts
                        ? survey.absentees.all.count() + " units are out of reach, and the rest do not prove the target"
                        : "the meters have not yet shown the target to be met");
    }

    /** The latest time after which power has provably been inside the corridor, or negative infinity. */
    public static double insideSeconds(Targets targets, Proof proof, double nowSeconds) {
        for (double back = SPAN_STEP_SECONDS; back <= OLDEST_SPAN_SECONDS; back += SPAN_STEP_SECONDS) {
            double fromSeconds = nowSeconds - back;
            double toSeconds = Math.min(nowSeconds, fromSeconds + SPAN_SECONDS);
            Proof.Extremes proved = proof.extremes(millis(fromSeconds), millis(toSeconds));
            if (proved.highWatts() >= targets.lastingEdgeWatts(-1, PROVED_BAND_SHARE, fromSeconds, toSeconds)
                    && proved.lowWatts() <= targets.lastingEdgeWatts(1, PROVED_BAND_SHARE, fromSeconds, toSeconds)) {
                return fromSeconds;
            }
        }
        return Double.NEGATIVE_INFINITY;
    }

    /** What to say when there has been no such proof for too long. */
    public static Outlook ofLapse(Targets targets, Survey survey) {
        Targets.Target target = targets.newest();
        double watts = survey.watts()[0];
        double gapWatts = target.watts - watts;
        if (watts >= targets.edgeWatts(-1, 1, survey.nowSeconds())
                && watts <= targets.edgeWatts(1, 1, survey.nowSeconds())) {
            return new Outlook.Unconfirmed(
                    Math.round(Math.max(Math.abs(gapWatts), target.bandWatts) * (target.watts < 0 ? -1 : 1)),
                    "the meters do not show that the pool keeps to its target");
        }
        int sign = target.watts > 0 ? 1 : -1;
        double missingWatts = Math.abs(target.watts) - survey.availableWatts(sign);
        return new Outlook.Shortfall(
                Math.round(gapWatts),
                missingWatts > 0 ? shortCause(survey, sign, missingWatts) : "the units are not keeping to the target");
    }

    private static long millis(double seconds) {
        return Math.round(seconds * 1e3);
    }

    private static String shortCause(Survey survey, int sign, double missingWatts) {
        if (survey.absentees.usableWatts(sign) > missingWatts / 2) {
            return survey.absentees.all.count() + " units are out of reach, and the rest cannot make up for them";
        }
        return sign > 0
                ? "the units are too empty, derated or too few to give this much"
                : "the units are too full, derated or too few to take this much";
    }
}
