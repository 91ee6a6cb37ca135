package tidewell.planner.survey;

import tidewell.planner.estimate.KeptLoad;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.UnitResponse;

/**
 * One unit's claim on its area's allotment, while {@link AreaQuotas} are worked out. Powers are in the area's direction, and as the
 * grid may see them: a unit that meters less than its setpoint counts with all of it, since its meter may read low.
 */
final class AreaClaim {
    /** So many deviations of a meter's noise are no power. Counted for each unit, they would add up. */
    private static final double NOISE_DEVIATIONS = 2;

    /** The order in which units get room. A limit then costs the pool the power that it misses least. */
    enum Rank {
        QUICK,
        SLOW,
        /** It sleeps, rests for long, takes few changes or is on probation. */
        AWKWARD,
        /** It is not steered, and is asked only when the rest of the pool is not enough. */
        ABSENT
    }

    final TrackedUnit unit;
    final Rank rank;
    final boolean steered;

    /** Its maker allows no setpoint now but the one in force, and zero. */
    final boolean locked;

    /** Its usable power without a quota, as its meter would show it. */
    final double ownWatts;

    /** What it could be made to give. */
    final double mostWatts;

    final double meteredWatts;

    /** The most that it may give from now on, if it is asked for no more: under any command that may apply, or still falling. */
    final double possibleWatts;

    /** By the setpoint that will be renewed. */
    double askedWatts;

    double fairWatts;
    double quotaWatts;
    boolean cut;

    private final double gain;

    AreaClaim(TrackedUnit unit, int sign, Rank rank, boolean mayHear, double nowSeconds) {
        this.unit = unit;
        this.rank = rank;
        steered = rank != Rank.ABSENT;
        UnitResponse response = unit.response;
        gain = Math.max(1, response.gain());
        locked = nowSeconds < unit.commands.changeFromSeconds();
        ownWatts = unit.ownUsableWatts(sign);
        mostWatts = steered || mayHear ? mostWatts(unit, sign) : 0;
        meteredWatts = sign * unit.watts();
        askedWatts = steered ? gain * Math.max(0, sign * unit.commands.expectedWatts(nowSeconds)) : 0;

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

    double lackingWatts() {
        return Math.max(0, fairWatts - possibleWatts);
    }

    /** Returns how much that takes off. */
    double cutTo(double watts) {
        double offWatts = askedWatts - watts;
        if (offWatts < 1) {
            return 0;
        }
        askedWatts = quotaWatts = watts;
        cut = true;
        return offWatts;
    }

    double quotaSetpointWatts() {
        return Math.rint(quotaWatts / gain);
    }
}
