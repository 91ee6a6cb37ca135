package tidewell.planner.control;

import static tidewell.planner.control.Forecast.STEPS;
import static tidewell.planner.control.Forecast.STEP_SECONDS;
import static tidewell.planner.control.Tuning.EFFORT;
import static tidewell.planner.control.Tuning.FULL_PRICE_EXPONENT;
import static tidewell.planner.control.Tuning.ROOM_MARGIN;
import static tidewell.planner.control.Tuning.SPREAD_SECONDS;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** A tier as steering sees it: one large battery, with a price on moving it. Power is in bands. */
final class Lever {

    final Tier tier;
    private final double[] moveSeconds;
    private final int side;
    private final double bandWatts;

    private final double least;
    private final double most;
    private final double settling;
    private final double rampPerStep;
    private final double backlog;
    private final double[][] arrived;
    private final double[] unmoved = new double[STEPS + 1];
    private final double effortWeight;
    private final double drift;

    private Lever(Tier tier, double[] moveSeconds, double bandWatts, double effortWeight, double drift, int side) {
        this.tier = tier;
        this.bandWatts = bandWatts;
        this.side = side;

        this.effortWeight = effortWeight;
        this.moveSeconds = moveSeconds;
        least = -roomWatts(tier, -1, side) / bandWatts;
        most = Math.max(least, roomWatts(tier, 1, side) / bandWatts);
        this.drift = within(drift);
        settling = -Math.expm1(-STEP_SECONDS / tier.tauSeconds());
        rampPerStep = tier.rampWattsPerSecond() * STEP_SECONDS / bandWatts;
        backlog = (tier.levelWatts - tier.meteredWatts) / bandWatts;
        arrived = new double[moveSeconds.length][STEPS + 1];
        for (int move = 0; move < moveSeconds.length; move++) {
            double startSeconds = moveSeconds[move] + tier.delaySeconds();
            Arrays.setAll(
                    arrived[move],
                    step -> Math.clamp(0.5 + ((step - 0.5) * STEP_SECONDS - startSeconds) / SPREAD_SECONDS, 0, 1));
        }
        double[] still = new double[STEPS + 1];
        addResponse(new double[moveSeconds.length], 0, still);
        System.arraycopy(still, 0, unmoved, 0, still.length);
    }

    /** How far a tier can go in the direction of the sign. If it is kept to a side, it goes the other way only to zero. */
    private static double roomWatts(Tier tier, int sign, int side) {
        double roomWatts = tier.side(sign).roomWatts;
        return sign == -side ? Math.min(roomWatts, Math.max(0, side * tier.levelWatts)) : roomWatts;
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
        return IntStream.range(0, drifts.length)
                .mapToObj(i -> new Lever(
                        tiers.get(i),
                        course.moveSeconds(),
                        bandWatts,
                        EFFORT * pull / tiers.get(i).pull(),
                        drifts[i],
                        0))
                .toList();
    }

    /**
     * The claims of the tiers that would still have room once a move is shared out. Prices are set against these, so
     * that slow tiers are called on in earnest when the quick ones are full.
     */
    private static double pullWithRoom(List<Tier> tiers, double moveWatts) {
        int sign = moveWatts > 0 ? 1 : -1;
        double all = tiers.stream().mapToDouble(Tier::pull).sum();
        double pull = all;
        double leftWatts = Math.abs(moveWatts) * ROOM_MARGIN;
        List<Tier> soonestFull = tiers.stream()
                .sorted(Comparator.comparingDouble(tier -> tier.side(sign).roomWatts / tier.pull()))
                .toList();
        for (Tier tier : soonestFull.subList(0, Math.max(0, tiers.size() - 1))) {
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
        return new Lever(tier, moveSeconds, bandWatts, effortWeight, drift, sign);
    }

    /** Whether a move would have it do that. */
    boolean turnsAgainst(int sign, double bands) {
        return -sign * bands * bandWatts > Math.max(0, sign * tier.levelWatts) + 1;
    }

    /** The same tier, if no move follows the first. */
    Lever abandoned() {
        return new Lever(tier, new double[] {moveSeconds[0]}, bandWatts, effortWeight, drift, side);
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

    double effortWeight() {
        return effortWeight;
    }
}
