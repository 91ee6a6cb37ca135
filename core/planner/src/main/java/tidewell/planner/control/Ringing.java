package tidewell.planner.control;

import static tidewell.planner.control.Tuning.HARMLESS_OVERSHOOT_BANDS;
import static tidewell.planner.control.Tuning.OVERSHOOT_MARGIN;
import static tidewell.planner.control.Tuning.PEAK_LAGS;
import static tidewell.planner.control.Tuning.PROOF_SECONDS;
import static tidewell.planner.control.Tuning.RELEASE_SECONDS;

/**
 * How far ringing inverters would carry the pool past the newest target, which no first-order forecast shows. Steering
 * makes such a step in two parts: it stops short by this much, and adds the rest as the swing turns back.
 *
 * @param bands with the sign of the step
 * @param untilSeconds when the swing is over, or the target can wait no longer
 */
record Ringing(double bands, double untilSeconds) {

    /** The tiers are taken to share the step by their claims on a move. */
    static Ringing of(Tier[] tiers, Targets targets) {
        Targets.Target target = targets.newest();
        double stepWatts = targets.newestStepWatts();
        double pull = 0;
        for (Tier tier : tiers) {
            pull += tier.swingWatts() > 0 ? tier.pull() : 0;
        }
        double watts = 0;
        double lagWeighted = 0;
        for (Tier tier : tiers) {
            if (tier.swingWatts() > 0) {
                double tierWatts = tier.overshootWatts(Math.abs(stepWatts) * tier.pull() / pull);
                watts += tierWatts;
                lagWeighted += tierWatts * tier.lagSeconds();
            }
        }
        double bands = OVERSHOOT_MARGIN * watts / target.bandWatts - HARMLESS_OVERSHOOT_BANDS;
        if (bands <= 0) {
            return new Ringing(0, target.dueSeconds);
        }
        double peakSeconds = target.dueSeconds + PEAK_LAGS * lagWeighted / watts;
        return new Ringing(
                Math.copySign(bands, stepWatts), Math.min(peakSeconds, target.deadlineSeconds - PROOF_SECONDS));
    }

    double bandsAt(double atSeconds) {
        return bands * Math.clamp((untilSeconds - atSeconds) / RELEASE_SECONDS, 0, 1);
    }
}
