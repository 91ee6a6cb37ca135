package tidewell.planner.proof;

import tidewell.planner.Outlook;
import tidewell.planner.control.Forecast;
import tidewell.planner.control.Survey;
import tidewell.planner.control.Targets;

/** Says of a target only what can be stood behind: it is met when the meters prove it, and never on a forecast. */
public final class Verdict {
    /** The meters must show power this far inside the band, for what reading between their samples gets wrong. */
    private static final double PROVED_BAND_SHARE = 0.95;

    /** At the last call a pool this near its limit is called short, since its limit is known no better than that. */
    private static final double NEAR_LIMIT_BAND_SHARE = 0.3;

    private Verdict() {}

    public static Outlook of(Targets.Target target, Survey survey, PowerBounds bounds, boolean lastCall) {
        PowerBounds.Extremes proved = bounds.extremes(target.dueSeconds, target.deadlineSeconds);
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

    private static String shortCause(Survey survey, int sign, double missingWatts) {
        if (survey.absentees.usableWatts(sign) > missingWatts / 2) {
            return survey.absentees.all.count() + " units are out of reach, and the rest cannot make up for them";
        }
        return sign > 0
                ? "the units are too empty, derated or too few to give this much"
                : "the units are too full, derated or too few to take this much";
    }
}
