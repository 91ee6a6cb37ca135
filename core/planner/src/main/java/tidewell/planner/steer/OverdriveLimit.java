package tidewell.planner.steer;

import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.planner.survey.Totals;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;

/**
 * How far the sum of the setpoints may pass what is asked. Steering makes up for units that it takes for slow or weak by
 * asking for more, and all of that comes unasked if it is wrong about them. See journal/decisions/overdrive.md.
 */
public final class OverdriveLimit {
    /** This share of the sold power beyond the band is harmless even if all of it comes. */
    private static final double HARMLESS_SHARE = 0.01;

    /** In a pool of more units than this, the errors in what was learned of them begin to cancel. */
    private static final double FEW_UNITS = 60;

    /** A response is known for targets of up to so many times the power that meters have shown in that direction. */
    private static final double KNOWN_FACTOR = 2;

    /** For a target of up to this share of the sold power either direction will do, since it has little overdrive. */
    private static final double SMALL_SHARE = 0.05;

    /** The rest of a step that stopped short is ordered this long before it is wanted. */
    private static final double RING_AHEAD_SECONDS = 0.6;

    /** A first move that is made unread stops short by the part of so many units, until its readings are in. */
    private static final double BLIND_UNITS = 6;

    private static final double MOST_BLIND_SHARE = 0.25;

    /** A later move does so by this share of that. */
    private static final double KNOWN_BLIND_SHARE = 0.25;

    /** What meters show takes about this long to be learned. */
    private static final double LEARNING_SECONDS = 6;

    /** Units count as weak once they have given too little for so many times their lag. Until then they may be late. */
    private static final double WEAK_AFTER_LAGS = 4;

    private final Survey survey;
    private final RecentTargets targets;
    private final LoadBounds bounds;
    private int shardsInPool = 1;
    private double takenSeconds = Double.NaN;
    private double shownUpWatts;
    private double shownDownWatts;

    /** By how much the setpoints have long been beyond what they bring. */
    private double lostWatts;

    /** The part of a move that has lately been made with no reading to show it. */
    private double blindWatts;

    public OverdriveLimit(Survey survey, RecentTargets targets, LoadBounds bounds) {
        this.bounds = bounds;
        this.survey = survey;
        this.targets = targets;
    }

    public void settings(PoolSettings settings) {
        shardsInPool = Shards.slotsOf(settings).getModulus();
    }

    /** Follows the last survey. A successor takes what it first finds to have lasted. */
    public void take() {
        double seconds =
                Double.isNaN(takenSeconds) ? Double.POSITIVE_INFINITY : Math.min(1, survey.nowSeconds() - takenSeconds);
        takenSeconds = survey.nowSeconds();
        double readWatts = Tier.sum(survey.usedTiers(), tier -> tier.anchorWatts);
        double learned = -Math.expm1(-seconds / LEARNING_SECONDS);
        shownUpWatts += learned * Math.max(0, readWatts - shownUpWatts);
        shownDownWatts += learned * Math.max(0, -readWatts - shownDownWatts);
        int sign = targets.lastSign();
        double unreadWatts = (isKnown(sign) ? KNOWN_BLIND_SHARE : 1) * Tier.sum(survey.usedTiers(), Tier::unreadWatts);
        blindWatts = sign * Math.max(0, Math.max(sign * unreadWatts, sign * (1 - learned) * blindWatts));
        double lagSeconds = Tier.sum(survey.movableTiers(), tier -> tier.swingWatts() * tier.lagSeconds())
                / Math.max(1, Tier.sum(survey.movableTiers(), Tier::swingWatts));
        double watts = unbroughtWatts();
        lostWatts = Math.clamp(lostWatts, Math.min(0, watts), Math.max(0, watts));
        lostWatts += -Math.expm1(-seconds / (WEAK_AFTER_LAGS * Math.max(0.5, lagSeconds))) * (watts - lostWatts);
    }

    /** The part of the steered units' setpoints that the forecast does not expect to come. */
    private double unbroughtWatts() {
        return survey.table.totals.watts(Totals.ALLOCATED) - Tier.sum(survey.usedTiers(), tier -> tier.levelWatts);
    }

    /** The furthest that steering may move the tiers in the direction of the sign. */
    public double furthestBands(int sign) {
        RecentTargets.Target target = targets.newest();
        double askedWatts = askedWatts(sign);
        double mostWatts = askedWatts + beyondWatts(sign, askedWatts) + againstWatts(sign);
        double setWatts = sign * (survey.table.totals.watts(Totals.ALLOCATED) - lostWatts + survey.rest.watts());
        return sign * (mostWatts - setWatts) / target.bandWatts;
    }

    private double beyondWatts(int sign, double askedWatts) {
        double bandWatts = targets.newest().bandWatts;
        double harmlessWatts = bandWatts + HARMLESS_SHARE * survey.soldWatts;
        RingingOvershoot ringing = RingingOvershoot.of(survey, targets);
        if (ringing.strong() && sign * ringing.bands() > 0) {
            double ringingWatts = sign * ringing.bandsAt(survey.nowSeconds() + RING_AHEAD_SECONDS) * bandWatts;
            return Math.max(-askedWatts, bandWatts - ringingWatts);
        }
        double units = Math.max(1, shardsInPool * Tier.sum(survey.usedTiers(), tier -> tier.count));
        return harmlessWatts * (isKnown(sign) ? Math.max(1, units / FEW_UNITS) : 1)
                + dyingWatts(sign)
                - Math.min(askedWatts, Math.max(0, sign * blindWatts))
                        * Math.min(MOST_BLIND_SHARE, BLIND_UNITS / units);
    }

    /**
     * By what share the setpoints may pass a target that is all that the pool has sold. Only errors in what was measured
     * cancel over many units.
     */
    public static double harmlessShare(double bandShare, double units, double unmeasuredShare) {
        double times = 1 + (1 - unmeasuredShare) * Math.max(0, units / FEW_UNITS - 1);
        return Math.min(LoadBounds.OVERDRIVE - 1, times * (bandShare + HARMLESS_SHARE));
    }

    private double askedWatts(int sign) {
        return Math.max(0, sign * targets.edgeWatts(sign, 0, survey.nowSeconds()));
    }

    private boolean isKnown(int sign) {
        double shownWatts = askedWatts(sign) < SMALL_SHARE * survey.soldWatts
                ? Math.max(shownUpWatts, shownDownWatts)
                : sign > 0 ? shownUpWatts : shownDownWatts;
        return askedWatts(sign) <= KNOWN_FACTOR * shownWatts;
    }

    /** Power the other way, of units that have yet to stop. Load that cancels it adds nothing. */
    private double dyingWatts(int sign) {
        double dyingWatts = Tier.sum(
                survey.usedTiers(), tier -> Math.max(0, -sign * tier.meteredWatts - tier.side(-sign).loadedWatts));
        return Math.min(dyingWatts, bounds.cancellingWatts(sign));
    }

    /** The same of units that are out of reach. */
    private double againstWatts(int sign) {
        return Math.max(0, -sign * (survey.unreachable.heldWatts() + survey.unreachable.deafWatts()));
    }
}
