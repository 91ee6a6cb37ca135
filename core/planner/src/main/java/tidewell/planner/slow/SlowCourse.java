package tidewell.planner.slow;

import tidewell.planner.model.Figures;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.tuning.SteeringTuning;
import tidewell.protocol.Aim;
import tidewell.protocol.Award;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;

/**
 * Decides how much the slow units should give together. While a setpoint is on its way, nothing shows whether it has landed.
 * So they take only what the quick units cannot, and move by under a band at a time unless the target is missed anyway.
 */
final class SlowCourse {
    /** The quick units are left what their energy keeps up for so long, and no more than this share of their power. */
    private static final double ENDURANCE_SECONDS = Figures.COVER_MINUTES * 60;

    private static final double QUICK_SHARE = 0.85;

    /** So much load may be on its way at once. The guess of where it is may be wrong by half of it. */
    private static final double PACE_BANDS = 0.7;

    /** That moves in so many steps, since the guess of one step may be wrong by all of it. */
    private static final double STEPS = 3;

    /** Quick units cancel load beyond the target while it comes off at that pace, but for no longer than this. */
    private static final double CANCELLED_SECONDS = 1_800;

    /** They never cancel a silent unit's load. With so much of that beyond the target, it is missed at any pace. */
    private static final double UNCANCELLED_BANDS = 2;

    /** Power that has come this near has reached a target. A move of under the next is not worth a write. */
    private static final double REACHED_BANDS = 0.55;

    static final double STILL_BANDS = 0.2;

    /** A weak battery gives less than it is asked, and a silent one may have stopped. None gives more, so they aim this much further. */
    private static final double BEYOND_BANDS = 0.3;

    /** Quick units that can reach a target have done so by this age. */
    private static final double QUICK_SECONDS = 15;

    /** A smaller load may be under an inverter's minimum, and shows little in a reading. */
    private static final double LEAST_LOAD_WATTS = 1_500;

    /**
     * @param watts what is still owed of it
     * @param way in which power has yet to go to reach that, or 0
     */
    private record Sought(RecentTargets.Target target, double watts, int way) {}

    private final RecentTargets targets = new RecentTargets();

    private final LastingAim lasting;

    private PoolSettings settings = PoolSettings.getDefaultInstance();
    private double paceWatts;
    private double pacedSeconds = Double.NaN;
    private double detourWatts;
    private int limitedWay;

    SlowCourse(LastingAim lasting) {
        this.lasting = lasting;
    }

    void settings(PoolSettings next) {
        settings = next;
    }

    void aim(long epoch, Aim aim, double dueSeconds) {
        targets.add(epoch, aim, settings, dueSeconds, dueSeconds + deadlineSeconds());
    }

    void withdrawAimsAfter(long epoch) {
        targets.withdrawAfter(epoch);
    }

    void giveUpEarlierAims() {
        if (isAimed()) {
            targets.giveUpEarlier();
        }
    }

    boolean isAimed() {
        return !targets.isEmpty();
    }

    double bandWatts() {
        return targets.newest().bandWatts;
    }

    /** One unit that drops out must not take the pool out of its band, so none gets more than this while others have room. */
    double mostLoadWatts(double goalWatts) {
        return Math.max(LEAST_LOAD_WATTS, PACE_BANDS * Pools.bandWatts(settings, Math.round(goalWatts)));
    }

    private double deadlineSeconds() {
        return settings.getDeadlineMs() / 1e3;
    }

    /** How far the power that the pool is heading for is from the newest target, since an older one has yet to be reached. */
    double detourWatts() {
        return detourWatts;
    }

    /** The direction in which the power that the pool is heading for was cut to an award, or 0. */
    int limitedWay() {
        return limitedWay != 0 ? limitedWay : targets.newestAim().limitedWay();
    }

    /** The pool is stopped, or its operator has fallen silent and no schedule is left. */
    boolean isWindingDown(double nowSeconds) {
        RecentTargets.Target target = targets.newest();
        return targets.newestAim().stopped()
                || (targets.newestAim().scheduledWatts() == 0
                        && (targets.isNewestAmended() || target.watts == 0)
                        && nowSeconds > target.dueSeconds + settings.getKeepTargetMs() / 1e3);
    }

    /** By the best guess. */
    void observe(double poolWatts, double nowSeconds) {
        targets.observe(poolWatts, nowSeconds);
    }

    /**
     * @param quick the figures of the quick units alone
     * @param headingWatts what the slow ones will give once their setpoints have landed
     * @param heldWatts the part of that which silent ones give
     * @param landingSeconds how long that takes
     */
    double goalWatts(
            Figures quick,
            Award award,
            double headingWatts,
            double heldWatts,
            double landingSeconds,
            double nowSeconds) {
        double newestWatts = targets.newest().watts;
        double lastingWatts = lasting.watts(newestWatts, bandWatts(), nowSeconds);
        detourWatts = 0;
        limitedWay = 0;
        if (isWindingDown(nowSeconds)) {
            return 0;
        }
        boolean inTime = landingSeconds <= deadlineSeconds();
        Sought sought =
                inTime ? sought(landingSeconds, nowSeconds) : new Sought(targets.newest(), targets.newest().watts, 0);
        detourWatts = sought.watts - newestWatts;
        limitedWay = sought.target.aim().limitedWay();
        double aimWatts = inTime || limitedWay != 0 ? steeredWatts(sought, award) : newestWatts;
        int sign = aimWatts < 0 ? -1 : 1;
        double wholeWatts = sign * aimWatts;
        double lastedWatts = Math.clamp(sign * lastingWatts, 0, wholeWatts);
        double scheduledWatts = Math.clamp(sign * (double) targets.newestAim().scheduledWatts(), 0, wholeWatts);
        Figures.Direction with = sign > 0 ? quick.up() : quick.down();
        Figures.Direction against = sign > 0 ? quick.down() : quick.up();
        double sustainedWatts =
                Math.min(QUICK_SHARE * with.usableWatts(), with.energyWattHours() * 3_600.0 / ENDURANCE_SECONDS);

        // From here on, power counts in the direction of the aim.
        boolean alone = targets.newestAim().scheduleAlone();
        double leastWatts = Math.max(lastedWatts, scheduledWatts) - sustainedWatts;
        leastWatts = Math.max(leastWatts, inTime ? scheduledWatts : 0);
        double mostWatts = Math.max(leastWatts, wholeWatts - sustainedWatts / 2);
        double watts = paced(sign * headingWatts, leastWatts, mostWatts, landingSeconds, nowSeconds);

        double cancelledWatts = inTime
                ? 0
                : Math.min(
                        QUICK_SHARE * against.usableWatts(),
                        PACE_BANDS * lasting.widestBandWatts() * CANCELLED_SECONDS / landingSeconds);
        double opposedWatts = Math.clamp((double) with.usableWatts() - wholeWatts, 0, cancelledWatts);
        boolean uncancelled = Math.min(sign * heldWatts, watts - wholeWatts) > UNCANCELLED_BANDS * bandWatts();
        watts = uncancelled || watts > wholeWatts + cancelledWatts ? wholeWatts : watts < -opposedWatts ? 0 : watts;
        double neededWatts = alone
                ? wholeWatts
                : inTime ? wholeWatts - QUICK_SHARE * with.usableWatts() : lastedWatts - with.usableWatts();
        return sign * (neededWatts > 0 ? Math.max(watts, neededWatts) : watts);
    }

    /**
     * Power that only followed the newest target would cut every peak short. So it goes the way of the oldest that it has not
     * reached, as far as any such lies. It leaves a target in time to be gone when that leaves the corridor.
     */
    private Sought sought(double landingSeconds, double nowSeconds) {
        var sought = new Sought(targets.newest(), targets.newest().watts, 0);
        for (RecentTargets.Target target :
                targets.open(nowSeconds + landingSeconds).reversed()) {
            double nearBands = REACHED_BANDS + (target.aim().atLimit() ? STILL_BANDS : 0);
            double watts = owedWatts(target);
            int toGo = targets.isSought(target) ? target.stillToGo(watts, nearBands * target.bandWatts) : 0;
            boolean isFirst = sought.way == 0 && toGo != 0 && target.dueSeconds < nowSeconds - QUICK_SECONDS;
            if (isFirst || (toGo == sought.way && toGo * (watts - sought.watts) > 0)) {
                sought = new Sought(target, watts, toGo);
            }
        }
        return sought;
    }

    /** An operator's target stays owed, but the schedule that was on top of it does not. */
    private double owedWatts(RecentTargets.Target earlier) {
        double newestWatts = targets.newest().watts;
        double byTargetsWatts =
                (double) (earlier.aim().targetWatts() - targets.newestAim().targetWatts());
        return newestWatts
                + Math.clamp(earlier.watts - newestWatts, Math.min(0, byTargetsWatts), Math.max(0, byTargetsWatts));
    }

    /** A little beyond the target, but like the quick units inside one that was cut, and never past the award. */
    private double steeredWatts(Sought sought, Award award) {
        double watts = sought.watts;
        double bandWatts = sought.target.bandWatts;
        Aim aim = sought.target.aim();
        if (aim.atLimit()) {
            return watts - aim.limitedWay() * SteeringTuning.LIMIT_BANDS * bandWatts;
        } else if (sought.way * watts < 0 || Math.abs(watts) < bandWatts) {
            return watts;
        }
        long scheduledWatts = targets.newestAim().scheduledWatts();
        long beyondWatts = Math.round(watts) + Math.round(Math.copySign(BEYOND_BANDS * bandWatts, watts));
        return (double) (award.limit(beyondWatts - scheduledWatts) + scheduledWatts);
    }

    private double paced(double watts, double leastWatts, double mostWatts, double landingSeconds, double nowSeconds) {
        double stepWatts = PACE_BANDS * bandWatts() / STEPS;
        double seconds = Double.isNaN(pacedSeconds) ? 0 : nowSeconds - pacedSeconds;
        pacedSeconds = nowSeconds;
        paceWatts = Math.min(stepWatts, paceWatts + STEPS * stepWatts * seconds / landingSeconds);
        double moveWatts = Math.clamp(watts, leastWatts, mostWatts) - watts;
        boolean last = mostWatts == 0 && Math.abs(watts) < stepWatts;
        if (paceWatts < stepWatts || (Math.abs(moveWatts) < stepWatts && !last)) {
            return watts;
        }
        paceWatts = last ? paceWatts : 0;
        return last ? 0 : watts + Math.copySign(stepWatts, moveWatts);
    }
}
