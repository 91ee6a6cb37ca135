package tidewell.planner.survey;

import tidewell.planner.estimate.KeptLoad;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.UnitResponse;
import tidewell.planner.limit.Claim;

/**
 * One quick unit's claim on its area's allotment, while {@link AreaQuotas} are worked out. Powers are in the area's direction, and as the
 * grid may see them: a unit that meters less than its setpoint counts with all of it, since its meter may read low.
 */
final class AreaClaim {
    /** So many deviations of a meter's noise are no power. Counted for each unit, they would add up. */
    private static final double NOISE_DEVIATIONS = 2;

    final TrackedUnit unit;
    final Claim claim;
    final boolean steered;

    /** Its usable power without a quota, as its meter would show it. */
    final double ownWatts;

    final double meteredWatts;

    /** The most that it may give from now on, if it is asked for no more: under any command that may apply, or still falling. */
    final double possibleWatts;

    private final double gain;

    AreaClaim(TrackedUnit unit, int sign, Claim.Rank rank, boolean mayHear, double nowSeconds) {
        this.unit = unit;
        steered = rank != Claim.Rank.ABSENT;
        UnitResponse response = unit.response;
        gain = Math.max(1, response.gain());
        boolean locked = nowSeconds < unit.commands.changeFromSeconds();
        ownWatts = unit.ownUsableWatts(sign);
        double mostWatts = steered || mayHear ? mostWatts(unit, sign) : 0;
        meteredWatts = sign * unit.watts();
        double askedWatts = steered ? gain * Math.max(0, sign * unit.commands.expectedWatts(nowSeconds)) : 0;

        double reportSeconds = unit.link.reportSeconds();
        double highestWatts = Math.max(
                gain * unit.commands.furthestWatts(sign, reportSeconds - response.deadSeconds()),
                meteredWatts - NOISE_DEVIATIONS * response.noiseWatts());
        double fallingSeconds = askedWatts > 0 || highestWatts == 0
                ? 0
                : nowSeconds
                        - response.deadSeconds()
                        - Math.max(reportSeconds, unit.commands.allEndedSeconds(unit.link.fenceSeconds()));
        possibleWatts = Math.max(fallen(highestWatts, fallingSeconds), keptWatts(sign, nowSeconds));
        claim = new Claim(rank, locked, mostWatts, possibleWatts, askedWatts);
    }

    private double fallen(double watts, double seconds) {
        return seconds <= 0
                ? watts
                : UnitResponse.approach(
                        watts, 0, seconds, unit.response.tauSeconds(), unit.response.rampWattsPerSecond());
    }

    private double keptWatts(int sign, double nowSeconds) {
        KeptLoad kept = unit.kept;
        return kept == null || (steered && !kept.isUnread())
                ? 0
                : fallen(gain * kept.watts(sign), nowSeconds - unit.response.deadSeconds() - kept.untilSeconds());
    }

    static double mostWatts(TrackedUnit unit, int sign) {
        return unit.ownUsableWatts(sign) / Math.min(1, unit.response.gain());
    }

    double quotaSetpointWatts() {
        return Math.rint(claim.quotaWatts() / gain);
    }
}
