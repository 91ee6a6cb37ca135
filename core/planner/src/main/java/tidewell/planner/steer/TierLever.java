package tidewell.planner.steer;

import static tidewell.planner.tuning.SteeringTuning.EFFORT;
import static tidewell.planner.tuning.SteeringTuning.FULL_PRICE_EXPONENT;
import static tidewell.planner.tuning.SteeringTuning.ROOM_MARGIN;

import java.util.ArrayList;
import java.util.List;
import tidewell.planner.survey.Forecast;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.Tier;

/** A tier as steering sees it: one large battery, with a price on moving it. Power is in bands. */
public final class TierLever {

    public final Tier tier;

    private final double bandWatts;

    private final double least;
    private final double most;

    private final TierResponse answer;
    private final TierResponse abandoned;
    private final double effortWeight;
    private final double drift;

    private TierLever(
            Tier tier,
            TierResponse answer,
            TierResponse abandoned,
            double bandWatts,
            double effortWeight,
            double drift) {
        this.tier = tier;
        this.answer = answer;
        this.abandoned = abandoned;
        this.bandWatts = bandWatts;
        this.effortWeight = effortWeight;
        least = -tier.down.roomWatts / bandWatts;
        most = Math.max(least, tier.up.roomWatts / bandWatts);
        this.drift = within(drift);
    }

    private TierLever(TierLever other, double least, double most) {
        tier = other.tier;
        answer = other.answer;
        abandoned = other.abandoned;
        bandWatts = other.bandWatts;
        effortWeight = other.effortWeight;
        this.least = least;
        this.most = most;
        drift = within(other.drift);
    }

    /** A lever for each of these tiers. In a round of renewals each also drifts toward where it should rest. */
    public static List<TierLever> of(
            List<Tier> tiers,
            PowerCourse course,
            RecentTargets targets,
            TierDuties duties,
            double unwoundShare,
            boolean first,
            boolean round) {
        double bandWatts = targets.newest().bandWatts;
        double pull = pullWithRoom(tiers, course.wantedWatts());
        double[] drifts = TierDrift.bands(tiers, targets, duties, unwoundShare, first, round);
        double[] firstMoveSeconds = {course.moveSeconds()[0]};
        List<TierLever> levers = new ArrayList<>(drifts.length);
        for (int i = 0; i < drifts.length; i++) {
            Tier tier = tiers.get(i);
            var answer = new TierResponse(tier, course.moveSeconds(), bandWatts, Forecast.STEPS);
            var abandoned = new TierResponse(tier, firstMoveSeconds, bandWatts, PowerCourse.LAST_ABANDONED_STEP);
            levers.add(new TierLever(tier, answer, abandoned, bandWatts, EFFORT * pull / tier.pull(), drifts[i]));
        }
        return levers;
    }

    /**
     * The claims of the tiers that would still have room once a move is shared out. Prices are set against these, so
     * that slow tiers are called on in earnest when the quick ones are full.
     */
    private static double pullWithRoom(List<Tier> tiers, double moveWatts) {
        int sign = moveWatts > 0 ? 1 : -1;
        double all = Tier.sum(tiers, Tier::pull);
        double pull = all;
        double leftWatts = Math.abs(moveWatts) * ROOM_MARGIN;
        List<Tier> soonestFull = Tier.sorted(tiers, tier -> tier.side(sign).roomWatts / tier.pull());
        for (int i = 0; i < tiers.size() - 1; i++) {
            Tier tier = soonestFull.get(i);
            double roomWatts = Math.max(0, tier.side(sign).roomWatts);
            if (roomWatts >= leftWatts * tier.pull() / pull) {
                break;
            }
            leftWatts -= roomWatts;
            pull -= tier.pull();
        }
        return all * Math.pow(Math.max(pull / all, 1e-4), FULL_PRICE_EXPONENT);
    }

    /** The same tier, if it may not work against a target of this sign any more than it does. */
    public TierLever keptTo(int sign) {
        return sign > 0
                ? new TierLever(this, within(Math.min(0, toRest())), most)
                : new TierLever(this, least, within(Math.max(0, toRest())));
    }

    /** Whether a move would have it do that. */
    public boolean turnsAgainst(int sign, double bands) {
        return -sign * bands * bandWatts > Math.max(0, sign * tier.levelWatts) + 1;
    }

    /** The same tier, if it must give up all load against a target of this sign. */
    public TierLever oneWay(int sign) {
        return sign > 0 ? new TierLever(this, within(toRest()), most) : new TierLever(this, least, within(toRest()));
    }

    /** The same tier, if its net load must come to lie between these, as nearly as it can. */
    public TierLever between(double lowWatts, double highWatts) {
        double loadWatts = tier.loadWatts();
        return new TierLever(
                this, within((lowWatts - loadWatts) / bandWatts), within((highWatts - loadWatts) / bandWatts));
    }

    /** The same tier, if it may move no further than this against the sign. */
    public TierLever cutBy(int sign, double bands) {
        return sign > 0 ? new TierLever(this, within(-bands), most) : new TierLever(this, least, within(bands));
    }

    /** The move that leaves it with no net load. */
    private double toRest() {
        return -tier.levelWatts / bandWatts;
    }

    TierResponse answer() {
        return answer;
    }

    /** The same, if no move follows the first. */
    TierResponse abandoned() {
        return abandoned;
    }

    public double within(double offset) {
        return Math.clamp(offset, least, most);
    }

    double least() {
        return least;
    }

    double most() {
        return most;
    }

    double drift() {
        return drift;
    }

    double effortWeight() {
        return effortWeight;
    }
}
