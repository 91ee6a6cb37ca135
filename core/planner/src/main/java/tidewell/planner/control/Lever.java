package tidewell.planner.control;

import static tidewell.planner.control.Tuning.EFFORT;
import static tidewell.planner.control.Tuning.FULL_PRICE_EXPONENT;
import static tidewell.planner.control.Tuning.ROOM_MARGIN;

import java.util.ArrayList;
import java.util.List;

/** A tier as steering sees it: one large battery, with a price on moving it. Power is in bands. */
final class Lever {

    final Tier tier;

    private final double bandWatts;

    private final double least;
    private final double most;

    private final Answer answer;
    private final Answer abandoned;
    private final double effortWeight;
    private final double drift;

    private Lever(Tier tier, Answer answer, Answer abandoned, double bandWatts, double effortWeight, double drift) {
        this.tier = tier;
        this.answer = answer;
        this.abandoned = abandoned;
        this.bandWatts = bandWatts;
        this.effortWeight = effortWeight;
        least = -tier.down.roomWatts / bandWatts;
        most = Math.max(least, tier.up.roomWatts / bandWatts);
        this.drift = within(drift);
    }

    private Lever(Lever other, double least, double most) {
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
    static List<Lever> of(
            List<Tier> tiers,
            Course course,
            Targets targets,
            Duties duties,
            double unwoundShare,
            boolean first,
            boolean round) {
        double bandWatts = targets.newest().bandWatts;
        double pull = pullWithRoom(tiers, course.wantedWatts());
        double[] drifts = Drift.bands(tiers, targets, duties, unwoundShare, first, round);
        double[] firstMoveSeconds = {course.moveSeconds()[0]};
        List<Lever> levers = new ArrayList<>(drifts.length);
        for (int i = 0; i < drifts.length; i++) {
            Tier tier = tiers.get(i);
            var answer = new Answer(tier, course.moveSeconds(), bandWatts, Forecast.STEPS);
            var abandoned = new Answer(tier, firstMoveSeconds, bandWatts, Course.LAST_ABANDONED_STEP);
            levers.add(new Lever(tier, answer, abandoned, bandWatts, EFFORT * pull / tier.pull(), drifts[i]));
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
    Lever keptTo(int sign) {
        return sign > 0
                ? new Lever(this, within(Math.min(0, toRest())), most)
                : new Lever(this, least, within(Math.max(0, toRest())));
    }

    /** Whether a move would have it do that. */
    boolean turnsAgainst(int sign, double bands) {
        return -sign * bands * bandWatts > Math.max(0, sign * tier.levelWatts) + 1;
    }

    /** The same tier, if it must give up all load against a target of this sign. */
    Lever oneWay(int sign) {
        return sign > 0 ? new Lever(this, within(toRest()), most) : new Lever(this, least, within(toRest()));
    }

    /** The same tier, if its net load must come to lie between these, as nearly as it can. */
    Lever between(double lowWatts, double highWatts) {
        double loadWatts = tier.loadWatts();
        return new Lever(this, within((lowWatts - loadWatts) / bandWatts), within((highWatts - loadWatts) / bandWatts));
    }

    /** The move that leaves it with no net load. */
    private double toRest() {
        return -tier.levelWatts / bandWatts;
    }

    Answer answer() {
        return answer;
    }

    /** The same, if no move follows the first. */
    Answer abandoned() {
        return abandoned;
    }

    double within(double offset) {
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
