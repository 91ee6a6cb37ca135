package tidewell.planner;

import static tidewell.planner.Forecast.STEPS;
import static tidewell.planner.Forecast.STEP_SECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A tier as steering sees it: one large battery, with a price on moving it. Power is in bands. */
final class Lever {
    /** When the planned moves are made, from now. */
    static final double[] MOVE_SECONDS = {0, 0.5, 1, 2};

    private static final double EFFORT = Tune.of("effort", 0.15);
    private static final double LATER_EFFORT = Tune.of("later", 1.5);

    /** The price of a move grows with the tier's lag to this power: a slow tail is hard to predict, and to cancel. */
    private static final double LAG_EXPONENT = Tune.of("lagExp", 2.5);

    private static final double PROBATION_EFFORT = Tune.of("probEffort", 10);

    /** In one round a tier goes this share of the way to its fair level, but no further than so many bands. */
    private static final double DRIFT_SHARE = Tune.of("driftShare", 0.2);

    private static final double DRIFT_BANDS = Tune.of("driftBands", 0.4);

    /** Units on probation are left idle until the others are loaded to this share. */
    private static final double TRUSTED_LOAD = 0.9;

    /** The units of a tier start to move over about this long. */
    private static final double SPREAD_SECONDS = 0.2;

    final Tier tier;

    private final double least;
    private final double most;
    private final double settling;
    private final double rampPerStep;
    private final double backlog;
    private final double[][] arrived = new double[MOVE_SECONDS.length][STEPS + 1];
    private final double[] unmoved = new double[STEPS + 1];
    private final double effortWeight;
    private final double drift;

    private Lever(Tier tier, double bandWatts, double effortWeight, double driftWatts) {
        this.tier = tier;
        this.effortWeight = effortWeight;
        least = -tier.down.roomWatts / bandWatts;
        most = Math.max(least, tier.up.roomWatts / bandWatts);
        drift = within(Math.clamp(driftWatts / bandWatts, -DRIFT_BANDS, DRIFT_BANDS));
        settling = -Math.expm1(-STEP_SECONDS / tier.tauSeconds());
        rampPerStep = tier.rampWattsPerSecond() * STEP_SECONDS / bandWatts;
        backlog = (tier.levelWatts - tier.meteredWatts) / bandWatts;
        for (int move = 0; move < MOVE_SECONDS.length; move++) {
            double startSeconds = MOVE_SECONDS[move] + Survey.COMMIT_SECONDS + tier.delaySeconds();
            Arrays.setAll(
                    arrived[move],
                    step -> Math.clamp(0.5 + ((step - 0.5) * STEP_SECONDS - startSeconds) / SPREAD_SECONDS, 0, 1));
        }
        double[] still = new double[STEPS + 1];
        addResponse(new double[MOVE_SECONDS.length], 0, still);
        System.arraycopy(still, 0, unmoved, 0, still.length);
    }

    /** A lever for each tier that can be moved. In a round of renewals each also drifts toward its fair level. */
    static List<Lever> of(Tier[] tiers, Targets.Target target, boolean round) {
        List<Tier> movable =
                Arrays.stream(tiers).filter(tier -> tier.swingWatts() > 0).toList();
        double pull = movable.stream().mapToDouble(Lever::pull).sum();
        List<Lever> levers = new ArrayList<>();
        for (Tier tier : movable) {
            double driftWatts = round ? DRIFT_SHARE * (fairWatts(tier, tiers, target.watts) - tier.levelWatts) : 0;
            levers.add(new Lever(tier, target.bandWatts, EFFORT * pull / pull(tier), driftWatts));
        }
        return levers;
    }

    /** A tier's claim on a move, against the others'. */
    private static double pull(Tier tier) {
        return tier.swingWatts()
                / Math.pow(tier.delaySeconds() + tier.tauSeconds(), LAG_EXPONENT)
                / (tier.trusted ? 1 : PROBATION_EFFORT);
    }

    /** At rest every trusted tier carries its share, which keeps the same share of the quick ones free as reserve. */
    private static double fairWatts(Tier tier, Tier[] tiers, double targetWatts) {
        int sign = targetWatts > 0 ? 1 : -1;
        double trustedWatts = 0;
        double peersWatts = 0;
        double peersPreferredWatts = 0;
        for (Tier other : tiers) {
            trustedWatts += other.trusted ? other.side(sign).usableWatts : 0;
            if (other.trusted == tier.trusted) {
                peersWatts += other.side(sign).usableWatts;
                peersPreferredWatts += other.side(sign).preferredWatts;
            }
        }
        double onTrustedWatts = Math.min(Math.abs(targetWatts), TRUSTED_LOAD * trustedWatts);
        double watts = tier.trusted ? onTrustedWatts : Math.abs(targetWatts) - onTrustedWatts;
        Tier.Side side = tier.side(sign);
        double first = Math.min(1, watts / Math.max(1, peersPreferredWatts));
        double second = Math.clamp((watts - peersPreferredWatts) / Math.max(1, peersWatts - peersPreferredWatts), 0, 1);
        return sign * ((first - second) * side.preferredWatts + second * side.usableWatts);
    }

    /** Adds to the path what these offsets, one for each move from {@code first} on, change in the tier's power. */
    void addResponse(double[] offsets, int first, double[] path) {
        double power = -backlog;
        for (int step = 1; step <= STEPS; step++) {
            double change = settling * (goal(offsets, first, step) - power);
            power += change > rampPerStep ? rampPerStep : change < -rampPerStep ? -rampPerStep : change;
            path[step] += power - unmoved[step];
        }
    }

    /** How the path changes with one move's offset. At the ramp limit, asking for more changes nothing. */
    double[] effect(double[] offsets, int first, int move) {
        double[] effect = new double[STEPS + 1];
        double power = -backlog;
        for (int step = 1; step <= STEPS; step++) {
            double change = settling * (goal(offsets, first, step) - power);
            double asked = arrived[move][step] - (move + 1 < arrived.length ? arrived[move + 1][step] : 0);
            boolean limited = Math.abs(change) > rampPerStep;
            power += limited ? Math.copySign(rampPerStep, change) : change;
            effect[step] = effect[step - 1] + (limited ? 0 : settling * (asked - effect[step - 1]));
        }
        return effect;
    }

    private double goal(double[] offsets, int first, int step) {
        double goal = offsets[first] * arrived[0][step];
        for (int move = 1; move < arrived.length; move++) {
            goal += (offsets[first + move] - offsets[first + move - 1]) * arrived[move][step];
        }
        return goal;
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

    double effortWeight(int move) {
        return move == 0 ? effortWeight : LATER_EFFORT * effortWeight;
    }
}
